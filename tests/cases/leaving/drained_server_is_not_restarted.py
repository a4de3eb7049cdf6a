"""Under `launch`, a drained `holdfast serve` is not restarted on the spare."""

# Needs: slurm.
# In the control the node loses power instead.

from slurm import CONTROL, give_up, play, verdict

output = play(
    f"""export HOLDFAST_DIR=$PWD/job; sbatch --nodes=7 job.sbatch --spares 1 --lost-after 3 holdfast serve
    await holdfast put key value; sleep 4; {"power_off n3" if CONTROL else "holdfast drain n3"}; sleep 10
    holdfast status | grep ^ranks; holdfast serve --stop; await eval '! squeue -h -t running | grep -q .'""",
    {},
    ["SlurmdTimeout=300"],
    timeout=80,
)
print(output)
if "answering" not in output:
    give_up("no status")
verdict(
    "restarting rank 3 on n6" not in output
    and "the store runs on short of a rank, beside an idle spare"
)
