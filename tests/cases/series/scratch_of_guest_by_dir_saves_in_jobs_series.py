"""A guest that names the job's directory, or a forked worker, saves a scratch store in its series.

With --control the guest has HOLDFAST_DIR, and opens the scratch store itself.
"""

from saving import CONTROL, HOLDFAST, main, until

GUEST = f"""
import holdfast, multiprocessing, os, subprocess, sys
def work():
    try:
        with holdfast.open(dir=os.environ["ROOT"] + "/scratch", rank=0, size=1) as scratch:
            scratch.put("state", b"scratch")
    except holdfast.InvalidArgument as error:
        print("refused:", error)
job = os.environ.pop("HOLDFAST_DIR") if WAY == "named" else os.environ["HOLDFAST_DIR"]
with holdfast.attach(dir=job, retry_for=30) as store:
    store.put("state", b"the job's")
    subprocess.run(["{HOLDFAST}", "snapshot", "--dir", job], check=True)
    if WAY == "forked":
        worker = multiprocessing.get_context("fork").Process(target=work)
        worker.start(), worker.join()
        assert worker.exitcode == 0
    else:
        work()
"""


def scenario(place):
    faults = []
    for way in ["plain"] if CONTROL else ["named", "forked"]:
        servers = place.ranks(3, [HOLDFAST, "serve"], **place.saving(snapshot_every=3600))
        until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
        guest = place.start(place.python(f"WAY = {way!r}" + GUEST), **place.saving())
        assert guest.wait(30) == 0, guest.output()
        for server in servers:
            server.kill(), server.wait()
        if (found := place.next_run_reads("state")) != [b"the job's"]:
            faults.append(f"after the {way} guest the next job finds {found}")
    return "; ".join(faults)


main(scenario)
