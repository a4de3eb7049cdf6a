"""Fortran does not store `a = cshift(b, 1)` if small integers lay on the stack."""

# Expected to fail in some runs: bug 230.

import sys

from shifted import runs

sys.exit(not all([is_right for is_right, _, _ in runs("integer(8)", 24)]))
