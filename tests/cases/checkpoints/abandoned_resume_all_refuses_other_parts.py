"""One rank calls `resume_all` with a wrong number of parts, and gives up. From then on `resume_all` with the
right number is refused in every rank, also after that rank has been restarted.

Promise: K5 (a new life may have another number of parts).

Cause: `Checkpoints::may_meet_in` stays in a life whose barrier has not opened, and `check_parts_of_life`
then throws before the caller arrives at that barrier. So it never opens, and no new life begins.

In the control the abandoned call has the right number.
"""

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(4)
    got = ranks[3](
        f"store.checkpoints('model', parts={4 if CONTROL else 8}).resume_all(timeout=0.5)"
    )
    assert got == "Timeout", got
    ranks[3].kill()
    ranks[3:] = job.ranks(4, which=[3])
    for _ in range(3):
        got = together(ranks, "store.checkpoints('model', parts=4).resume_all(timeout=3)")
        print(got)
        if "InvalidArgument" not in got:
            return None
    return "every resume_all is refused"


run(scenario)
