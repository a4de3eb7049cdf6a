"""A member always fails after cycle 3, and the rest of the guide's ensemble waits for it for ever.

The job must end by itself, say why, and have its data saved. In the control it fails only twice.
"""

# Needs: slurm.
# Needs: zarr.

import re
from datetime import datetime

from guide_under_slurm import members_in, run
from slurm import CONTROL, verdict

FAILS = f"""if (($1 == 1 && HOLDFAST_FAILURES < {2 if CONTROL else 9})); then
    echo "FAILED $HOLDFAST_FAILURES TIMES"; $REAL 1 2 3; exit 9
fi"""
READ = """holdfast status --members --dir holdfast-1 || echo "STATUS $?"
bin/python3 -c 'import holdfast
print("SAVED", holdfast.open_snapshot("saved-1").checkpoints("member/2").latest())'"""
output, is_same = run(wrapper=FAILS, afterwards=READ)
if CONTROL:
    verdict((not is_same or "ExitCode=0:0" not in output) and "the job did not end as a calm one")
# Its nodes must have had three rounds after each failure, in which to show that it was theirs.
failed = sorted(map(datetime.fromisoformat, set(re.findall(r"(\S+)Z .*member 1 failed", output))))
verdict(
    ("ExitCode=9:0" not in output and "the job did not end with the member's code")
    or ("after 4 failures from step 3" not in output and "the step was not named")
    or ("the job fails, as member 1 kept failing" not in output and "the member was not named")
    or ((failed[-1] - failed[0]).total_seconds() < 9 and "a failure was judged at once")
    or ("FAILED 3 TIMES" not in output and "the member did not learn of its failures")
    or (members_in(output, "is hung") and "a member that waited was taken for hung")
    or ("STATUS 4" not in output and "status did not tell of it")
    or ("SAVED 3" not in output and "the data was not saved")
)
