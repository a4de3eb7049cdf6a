"""If a chassis falls silent during a forced drain, ranges stop though four nodes in two domains answer."""

from draining import drain_beside_silence
from saving import main

main(lambda place: drain_beside_silence(place, [0, 1, 0, 1, 2, 2], "--force"))
