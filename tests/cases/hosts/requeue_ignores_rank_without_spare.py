"""A job with `--requeue` loses a node, and has no spare. It is not requeued: it runs on without that node's rank, and exits with 0, with that rank's work undone.

Promise: slurm.md, `--requeue`: "Save and requeue the job near its time limit, or when it needs a spare and has none". The same page lets such ranks out of the exit code,
so one of the two must change: as it is, no option makes a job of ranks either finish a lost node's work or fail.

Cause (read): `Dispatcher` in src/command/batch/dispatch.cpp sets `needs_nodes` only for a member or a dead store, never in `review_slot`.

The control has a spare.
"""

# Needs: root.

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site


def scenario(site):
    site.boot("ssh", 5 + CONTROL)
    site.submit(f"holdfast launch $VIA --job lab --spares {int(CONTROL)} --requeue --lost-after 3 {COUNT} 20")
    site.await_text("rank 4 has put 2.")
    site.power_off("n4")
    code = site.finish(90)
    if CONTROL:
        return (code != 0 or "rank 4 has put 20." not in site.read(site.log)) and "no spare took over"
    if code != 75:
        return f"the job ended with {code}, and without rank 4's work"
    code, output = site.play_script(f"holdfast launch $VIA --job lab --per-host 2 --requeue {COUNT} 1")
    return lack_of_writes(site, code, output)


Site.play(scenario)
