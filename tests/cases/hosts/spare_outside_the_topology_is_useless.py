"""A topology table lists the working hosts but not the spare. The job starts without a word, and fails only when it needs that spare.

In the control the table has the spare. Either a refusal before any work, or a job that finishes, is right.
"""

# Needs: root.

from place import CONTROL, until
from site_without_slurm import COUNT, Site


def scenario(site):
    site.boot("ssh", 6)
    site.write(
        "chassis.csv",
        "host,chassis\n" + "".join(f"n{host},c{host}\n" for host in range(5 + CONTROL)),
    )
    site.submit(
        f"HOLDFAST_TOPOLOGY=chassis.csv holdfast launch $VIA --job lab --spares 1 --lost-after 3 {COUNT} 12"
    )
    until(
        lambda: site.has_script_ended() or "rank 4 has put 2." in site.read(site.log), "the start"
    )
    if "has put" not in site.read(site.log):
        assert "n5" in site.read(site.log), "it failed for another reason"
        return None
    site.power_off("n4")
    return site.finish(90) != 0 and "the job started, and its spare could not run a rank"


Site.play(scenario)
