"""A model is a generator that holds its store in a `with` block, and yields each step once it has
started to save it. Its caller stops by `break`. The last step is dropped, nothing is printed, and the
program exits with 0, though no error has occurred.

Promise: checkpoints.h and __init__.py; checkpoints.h lets only "an end after an error" skip the
wait, and docs/checkpoints.md has an exit with 0 wait for background puts or make the code 1.
docs/api.md says only that a `with` block leaves after an exception, and `leave` is promised to wait
too.

With --control the generator runs to its end, at the same step. Needs NumPy.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

MODEL = f"""
import holdfast
def steps(count):
    with holdfast.attach(retry_for=60, timeout=60) as store:
        saved = store.checkpoints("model")
        saved.resume_alone()
        for step in range(1, count + 1):
            saved.start_put_fields(step, 0, {{"state": bytes(24 << 20)}})
            yield step
for step in steps({3 if CONTROL else 100}):
    if step == 3 and {not CONTROL}:
        break
"""


def scenario(job):
    ranks = job.ranks(3, memory="512MiB")
    env = dict(job.quiet_env(), PYTHONPATH=BUILD + "/python")
    code = subprocess.call([sys.executable, "-B", "-c", MODEL], env=env, timeout=100)
    step = ranks[0]("store.checkpoints('model', keep=0).latest()")
    print(f"exit code {code}, latest step {step}")
    assert step in (2, 3)
    return (code, step) == (0, 2) and "step 3 was not saved, and the model exited with 0"


run(scenario)
