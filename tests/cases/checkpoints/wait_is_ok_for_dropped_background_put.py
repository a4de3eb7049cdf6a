"""`wait()` is OK for a background put that stored nothing, if its handle has resumed since. No later
put and no `close` reports the failure either.

Promise: checkpoints.h, docs/checkpoints.md ("A failure is raised by `wait()`, the next put or
`close`") and checkpoints.h ("OK once the handle's background puts have stored their parts"). The
header says that a resume does not wait, but not that it cancels the report.

Two puts are tried. One is still under way when the handle resumes, and is dropped by that. The other
has long ended `Full`. With --control the handle waits before it resumes. Needs NumPy.
"""

from job import CONTROL, run

SAVE = """
saved = store.checkpoints(name)
saved.resume_alone()
saved.put(1, 0, numpy.zeros(8))
saved.start_put(2, 0, numpy.ones(mib << 20, "u1"))
time.sleep(pause)
"""
TOLD = """
def told(*calls):
    errors = []
    for call in calls:
        try:
            call()
        except holdfast.Error as error:
            errors.append(type(error).__name__)
    return errors
"""


def scenario(job):
    ranks, faults = job.ranks(3, memory="128MiB"), []
    for name, mib, pause in ("under way", 48, 0), ("full", 200, 8):
        guest = job.guest()
        guest.must(TOLD)
        order = "saved.wait, saved.resume_alone" if CONTROL else "saved.resume_alone, saved.wait"
        errors = guest(SAVE + f"told({order}, store.close)", name=name, mib=mib, pause=pause)
        assert isinstance(errors, list), errors
        step = ranks[0](f"store.checkpoints({name!r}, keep=0).latest()")
        assert step in (1, 2), step
        print(f"{name}: errors {errors}, latest step {step}")
        if step == 1 and not errors:
            faults.append(name)
        ranks[0].must(f"_ = store.erase_prefix({name!r}).wait()")
    return faults and f"step 2 was never stored, and wait and close were OK: {faults}"


run(scenario)
