"""While a job loads its snapshot, `status` says that every key is usable, and none is."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SEED = """
import holdfast
with holdfast.open(retry_for=20) as store:
    if store.rank == 0:
        for n in range(200): store.put(f"block/{n}", bytes(256 << 10))
        store.snapshot("saved").wait()
"""
RANK = "import holdfast, pathlib, time; store = holdfast.open(); pathlib.Path('open').touch(); time.sleep(100)"
output = play(
    f"""holdfast run --quiet -- "$PYTHON" seed.py
    for n in n{{0..7}}; do ip netns exec $n tc qdisc add dev eth0 root tbf rate 20mbit burst 32k latency 100ms; done
    HOLDFAST_RESTORE=saved sbatch job.sbatch "$PYTHON" rank.py; await test -e holdfast-1/holdfast.job
    {"await test -e open" if CONTROL else "true"}; sleep 2
    holdfast status --dir holdfast-1 && echo "STATUS EXITS 0"
    holdfast get --dir holdfast-1 block/0 >/dev/null && echo "GET WORKS"; echo ASKED; exit""",
    {"seed.py": SEED, "rank.py": RANK},
    timeout=90,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("SAFE", "STATUS", "GET", "data", "holdfast: the"))
    )
)
if "ASKED" not in output:
    give_up(output)
verdict(
    "SAFE:" in output
    and "GET WORKS" not in output
    and "status says that every key is usable, and none is"
)
