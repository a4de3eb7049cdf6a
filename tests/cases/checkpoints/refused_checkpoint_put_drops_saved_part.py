"""A checkpoint's put that ends Full discards the part that an earlier put had saved, so a step whose
parts were all acknowledged never becomes whole.

Rank 0 saves its part of step 1, and later tries to save a larger state in its place. That ends
Unavailable while the step is unfinished. Rank 1 then saves the other part. The larger state does not
fit, and now ends Full: "nothing changed". With --control the larger puts are left out.
"""

from lab import CONTROL, run, say, timed


def resume(store):
    store.saved = store.checkpoints("model", parts=2)
    return store.saved.resume(1)


def save(store, size):
    import numpy

    return timed(store.saved.put, 1, store.rank, numpy.ones(size, "u1"))[0]


def latest(store):
    return store.saved.latest()


def scenario(job):
    first, second, *_ = job.launch(5, memory="16MiB")
    assert first(resume) is None and second(resume) is None
    assert first(save, 1000) == "ok"
    assert CONTROL or first(save, 40 << 20) == "Unavailable"
    assert second(save, 1000) == "ok"
    assert CONTROL or first(save, 40 << 20) == "Full"
    say("latest:", step := second(latest))
    if step != 1:
        return f"both parts of step 1 were acknowledged, and latest() gives {step}"


if __name__ == "__main__":
    run(scenario)
