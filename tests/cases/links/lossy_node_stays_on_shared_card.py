"""A node that loses 30% of its packets stays in, if it shares its network card with healthy ones."""

# Needs: cores.
# Needs: root.
# Expected to fail in some runs: bug 1855.
from promised import play

play("lossy_on_one_card", seed=1, check="scenario", like="were not suspended in 30 s$")
