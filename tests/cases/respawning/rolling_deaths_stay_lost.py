"""If all ranks die one after another, faster than their restarts are filled, the job is LOST and never resumes."""

# Each restart takes over its seat, so the store lives on with no data, and the launcher sees nobody
# wait. The manual: "If all ranks have died and are restarted, the job resumes from its own newest
# snapshot", also if restarts that rejoined "cannot carry the store". The control kills all at once.

from rolling import kill_in_pairs
from saving import main

main(lambda place: kill_in_pairs(place, blocks=500))
