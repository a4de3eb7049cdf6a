"""In three simulated seeds, a lookup leaves out a close rank or `recover` asks for its flag."""

# Expected to fail in some runs: bug 604.

import subprocess
import sys

from place import BUILD, CONTROL

KNOWN = ("lookup: it missed a close rank", "recover: it needlessly wants its flag")

failures = []
for seed in (1, 2, 3) if CONTROL else (610022992, 610175676, 610185429):
    command = [f"{BUILD}/bin/holdfast", "sim", "--seeds", f"{seed}..{seed}"]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if done.returncode != 0:
        failures.append(done.stdout)
print(*failures, sep="\n")
# Any other violation is a new bug, so it must not pass for the known one.
if not all(any(known in failure for known in KNOWN) for failure in failures):
    sys.exit(2)
sys.exit(1 if failures else 0)
