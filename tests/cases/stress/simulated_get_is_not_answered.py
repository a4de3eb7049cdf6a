"""In a simulated job at rest, a get from a healthy range is never answered."""

# Expected to fail in some runs: bug 428.
# Any change to the messages moves the seed.

import subprocess

from place import CONTROL, HOLDFAST, give_up, verdict

command = [HOLDFAST, "sim", "--seed", "1" if CONTROL else "322013555"]
done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
# Any other violation is a new bug, so it must not pass for the known one.
if done.returncode != 0 and "of a healthy range gives {status=unavailable}" not in done.stdout:
    give_up(done.stdout)
verdict(done.returncode != 0 and "a get from a healthy range ended Unavailable")
