"""Two crashes stop every key of a job that does not save itself, though its leavers still run.

Nine of twelve ranks call `leave`. One of the other three is killed meanwhile, so the nine serve on.
Then another is. Control: the nine call `close`.
"""

from crashing_stayers import crash_beside_leavers
from saving import main

main(lambda place: crash_beside_leavers(place, [1, 2]))
