"""Fortran: after `a = cshift(b, 1)` (or pack, reshape, eoshift, unpack) has allocated a plain
real array, put stores other bytes, and says OK.
"""

import sys

from place import give_up
from shifted import runs

wrong = False
for is_right, code, err in runs("real(8)", 0):
    if code and "SIGSEGV" not in err:
        give_up(err)
    wrong |= not is_right
sys.exit(wrong)
