"""One crash while most ranks hand over stops every key for good, though the ranks that leave still run and have the copies.

Nine of twelve ranks finish and call `leave`. One of the other three is killed meanwhile.

Promise: docs/recovery.md: a job of five nodes in three domains handles two failures by itself, and a
rank that leaves "serves on" if none can take its copies.
Control: the nine call `close`.
"""

from crashing_stayers import crash_beside_leavers
from saving import main

main(lambda place: crash_beside_leavers(place, [1]))
