"""Writes are lost when two holders or a domain die while another holder is benched."""

# Needs: root.
from promised import play

play("benched_outlive_players", seed=1, check="saved")
