"""`recover` brings an erased key back, and does not ask for --accept-old-values."""

# Needs: root.

from job import CONTROL, run
from thin import erased_key_returns

run(lambda job: erased_key_returns(job, crowded=not CONTROL))
