"""A signal that Slurm sends only to its own tasks, as it does with cgroups, does not reach the ranks of `launch`."""

# Needs: slurm.
# This Slurm has no cgroups, so the case signals the children of slurmstepd itself. In the control
# Slurm signals all descendants, and each rank must still get just one. A wrapped rank must also stop
# while the job is suspended, and end when its task is killed.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, signal, time
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"WARNED\\n"))
signal.signal(signal.SIGTERM, lambda *_: os.write(1, b"TOLD\\n"))
pathlib.Path("ready" + os.environ["HOLDFAST_RANK"]).touch()
while True: time.sleep(0.01)
"""
SEND = "scancel --signal=$signal 1" if CONTROL else "kill -$signal $tasks"
output = play(
    f"""sbatch --nodes=3 job.sbatch sh -c 'trap : USR1 TERM; "$PYTHON" rank.py; true'
    await test -e ready0 -a -e ready1 -a -e ready2
    tasks=$(pgrep -P "$(pgrep -d, slurmstepd)" -f 'launch --board')
    ranks=$(pgrep -d, -xf "$PYTHON rank.py")
    ranks_are() {{ [[ $(ps -o state= -p $ranks | tr -d '\\nZ' | tr R S) == "$1" ]]; }}
    soon() {{ for _ in $(seq 50); do "$@" && return; sleep 0.1; done; false; }}
    for signal in USR1 TERM; do {SEND}; done; sleep 3
    scontrol suspend 1; soon ranks_are TTT && echo STOPPED
    scontrol resume 1; soon ranks_are SSS && echo CONTINUED
    kill -KILL $tasks; soon ranks_are "" && echo ENDED; scancel 1""",
    {"rank.py": RANK},
    ["KillWait=1"] + (["ProctrackType=proctrack/linuxproc"] if CONTROL else []),
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
expected = {"WARNED": 3, "TOLD": 3, "STOPPED": 1, "CONTINUED": 1, "ENDED": 1}
counts = {word: output.count(word) for word in expected}
verdict(counts != expected and f"three ranks gave {counts}")
