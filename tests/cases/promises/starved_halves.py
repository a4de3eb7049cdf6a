"""Calls take over 2 s when 48 ranks and 24 busy processes share one core."""

# Needs: quiet cores.
# Needs: root.
# Expected to fail in some runs: bug 115.

from promised import play

play("starved_halves", seed=83, check="prompt")
