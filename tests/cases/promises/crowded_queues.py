"""Calls take over 2 s beside a queue on a crowded core."""

# Needs: quiet cores.
# Needs: root.
# Expected to fail in some runs: bug 115.

from promised import play

play("crowded_queues", seed=70, check="prompt")
