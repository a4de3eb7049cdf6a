"""If a chassis falls silent while another is drained, ranges stop though four nodes in two domains answer."""

# Six nodes in three chassis, so the drain must be refused.

from draining import drain_beside_silence
from saving import main

main(lambda place: drain_beside_silence(place, [0, 1, 0, 1, 2, 2]))
