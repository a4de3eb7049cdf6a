"""Puts of steps below the kept ones are OK, and are erased before they return. A model that counts its
steps afresh, or goes back further than `keep` steps, saves nothing and is never told. Its next start
goes on from the abandoned run.

Promise: checkpoints.h and docs/checkpoints.md: "The newest `keep` whole steps are kept", and "a
restarted model goes on from its last whole step". checkpoints.h says that `latest` is the highest
step, but no page says that a put may be OK and store nothing. For `wait` it says "OK once the
handle's background puts have stored their parts".

A put may be refused, or its step must be readable right after it. With --control the second run's
numbers go on from the first's. Needs NumPy.
"""

from job import CONTROL, run

OPEN = "saved = store.checkpoints('model', parts=2, keep=2); saved.resume_alone()"
PUTS = {
    "put": "for part in 0, 1: saved.put(step, part, numpy.full(4, step))",
    "start_put": "for part in 0, 1: saved.start_put(step, part, numpy.full(4, step))\nsaved.wait()",
}


def scenario(job):
    job.ranks(3)
    first = job.guest()
    first.must(OPEN)
    for step in 100, 101:
        assert first(PUTS["put"], step=step) is None
    first.must("store.close()")

    second, dropped = job.guest(), []
    assert second(OPEN) == 101
    for step, way in enumerate([*PUTS] * 2, 102 if CONTROL else 1):
        error = second(PUTS[way], step=step)
        got = second("got = saved.get(step, 0); None if got is None else got.tolist()")
        print(f"{way} of step {step}: {error or 'OK'}; get gives {got}")
        if error is None and got != [step] * 4:
            dropped.append(step)
    resumed = job.guest()(OPEN)
    return dropped and f"steps {dropped} were OK and not stored; a restart goes on from {resumed}"


run(scenario)
