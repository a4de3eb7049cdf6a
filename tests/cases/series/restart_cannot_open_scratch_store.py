"""A respawned rank cannot open a second store of its own, so one crash fails the job."""

from saving import CONTROL, main

MODEL = f"""
import holdfast, os
life, rank = int(os.environ["HOLDFAST_RESTARTS"]), int(os.environ["HOLDFAST_RANK"])
with holdfast.open(retry_for=30) as store:
    own = f"{{os.environ['ROOT']}}/scratch.{{rank}}" + (f".{{life}}" if {CONTROL} else "")
    with holdfast.open(dir=own, rank=0, size=1) as scratch:  # Only this process uses it.
        scratch.put("cache", b"")
        if rank == 2 and life == 0: os._exit(9)
        if rank == 2: store.put("done", b""); print("rank 2 has done its work")
    for _ in range(100):
        if store.get("done"): break
        __import__("time").sleep(0.1)
"""


def scenario(place):
    job = place.run(5, MODEL, "--respawn")
    code = job.wait(50)
    print(job.output())
    assert "rank 2 exited with code 9" in job.output()
    if "rank 2 has done its work" not in job.output():
        return f"one crash failed the job, with code {code}"


main(scenario)
