"""`qsig` kills a script's shell, PBS then kills the job at once, and its next run starts empty.

With `exec`, as in the control, no shell is in the way, and the job must resume with every write.
"""

# Needs: root.

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site

LAUNCH = f"holdfast launch $VIA --job lab --requeue {COUNT}"


def scenario(site):
    site.boot("pbs", 3)
    site.submit(f"{'exec' * CONTROL} {LAUNCH} 1000; true")
    site.await_text("rank 2 has put 2.")
    site.cancel()
    site.finish()
    code, output = site.play_script(f"{LAUNCH} 1")
    is_refused = not CONTROL and code == 1 and "writes that were acknowledged" in output
    return not is_refused and lack_of_writes(site, code, output)


Site.play(scenario)
