"""A restart lifts the seal of a closing job and writes. All die, and the next job lacks that write.

The first save is published all the same, and passes for the job's last.
In the control the job closes instead of dying.
"""

from lifted_seal import scenario
from saving import main

main(scenario)
