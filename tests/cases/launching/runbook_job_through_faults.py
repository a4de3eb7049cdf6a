"""The runbook's job ends with another result after a warning signal, a crash of all ranks, a drained
rank 0 and two requeues; or it is left without a whole snapshot.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

STEPS = 600
# Each member hashes its state STEPS times. It takes its last steps only once the file "go" is there.
MODEL = f"""
import hashlib, os, pathlib, signal, time, holdfast
signal.signal(signal.SIGUSR1, lambda *_: pathlib.Path("warned").touch())
member, run = os.environ["HOLDFAST_MEMBER"], os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.attach(timeout=60, retry_for=10) as store:
    found = store.get("state/" + member)
    step, state = found.value.split() if found else (b"0", member.encode())
    print("STARTS", run, member, int(step), flush=True)
    for step in range(int(step) + 1, {STEPS} + 1):
        while step > {STEPS} - 10 and not os.path.exists("go"):
            store.get("state/" + member)
            time.sleep(0.1)
        state = hashlib.sha256(state).hexdigest().encode()
        store.put("state/" + member, b"%d %s" % (step, state))
        pathlib.Path(f"works-{{run}}-{{member}}").touch()
        time.sleep(0 if os.path.exists("go") else 0.2)
"""
# A snapshot may be rotated out while it is being opened, so only three misses in a row count.
WATCH = """
import os, time, holdfast
misses = 0
while not os.path.exists("go") and misses < 3:
    try:
        with holdfast.open_snapshot("saved") as saved:
            misses = 0 if len(list(saved.scan("state/"))) == 3 else misses + 1
    except holdfast.Error:
        misses += 1
    time.sleep(0.1)
print("WATCHED", misses)
"""
CHECK = f"""
import hashlib, holdfast
with holdfast.open_snapshot("saved") as saved:
    for member in "012":
        state = member.encode()
        for _ in range({STEPS}): state = hashlib.sha256(state).hexdigest().encode()
        print("RESULT", saved.get("state/" + member).value == b"{STEPS} " + state)
"""
FAULTS = """
    scancel --signal=USR1 1; await test -e warned
    descendants() { for child in $(cat /proc/$1/task/*/children); do echo $child; descendants $child; done; }
    kill -KILL $(for id in $(descendants $$); do grep -qsxz serve /proc/$id/cmdline && echo $id; done)
    await grep -q 'restarting all members' holdfast-1/launch.out; all_work 0
    holdfast drain --dir holdfast-1 n0; await grep -q 'restarting member 0' holdfast-1/launch.out
    all_work 0; holdfast snapshot --dir holdfast-1; scontrol requeue 1; release_requeued; all_work 1
    scontrol requeue 1; release_requeued; all_work 2"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=2
    all_work() {{ sleep 2; rm -f works-*; for m in 0 1 2; do await test -e works-$1-$m; done; }}
    sbatch --nodes=7 job.sbatch --members 3 --spares 1 --requeue sh -c \\
        'trap "" USR1; test $SLURM_PROCID != 0 || exec "$PYTHON" model.py'
    all_work 0; holdfast snapshot --dir holdfast-1; "$PYTHON" watch.py &
    {"" if CONTROL else FAULTS}
    touch go; await job_has_ended; "$PYTHON" check.py""",
    {"model.py": MODEL, "watch.py": WATCH, "check.py": CHECK},
    ["KillWait=1"],
    timeout=400,
)
print(output)
if "WATCHED" not in output or "RESULT" not in output:
    give_up("it did not reach its end")
verdict(
    ("WATCHED 3" in output and "the job was left without a whole snapshot")
    or (re.search(r"^STARTS [12] \d 0$", output, re.M) and "a requeued member started afresh")
    or (output.count("RESULT True") != 3 and "the last snapshot lacks a calm run's result")
    or ("ExitCode=0:0" not in output and "the job failed")
)
