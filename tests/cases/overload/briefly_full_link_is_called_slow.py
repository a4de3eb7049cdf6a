"""In two simulated overloads, a half-speed node whose link is full only for moments is suspended."""

# Expected to fail in some runs: bug 116.

import subprocess

from place import HOLDFAST, verdict


def suspends(seed):
    command = [HOLDFAST, "sim", "--overload-alone", "--seed", str(seed)]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0 or "healthy ranks were suspended" in done.stdout, done.stdout
    return done.returncode != 0


failed = [seed for seed in (609, 9432) if suspends(seed)]
verdict(failed and f"healthy ranks were suspended in the seeds {failed}")
