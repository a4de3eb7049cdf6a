"""A node that was cut off and replaced ends the whole job, unsaved, when Slurm suspends the others."""

# Needs: slurm.
# It still has the file system, and gets no suspension. So it takes over from the silent supervisor,
# finds every node lost, and posts the job's exit code. The control leaves the node connected.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=100) as store:
    if store.rank == 0: store.put("state", b"a day of work")
    open(f"ready-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("end"): time.sleep(0.1)
    print(f"rank {store.rank} FINISHED with {store.get('state').value}", flush=True)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 3 $PYTHON model.py; await test -e ready-3-0
    {"" if CONTROL else "ip link set n3 down; await test -e ready-3-1"}
    scontrol suspend 1; sleep 15; scontrol resume 1; echo RESUMED; sleep 5; touch end
    await job_has_ended; holdfast events --dir holdfast-1; ls holdfast-1/snapshots || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=110,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "RESUMED" not in output or "TIMED OUT" in output:
    give_up("the job was not suspended and resumed, or did not end")
verdict(
    output.count("FINISHED with") < 5
    and "the job ended with its data, though five healthy nodes were only suspended"
)
