"""If the program is started by a wrapper script, a lost node that returns still shuts its spare's rank out."""

# Needs: slurm.
# As bugs 150 and 469, but `launch` kills only the wrapper's shell. In the control the wrapper uses `exec`.

from returning_node import return_beside_spare
from slurm import CONTROL

return_beside_spare(f"""export OMP_NUM_THREADS=1
{"exec" if CONTROL else ""} "$PYTHON" rank.py
""")
