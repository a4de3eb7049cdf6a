"""In an overloaded job keys stall for over 30 s."""

# Needs: quiet cores.
# Expected to fail: bug 114.

from overloaded import report
from place import verdict

stall = report("--seconds 48 --fault kill:random=1@4")["stall_ms"]
verdict(stall > 30000 and "keys stalled for over 30 s")
