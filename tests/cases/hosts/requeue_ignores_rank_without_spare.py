"""A job with `--requeue` loses a node and has no spare. It is not requeued, or lacks writes then.

The control has a spare.
"""

# Needs: root.

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site


def scenario(site):
    site.boot("ssh", 5 + CONTROL)
    site.submit(
        f"holdfast launch $VIA --job lab --spares {int(CONTROL)} --requeue --lost-after 3 {COUNT} 20"
    )
    site.await_text("rank 4 has put 2.")
    site.power_off("n4")
    code = site.finish(90)
    if CONTROL:
        return (
            code != 0 or "rank 4 has put 20." not in site.read(site.log)
        ) and "no spare took over"
    if code != 75:
        return f"the job ended with {code}, and without rank 4's work"
    code, output = site.play_script(
        f"holdfast launch $VIA --job lab --per-host 2 --requeue {COUNT} 1"
    )
    return lack_of_writes(site, code, output)


Site.play(scenario)
