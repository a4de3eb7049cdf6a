"""When all ranks die before the first save, the job fails though it has a snapshot."""

from saving import CONTROL, main

SEED = """
import holdfast
with holdfast.open(retry_for=30) as store: store.put("state", b"spun up")
"""
MODEL = """
import holdfast, os, time
life, root = int(os.environ["HOLDFAST_RESTARTS"]), os.environ["ROOT"]
def meet(place):
    open(f"{root}/{place}.{life}.{os.environ['HOLDFAST_RANK']}", "w").close()
    while life < 2 and not all(os.path.exists(f"{root}/{place}.{life}.{r}") for r in range(3)): time.sleep(0.01)
meet("start")
with holdfast.open(retry_for=30) as store:
    print(f"life {life} finds {store.get('state').value}")
    if life == 0:
        meet("end")
        os._exit(9)
"""


def scenario(place):
    spun = place.root + "/spun"
    assert place.run(3, SEED, snapshot_dir=spun).wait(30) == 0
    job = place.run(
        3,
        MODEL,
        "--respawn",
        restore=spun + "/snapshot-000001",
        snapshot_dir=spun if CONTROL else place.saved,
        snapshot_every=1800,
    )
    code = job.wait(50)
    print(job.output())
    assert "life 0 finds" in job.output()
    if "life 1 finds" not in job.output():
        return f"the job ended with {code}, though the snapshot that it was launched from is whole"


main(scenario)
