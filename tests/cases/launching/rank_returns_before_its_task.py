"""A lost node's rank returns before its task hears of the move, and shuts the spare's rank out.

A pause of the task stands in for a file system that returns later than the network.
In the control the task is not paused.
"""

# Needs: slurm.

from returning_node import return_beside_spare
from slurm import CONTROL

PAUSE = """for p in /proc/[0-9]*; do
      if grep -sqzx SLURM_PROCID=2 $p/environ && grep -qz -- --board $p/cmdline; then
        kill -STOP ${p#/proc/}; (await test -e go; kill -CONT ${p#/proc/}) &
      fi
    done"""
return_beside_spare('exec "$PYTHON" rank.py', before_cut="" if CONTROL else PAUSE)
