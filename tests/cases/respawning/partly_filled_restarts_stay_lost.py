"""If all ranks die one after another, and only some restarts are filled in time, the job never resumes."""

# Some ranges are then lost, and the launcher leaves the job to an operator. The control kills all at once.

from rolling import kill_in_pairs
from saving import main

main(lambda place: kill_in_pairs(place, blocks=60))
