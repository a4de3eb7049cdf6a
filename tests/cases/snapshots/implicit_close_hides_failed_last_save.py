"""If Python's exit or the C++ destructor closes the store, a failed last snapshot still gives
exit code 0.
"""

import os
import subprocess
import sys

from compiled import build
from job import BUILD, CONTROL, run

PYTHON = f"""
import holdfast, os, shutil
store = holdfast.open()
store.put(f"result/{{store.rank}}", b"42")
if store.rank == 0: saved = os.environ["HOLDFAST_SNAPSHOT_DIR"]; store.barrier("open"); shutil.rmtree(saved); open(saved, "w")
else: store.barrier("open")
{"store.close()" * CONTROL}
"""
CPP = r"""
#include <holdfast/store.h>
#include <unistd.h>
#include <cstdlib>
#include <filesystem>
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  store.put("result", "42").check();
  store.barrier("open").value();
  const char* saved = std::getenv("HOLDFAST_SNAPSHOT_DIR");
  if (store.rank() == 0 && (!std::filesystem::remove_all(saved) || symlink("/dev/null", saved))) return 2;
  %s
}
""" % ("return !store.close();" * CONTROL)


def scenario(job):
    hidden = []
    for name, program in (
        ("Python", [sys.executable, "-B", "-c", PYTHON]),
        ("C++", [build(job.root, "end.cpp", CPP)]),
    ):
        saved = f"{job.root}/{name}"  # The program spoils it, as a full or lost file system would.
        done = subprocess.run(
            [BUILD + "/bin/holdfast", "run", "--quiet", "--nodes", "3", "--", *program],
            timeout=40,
            env=dict(job.quiet_env(snapshot_dir=saved), PYTHONPATH=BUILD + "/python"),
            capture_output=True,
            text=True,
        )
        assert not os.path.isdir(saved) and done.returncode in (0, 1), done
        print(f"{name}: no snapshot, and exit code {done.returncode}")
        if done.returncode == 0:
            hidden.append(name)
    return hidden and "the job exits with 0 though its last save failed"


run(scenario)
