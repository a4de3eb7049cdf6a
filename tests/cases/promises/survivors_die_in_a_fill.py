"""Writes are lost when a range's last holders die during a fill, though its paused ones wake."""

# Needs: root.
from promised import play

play("survivors_die_in_a_fill", seed=1, check="saved")
