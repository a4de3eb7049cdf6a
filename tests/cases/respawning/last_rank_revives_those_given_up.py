"""One rank's first failure starts again all the others, though each has been given up."""

# The rule: a rank is restarted "until its fourth failure with under ten minutes between them".
# In the control the last rank does not fail.

from pathlib import Path

from saving import CONTROL, main, until

RANK = f"""
import os, time, holdfast
root, rank = os.environ["ROOT"], os.environ["HOLDFAST_RANK"]
def await_file(name):
    while not os.path.exists(f"{{root}}/{{name}}"): time.sleep(0.02)
with open(f"{{root}}/lives{{rank}}", "a") as log: log.write("x")
if os.environ["HOLDFAST_RESTARTS"] == "0":
    store = holdfast.open()
    open(f"{{root}}/open{{rank}}", "w").close()
    await_file("last" if rank == "0" else "go")
elif rank == "0":
    holdfast.open(timeout=3)
os._exit({0 if CONTROL else 9} if rank == "0" else 9)
"""


def scenario(place):
    job = place.run(3, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: all(place.has(f"open{rank}") for rank in range(3)), "the job to start")
    assert place.tool("snapshot")[0] == 0
    place.touch("go")
    until(lambda: job.output().count("exited with code 9\n") == 2, "two ranks to be given up")
    place.touch("last")
    code = job.wait(120)
    print(job.output())
    assert code == 9
    lives = [len(Path(place.root, f"lives{rank}").read_text()) for rank in (1, 2)]
    return lives != [4, 4] and f"the ranks that were given up have had {lives} lives"


main(scenario)
