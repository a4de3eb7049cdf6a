"""`recover` does not ask for its flag, though nobody knows which holders of a range were benched."""

# Needs: root.
from promised import play

play("bench_unknown", seed=1, check="scenario")
