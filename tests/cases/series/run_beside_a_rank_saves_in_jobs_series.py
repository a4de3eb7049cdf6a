"""A `holdfast run` that a task's script starts beside its rank saves in the job's series."""

# The ranks are plain processes, as under `srun` or `mpiexec`. The job saves and is then killed.
# The control gives the side job a series of its own.

from saving import CONTROL, HOLDFAST, main, until

JOB = """
import holdfast, os, time
store = holdfast.open()
store.put("state", b"job")
open(f"{os.environ['ROOT']}/ready-{store.rank}", "w").close()
time.sleep(100)
"""
SIDE = "import holdfast\nwith holdfast.open() as store: store.put('state', b'side')"


def scenario(place):
    settings = place.saving(snapshot_every=1000)
    place.ranks(4, place.python(JOB), **settings)
    until(lambda: place.has("ready-0"), "the job", 30)
    assert place.tool("snapshot")[0] == 0
    if CONTROL:
        settings.update(snapshot_dir=place.saved + "-side", restore="")
    run = [HOLDFAST, "run", "--dir", f"{place.root}/side", "--nodes", "3", "--"]
    side = place.start([*run, *place.python(SIDE)], **settings)
    is_refused = f'the store in "{place.dir}" still runs'
    assert side.wait(30) == 0 or (is_refused in side.output() and not CONTROL), side.output()
    place.kill_all()
    (found,) = place.next_run_reads("state")
    return found != b"job" and f"the job's next run finds {found}"


main(scenario)
