"""Under ssh and MPICH, a host loses power, and the guide's ensemble does not end as a calm run does.

It is the first host, with the script, unless the argument names another.
"""

# Needs: root.
# Needs: zarr.

import sys

from guide_without_slurm import GuideSite


def scenario(site):
    host = next((word for word in sys.argv[1:] if word in [f"n{n}" for n in range(8)]), "n0")
    site.start("ssh")
    site.await_cycle(2)
    site.power_off(host)
    if host == "n0":
        site.await_end()
    elif site.finish() != 0:
        return "the job failed"
    return site.wrong_result()


GuideSite.play(scenario)
