"""A gateway goes on repeating a silent guest's put, over what the guest's restart has saved.

The guest is paused, so its connection stays open, as after a loss of power. When it wakes after
all, its put must still succeed. With --control the guest has no `retry_for`.
"""

# Needs: root.

from lab import run
from stranded_put import restart_beside_put

if __name__ == "__main__":
    run(lambda lab: restart_beside_put(lab, is_silent=True))
