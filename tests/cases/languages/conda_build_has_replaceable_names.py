"""Built with conda-forge's libraries, the library calls functions that a program can replace.

With --control this build's library is read.
"""

# Needs: conda.
# Expected to fail: bug 2123.

import os

from place import BUILD, CONTROL, verdict
from symbols import open_names

names = open_names((BUILD if CONTROL else os.environ["CASES_CONDA_PATH"]) + "/lib/libholdfast.so")
verdict(names and f"a program can replace {names}")
