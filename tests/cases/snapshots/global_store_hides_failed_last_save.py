"""If a C++ store is held by a global, a failed last snapshot still gives exit code 0."""

import os
import subprocess

from compiled import build
from job import BUILD, CONTROL, run

HOLDER = "std::optional<holdfast::Store> store;"
CPP = r"""
#include <holdfast/store.h>
#include <unistd.h>
#include <cstdlib>
#include <filesystem>
%s
int main() {
  %s
  store.emplace(holdfast::Store::open().value());
  for (int n = 0; n < 100; ++n) store->put("result", "42").check();
  store->barrier("open").value();
  const char* saved = std::getenv("HOLDFAST_SNAPSHOT_DIR");  // Spoilt, as by a full or lost file system.
  if (store->rank() == 0 && (!std::filesystem::remove_all(saved) || symlink("no-such-place/x", saved))) return 2;
}
""" % (("", HOLDER) if CONTROL else (HOLDER, ""))


def scenario(job):
    saved = job.root + "/saved"
    done = subprocess.run(
        [
            BUILD + "/bin/holdfast",
            "run",
            "--quiet",
            "--nodes",
            "3",
            "--",
            build(job.root, "end.cpp", CPP),
        ],
        timeout=40,
        env=job.quiet_env(snapshot_dir=saved),
        capture_output=True,
        text=True,
    )
    assert not os.path.isdir(saved) and done.returncode in (0, 1), done
    print(done.stderr, f"no snapshot, and exit code {done.returncode}")
    return done.returncode == 0 and "the job exits with 0 though its last save failed"


run(scenario)
