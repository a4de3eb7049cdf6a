"""The command that installs a table of cron jobs in the private Slurm."""

import glob
import os
import shlex

# conda-forge's scrontab must load Debian's plugins, and so the library that they were built for.
LIBRARY = ":".join(glob.glob("/usr/lib/*/slurm-wlm/libslurmfull.so"))
SCRONTAB = shlex.join(["env", f"LD_PRELOAD={LIBRARY}", os.environ["CASES_SCRONTAB_PATH"]])
