"""An emergency save shares a damaged block, and reports success for a snapshot that cannot be read.

In the control nothing is damaged.
"""

from block_store import damage_a_pack, fault_in, save, serve
from saving import CONTROL, main


def scenario(place):
    serve(place)
    save(place)
    if not CONTROL:
        damage_a_pack(place.saved + "/snapshot-000001")
    save(place, "--hasty")
    return fault_in(place.saved)


main(scenario)
