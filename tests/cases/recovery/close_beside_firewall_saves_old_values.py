"""After a `recover` beside a firewall, the other side closes and saves old values with success."""

# Needs: root.

import runpy
import sys
from pathlib import Path

sys.argv.append("--at-close")
runpy.run_path(Path(__file__).with_name("recover_beside_firewall_hides_old_values.py"))
