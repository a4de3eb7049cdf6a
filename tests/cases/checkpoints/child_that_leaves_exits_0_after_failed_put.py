"""A child of `multiprocessing` whose background put has failed calls `leave`, and exits with 0. Its
parent takes the step for saved.

Promise: checkpoints.h, and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and
a failure makes the exit code 1." It is the rest of bug 1430.

The put fails because another handle has resumed. With --control the child calls `close` instead, or
only returns, and exits with 1. Needs NumPy.
"""

import multiprocessing
import os

from job import CONTROL, run


def model(folder, name, end):
    import holdfast

    store = holdfast.attach(folder, retry_for=60, timeout=60)
    saved = store.checkpoints(name)
    saved.resume_alone()
    store.checkpoints(name).resume_alone()
    saved.start_put_fields(1, 0, {"state": b"wet"})
    if end != "return":
        getattr(store, end)()


def scenario(job):
    ranks, faults = job.ranks(3), []
    for method in "fork", "forkserver", "spawn":
        for end in ["close", "return"] if CONTROL else ["leave"]:
            name = f"{method}/{end}"
            child = multiprocessing.get_context(method).Process(
                target=model, args=(job.dir, name, end)
            )
            child.start()
            child.join(60)
            if child.exitcode is None:
                child.kill()
                raise AssertionError("the child did not end")
            step = ranks[0](f"store.checkpoints({name!r}, keep=0).latest()")
            print(f"{name}: exit code {child.exitcode}, latest step {step}")
            assert step is None, "the put was meant to fail"
            if child.exitcode == 0:
                faults.append(name)
    return faults and f"the step was not saved, and the child exited with 0: {faults}"


if __name__ == "__main__":
    os.environ["HOLDFAST_LOG"] = "off"
    run(scenario)
