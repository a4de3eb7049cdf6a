"""Two crashes leave a range with no new member, or pauses during its fill break a promise."""

# Needs: root.
from promised import play

play("members_pause_in_a_fill", seed=1, check="scenario")
