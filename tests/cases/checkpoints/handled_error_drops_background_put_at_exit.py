"""A Python model that ends well drops its last background put, prints nothing and exits with 0, if an
exception had been handled before: the model is a child that `multiprocessing` forked inside an `except`
block, as a supervisor does that starts it again, or an earlier error has set `sys.last_value`, as in
an interactive session.

Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a
failure makes the exit code 1." Also __init__.py: Python's exit closes, unless the program ends in
an error.

With --control the child is forked after the `except` block, and the session has no error. Needs NumPy.
"""

import multiprocessing
import os
import subprocess
import sys

from job import BUILD, CONTROL, run

MODEL = """\
import holdfast
store = holdfast.attach(folder, retry_for=60, timeout=60)
saved = store.checkpoints(name)
step = saved.resume_alone()
saved.start_put_fields(1, 0, {"state": bytes(24 << 20)})
"""


def model(folder, name):
    globals().update(folder=folder, name=name)
    exec(MODEL, globals())


def supervise(job, name):
    child = multiprocessing.get_context("fork").Process(target=model, args=(job.dir, name))
    try:
        raise RuntimeError("the first start has failed")
    except RuntimeError:
        if not CONTROL:
            child.start()
    if CONTROL:
        child.start()
    child.join(60)
    if child.exitcode is None:
        child.kill()
    return child.exitcode


def type_in(job, name):
    lines = (
        "a_slip_of_the_pen\n" * (not CONTROL) + f"folder, name = {job.dir!r}, {name!r}\n" + MODEL
    )
    env = dict(job.quiet_env(), PYTHONPATH=BUILD + "/python")
    command = [sys.executable, "-B", "-q", "-i"]
    done = subprocess.run(command, input=lines, env=env, text=True, capture_output=True, timeout=60)
    assert "holdfast.errors" not in done.stderr, done.stderr
    return done.returncode


def scenario(job):
    os.environ["HOLDFAST_LOG"] = "off"
    ranks, faults = job.ranks(3, memory="512MiB"), []
    for name, start in ("forked child", supervise), ("interactive session", type_in):
        code = start(job, name)
        step = ranks[0](f"store.checkpoints({name!r}, keep=0).latest()")
        print(f"{name}: exit code {code}, latest step {step}")
        assert code is not None and step in (None, 1)
        if (code, step) == (0, None):
            faults.append(name)
    return faults and f"the step was not saved, and the model exited with 0: {faults}"


run(scenario)
