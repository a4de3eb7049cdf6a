"""Calls take far more than 2 s in an overloaded job."""

# Needs: quiet cores.
# Expected to fail in some runs: bug 114.

from overloaded import report
from place import verdict

verdict(report("--seconds 12")["slowest_call_ms"] > 2000 and "calls took over 2 s")
