"""In two simulated seeds, a range still lacks a copy when repair has had time. The control has others."""

import os
import subprocess
import sys

command = [os.environ.get("HOLDFAST_BUILD", "build") + "/bin/holdfast", "sim", "--seed"]
seeds = ["7100003268", "7100003590"] if "--control" in sys.argv else ["7100003269", "7100003591"]
runs = [subprocess.run([*command, seed], stdout=subprocess.PIPE, text=True) for seed in seeds]
failed = [run.stdout for run in runs if run.returncode]
print(*(output.splitlines()[0] for output in failed), sep="\n")
# Any other violation is a new bug, so it must not pass for the known one.
if any(": full copies: " not in output for output in failed):
    sys.exit(2)
sys.exit(1 if failed else 0)
