"""On links of 10 Mbit/s, 10 of 16 ranks take over a minute to hand over their coded blocks."""

# Needs: root.
# Expected to fail in some runs: bug 1854.

from promised import play

play("slow_hand_over", seed=1, check="scenario", like="does not exit$")
