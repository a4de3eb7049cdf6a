"""In a job that saves snapshots, a drained rank whose last background put has failed ends with 0, and
prints nothing. Its step is missing.

Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a
failure makes the exit code 1." Also __init__.py: a close that fails at exit, or in the destructor,
exits with 1.

One model is in Python and one in C++; both end without `close`. With --control the job saves no
snapshots, and both exit with 1. Needs g++ and NumPy.
"""

import subprocess
import sys
import time

import compiled
from job import BUILD, CONTROL, run

PYTHON = """
import holdfast
store = holdfast.open()
saved = store.checkpoints("python")
saved.resume_alone()
saved.put_fields(1, 0, {"state": b"dry"})
print("saved", flush=True)
input()
saved.start_put_fields(2, 0, {"state": b"wet"})
print("started", flush=True)
"""
CPP = r"""
#include <holdfast/store.h>
#include <cstdio>
int main() {
  auto store = std::move(holdfast::Store::open().value());
  auto saved = std::move(store.checkpoints("cpp", 1).value());
  if (saved.resume_alone().status() != holdfast::Status::kNotFound) return 2;
  holdfast::Fields fields;
  saved.put_fields(1, 0, fields.add_bytes("state", "dry")).check();
  std::puts("saved"); std::fflush(stdout); std::getchar();
  if (!saved.start_put_fields(2, 0, fields.add_bytes("state", "wet")).ok()) return 1;
  std::puts("started");
}
"""
SIZE = 8


def scenario(job):
    settings = {} if CONTROL else {"snapshot_dir": job.root + "/saved", "snapshot_every": 600}
    commands = {
        "python": [sys.executable, "-B", "-c", PYTHON],
        "cpp": [compiled.build(job.root, "model.cpp", CPP)],
    }
    models, faults = {}, []
    for rank, (name, command) in enumerate(commands.items(), SIZE - 2):
        env = job.quiet_env(rank=rank, size=SIZE, node=f"n{rank}", retry_for=60, **settings)
        env["PYTHONPATH"] = BUILD + "/python"
        models[name] = subprocess.Popen(command, env=env, stdin=-1, stdout=-1, stderr=-1, text=True)
        job.all.append(models[name])
    ranks = job.ranks(SIZE, which=range(SIZE - 2), **settings)
    for model in models.values():
        assert model.stdout.readline() == "saved\n"
    code, text = job.tool("drain", f"n{SIZE - 2}", f"n{SIZE - 1}")
    assert code == 0, text
    time.sleep(3)
    for name, model in models.items():
        out, errors = model.communicate("\n", timeout=60)
        step = ranks[0](f"store.checkpoints({name!r}, keep=0).latest()")
        print(f"{name}: exit code {model.returncode}, latest step {step}, {out!r}, {errors!r}")
        assert step in (1, 2)
        if step == 1 and model.returncode == 0:
            faults.append(name)
    return faults and f"step 2 was not saved, and the model exited with 0: {faults}"


run(scenario)
