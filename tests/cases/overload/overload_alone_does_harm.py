"""In some simulated seeds, overload alone suspends a rank or leaves many writes Unknown."""

# Expected to fail in some runs: bug 116.

import os
import subprocess
import sys

command = [os.environ.get("HOLDFAST_BUILD", "build") + "/bin/holdfast", "sim", "--overload-alone"]
seeds = "1..100" if "--control" in sys.argv else "500001..501000"
done = subprocess.run(
    [*command, "--seeds", seeds, "--jobs", "4", "--most-failures", "1"],
    stdout=subprocess.PIPE,
    text=True,
)
failures = [line for line in done.stdout.splitlines() if line.startswith("seed ")]
print(*failures, sep="\n")
# Any other violation is a new bug, so it must not pass for the known one.
if any(": overload: " not in line for line in failures) or bool(failures) != bool(done.returncode):
    sys.exit(2)
sys.exit(1 if failures else 0)
