"""A `holdfast run` that a rank starts takes the job's snapshots, unless `run` or `launch` saw the series."""

# The job has the manual's settings, saves, and is then killed. Its rank 0 has run a small job on the side, whose
# directory is given by an option or by the variable. Its ranks are plain processes, as under `srun` or `mpiexec`, or
# are under `holdfast run` with a wrapper that sets the variables. The control gives the side job a series of its own.

from saving import CONTROL, HOLDFAST, main, until

SIDE = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0:
        print("SIDE finds", store.get("state"))
        store.put("state", b"side")
"""
JOB = f"""
import holdfast, os, subprocess, sys, time
store, form = holdfast.open(), sys.argv[1]
if store.rank == 0:
    store.put("state", b"job")
    subprocess.run([{HOLDFAST!r}, "snapshot"], check=True)
    side = os.environ["ROOT"] + "/side-" + form
    own = dict(HOLDFAST_SNAPSHOT_DIR=side + "-saved", HOLDFAST_RESTORE="") if {CONTROL} else {{}}
    if form == "variable": own["HOLDFAST_DIR"] = side
    option = [] if form == "variable" else ["--dir", side]
    command = [{HOLDFAST!r}, "run", *option, "--nodes", "3", "--", sys.executable, "-B", "-c", {SIDE!r}]
    subprocess.run(command, env=dict(os.environ, **own), check=True)
    open(side + "-done", "w").close()
time.sleep(100)
"""


def fault_in(place, form):
    place.dir, place.saved = f"{place.root}/job-{form}", f"{place.root}/saved-{form}"
    program = [*place.python(JOB), form]
    if form == "wrapper":
        wrapper = ["env", f"HOLDFAST_SNAPSHOT_DIR={place.saved}", f"HOLDFAST_RESTORE={place.saved}"]
        jobs = [place.start([HOLDFAST, "run", "--nodes", "4", "--", *wrapper, *program])]
    else:
        jobs = place.ranks(4, program, **place.saving(snapshot_every=1000))
    until(lambda: place.has(f"side-{form}-done"), "the side job", 30)
    place.kill_all()
    print(jobs[0].output())
    (found,) = place.next_run_reads("state")
    if found != b"job":
        return f"{form}: the next run finds {found}"
    return "SIDE finds None" not in jobs[0].output() and f"{form}: the side job had the job's data"


def scenario(place):
    faults = [fault_in(place, form) for form in ("option", "variable", "wrapper")]
    return "; ".join(filter(None, faults))


main(scenario)
