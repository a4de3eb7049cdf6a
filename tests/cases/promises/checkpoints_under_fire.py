"""All puts of a step succeed and it never becomes whole, after a writer was suspended."""

# Needs: cores.
# Needs: root.
from promised import play

play("checkpoints_under_fire", seed=81, check="scenario")
