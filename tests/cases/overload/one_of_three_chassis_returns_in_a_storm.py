"""When one of three chassis returns after a cut, the other two lose most of their calls for 10 s.

This is returning_chassis_takes_down_survivors with 33 nodes in three chassis, on the same uplinks.
--control cuts nothing.
"""

# Needs: root.
# Needs: quiet cores.

import runpy
import sys
from pathlib import Path

sys.argv += ["--nodes=33", "--domains=3"]
case = Path(__file__).with_name("returning_chassis_takes_down_survivors.py")
runpy.run_path(str(case), run_name="__main__")
