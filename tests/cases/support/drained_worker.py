"""Rank 5 is drained and works on, while all the others die."""

import contextlib
import subprocess

from saving import until

RANK = """
import os, pathlib, sys, time, holdfast
root = pathlib.Path(os.environ["ROOT"])
def await_file(name):
    while not (root / name).exists(): time.sleep(0.02)
store = holdfast.open(retry_for=20)
if (root / "die").exists():
    (root / "resumed").touch(); sys.exit(store.close())
if store.rank != 5:
    await_file("die"); os.kill(os.getpid(), 9)
if {is_restart} and os.environ["HOLDFAST_RESTARTS"] == "0": os.kill(os.getpid(), 9)
(root / "ready").touch()
await_file("die")
{work}
(root / "worked").touch()
"""


def outlive_the_others(place, is_restart, work):
    job = place.run(
        6,
        RANK.format(is_restart=is_restart, work=work),
        "--respawn",
        **place.saving(snapshot_every=1800),
    )
    until(lambda: place.has("ready"), "rank 5 to open")
    code, *said = place.tool("drain", "node5")
    assert code == 0, said
    assert place.tool("snapshot")[0] == 0
    place.touch("die")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(25)
    print(job.output())
