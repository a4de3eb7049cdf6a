"""A gateway goes on repeating a dead guest's put, which then overwrites what its restart has saved.

The guest has `retry_for`, and is killed in a put while its node is cut off. Its gateway sees it
die. It is restarted on another node, and saves newer steps with OK. Then the cut heals.
With --control the guest has no `retry_for`.
"""

# Needs: root.

from lab import run
from stranded_put import restart_beside_put

if __name__ == "__main__":
    run(lambda lab: restart_beside_put(lab, is_silent=False))
