"""A run of a `scrontab` job that was requeued in the middle of its work does not resume.

The run after that one has finished must not. In the control the first run finishes too.
"""

# Needs: slurm.
# Needs: scrontab.

import re

from cron import SCRONTAB
from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    with open("counts", "a") as file: print("COUNTS", store.add("runs"), file=file)
    open("ready", "w").close()
    while not os.path.exists("go"): time.sleep(0.1)
"""
INTERRUPT = "holdfast snapshot --dir holdfast-1; scontrol requeue 1; await is_requeued"
output = play(
    rf"""echo '#!/bin/bash' > daily.sh; cat >> daily.sh <<END
export PATH=$PATH PYTHONPATH=$PYTHONPATH SLURM_CONF=$SLURM_CONF
export HOLDFAST_MEMORY=64MiB HOLDFAST_SNAPSHOT_EVERY=1800
mkdir -p scratch-\$\$; cd scratch-\$\$  # The job's folder must not move with it.
holdfast launch --stage day env -C $PWD $PYTHON model.py
echo ENDED
END
    chmod +x daily.sh
    options="-N1 -t10 -D$PWD --open-mode=append -o$PWD/slurm-1.out"
    printf '#SCRON %s\n* * * * * %s\n' "$options" $PWD/daily.sh > table; {SCRONTAB} table
    await test -e ready; {"true" if CONTROL else INTERRUPT}; touch go
    await eval '(($(grep -c ENDED slurm-1.out) == 2))'; {SCRONTAB} -r; cat counts""",
    {"model.py": MODEL},
    ["ScronParameters=enable", "KillWait=1", "AuthInfo=cred_expire=10"],
    timeout=400,
)
print(output)
counts = re.findall(r"COUNTS (\d+)", output)
if output.count("ENDED") < 2:
    give_up("the job did not run often enough")
wanted = ["1", "1"] if CONTROL else ["1", "2", "1"]
verdict(counts != wanted and f"its runs counted {counts}, and not {wanted}")
