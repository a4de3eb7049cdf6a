"""In some seeds of `holdfast sim ensemble`, a model without `resume` is found with a mixed step."""

# Any change to the messages moves the seeds. The control runs seeds that have never shown it.

import subprocess

from place import CONTROL, HOLDFAST, give_up, verdict

failures = []
for seed in (1, 2, 3) if CONTROL else (3831011, 3831051, 3832253):
    command = [HOLDFAST, "sim", "ensemble", "--count", "1", "--first-seed", str(seed)]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = [line for line in done.stdout.splitlines() if line.startswith(f"seed {seed}: ")]
    if bool(lines) != bool(done.returncode):
        give_up(done.stdout)
    failures += lines
verdict("; ".join(failures))
