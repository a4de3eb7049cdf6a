"""Holders that missed writes on the bench answer gets once the others have died."""

# Needs: root.
from promised import play

play("benched_alone", seed=1, check="linearizable")
