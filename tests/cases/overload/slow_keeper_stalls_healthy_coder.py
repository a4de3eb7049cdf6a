"""A keeper whose answers meet a queue makes a healthy rank's put of a block fail.

Promise: a slow link delays only its own calls.
The control slows no link.
"""

# Expected to fail in some runs: bug 3440.
# Needs: root.

from lab import CONTROL, run
from slow_writer import healthy_puts, put  # noqa: F401


def scenario(job):
    endings = list(healthy_puts(job, "1GiB", is_slow=not CONTROL))
    if failed := len(endings) - endings.count("ok"):
        return f"{failed} of a healthy rank's puts failed"


if __name__ == "__main__":
    run(scenario)
