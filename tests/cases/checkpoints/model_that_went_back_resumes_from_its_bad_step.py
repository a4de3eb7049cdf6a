"""A model that goes back past a bad checkpoint is later resumed from that bad checkpoint.

It saves steps 1 to 3, and step 3 holds NaN. It restarts, reads step 1, and saves a new step 2.
If that is accepted, the next resume gives step 3 with its NaN. The put must be refused, and succeed
after a resume with `at_most`.

With --control the model saves step 4 instead. Needs NumPy.
"""

from job import CONTROL, run


def scenario(job):
    job.ranks(3)
    model = job.guest()
    start = "saved = store.checkpoints('model', keep=3); saved.resume_alone()"
    model(start)
    model.must(
        "for step, x in (1, 1.0), (2, 2.0), (3, numpy.nan): saved.put(step, 0, numpy.array([x]))"
    )
    assert model(start) == 3
    step = 4 if CONTROL else 2
    if model(f"saved.put({step}, 0, saved.get(1, 0) + 1)") == "InvalidArgument":
        assert model("saved.steps(), saved.resume_alone(at_most=1)") == ([1, 2, 3], 1)
        model.must(f"saved.put({step}, 0, saved.get(1, 0) + 1)")
    resumed = model(start)
    if resumed != step:
        value = model(f"float(saved.get({resumed}, 0)[0])")
        return (
            f"step {step} was saved last, but the model resumes from step {resumed}, with {value}"
        )


run(scenario)
