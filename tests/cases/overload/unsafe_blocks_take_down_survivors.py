"""A minute after one of three chassis fell silent, rewrites leave the others none of their calls.

This is one_of_three_chassis_returns_in_a_storm with a cut of 80 s. The blocks are unsafe, so after
45 s all ranges must rewrite them, through uplinks that the load keeps 80% full.
--control cuts nothing.
"""

# Needs: root.
# Needs: quiet cores.
# Expected to fail in some runs: bug 5009.

import runpy
import sys
from pathlib import Path

sys.argv += ["--nodes=33", "--domains=3", "--cut=80"]
case = Path(__file__).with_name("returning_chassis_takes_down_survivors.py")
runpy.run_path(str(case), run_name="__main__")
