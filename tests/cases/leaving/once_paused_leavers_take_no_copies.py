"""One crash beside leavers stops keys, if each leaver was once suspended.

Control: the nine call `close`.
"""

from crashing_stayers import crash_beside_leavers
from saving import main

main(lambda place: crash_beside_leavers(place, [1], paused=range(3, 12)))
