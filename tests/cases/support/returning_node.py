"""A lost node returns while its spare's rank is still loading."""

from slurm import give_up, play, verdict

RANK = """
import os, pathlib, socket, time, holdfast
time.sleep(5)  # It loads its libraries and its input.
with holdfast.open(retry_for=60) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): store.add("steps"); time.sleep(0.1)
if store.rank == 2: time.sleep(5)  # It writes its output.
print("FINISHED", store.rank, "on", socket.gethostname(), flush=True)
"""


def return_beside_spare(wrapper, before_cut=""):
    """`wrapper` is a shell script that runs rank.py."""
    output = play(
        f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 5 sh wrapper.sh; await test -e ready; sleep 3
        {before_cut}
        ip link set n2 down; await grep -q 'restarting rank 2' holdfast-1/launch.out
        ip link set n2 up; sleep 12; touch go""",
        {"rank.py": RANK, "wrapper.sh": wrapper},
        ["SlurmdTimeout=300"],
        timeout=100,
    )
    print(
        "\n".join(
            line[:200] for line in output.splitlines() if not line.startswith(("  ", "Trace"))
        )
    )
    if "restarting rank 2 on n5" not in output or "ExitCode" not in output:
        give_up("the rank did not move, or the job did not end")
    verdict(
        "FINISHED 2" not in output
        and "rank 2 never finished: the spare's was refused, and the old one was killed unawaited"
    )
