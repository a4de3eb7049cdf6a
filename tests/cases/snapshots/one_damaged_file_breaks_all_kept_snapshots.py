"""One file is damaged after the job has ended, and none of the snapshots that it kept can be read.

In the control nothing is damaged.
"""

from block_store import damage_a_pack, faults_of_kept, save, serve, stop
from saving import CONTROL, main


def scenario(place):
    ranks = serve(place)
    for _ in range(3):
        save(place)
    stop(place, ranks)
    if not CONTROL:
        damage_a_pack(f"{place.saved}/{place.listing()[-1]}")
    faults = faults_of_kept(place)
    return all(faults) and f"all {len(faults)} snapshots are broken: {faults[0]}"


main(scenario)
