"""Where `ptrace` is forbidden, a call that fails after a mere warning blocks through the hold.

Ranks wait again and again for a key, for 0.1 s each time. Slurm takes 4 s to say that the job goes
on. In the control `ptrace` is allowed.
"""

# Needs: slurm.

import re
import tempfile

import compiled
from sealed_save import NO_PTRACE
from slurm import CONTROL, give_up, play, verdict

RANK = """
import pathlib, signal, time, holdfast
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(time.time()))
with holdfast.open() as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    longest = 0
    while not told or time.time() < told[0] + 1:
        began = time.time()
        try: store.wait("never", timeout=0.1)
        except holdfast.Timeout: pass
        longest = max(longest, time.time() - began)
    print("LONGEST", longest, flush=True)
"""
SLOW = 'test ! -e slow || sleep 4; exec "$REAL_SQUEUE" "$@"'
with tempfile.TemporaryDirectory() as folder:
    preload = "" if CONTROL else compiled.library(folder + "/no_ptrace.so", NO_PTRACE)
    output = play(
        f"""sed -i 's|^exec |LD_PRELOAD={preload} exec |' job.sbatch; chmod +x squeue
        REAL_SQUEUE=$(command -v squeue) PATH=$PWD:$PATH sbatch --nodes=3 job.sbatch "$PYTHON" rank.py
        await test -e ready; sleep 1; touch slow; scancel --signal=TERM 1; sleep 2; rm slow
        await job_has_ended; cat holdfast-1/launch.out""",
        {"rank.py": RANK, "squeue": "#!/bin/sh\n" + SLOW},
        timeout=60,
    )
print(output)
longest = [float(each) for each in re.findall(r"LONGEST (\S+)", output)]
if len(longest) < 3:
    give_up("a rank was not warned")
verdict(max(longest) > 2 and f"a wait of 0.1 s took {max(longest):.1f} s")
