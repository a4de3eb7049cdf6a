"""In three simulated seeds, a lookup leaves out a close rank or `recover` asks for its flag."""

import subprocess
import sys

from place import BUILD, CONTROL

failures = []
for seed in (1, 2, 3) if CONTROL else (610022992, 610175676, 610185429):
    command = [f"{BUILD}/bin/holdfast", "sim", "--seeds", f"{seed}..{seed}"]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if done.returncode != 0:
        failures.append(done.stdout)
print(*failures, sep="\n")
sys.exit(1 if failures else 0)
