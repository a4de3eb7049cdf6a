"""A job is cancelled just before its ranks open the store. They write, nothing is saved, and the next run is refused.

The program's handler of SIGTERM sets a flag, which it reads after each step. In the control the command
comes once the store is open. An `open` that fails, so that no write is taken, is no fault.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

MODEL = """
import signal, sys, time, holdfast
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
print("reading the input", flush=True)
time.sleep(float(sys.argv[1]))
with holdfast.open() as store:
    step = int(store.get(f"step/{store.rank}") or 0)
    print(f"rank {store.rank} starts after {step}", flush=True)
    while sys.argv[1] != "0":
        step += 1
        store.put(f"step/{store.rank}", b"%d" % step)
        print(f"rank {store.rank} has put {step}.", flush=True)
        time.sleep(0.5)
        if stop: break
"""
LAUNCH = "holdfast launch $VIA --job lab $PYTHON model.py"


def scenario(site):
    site.boot("ssh", 3)
    site.write("model.py", MODEL)
    site.submit(f"{LAUNCH} 7")
    site.await_text("has put" if CONTROL else "reading the input")
    cancel = site.run("n0", "holdfast launch --job lab --cancel")
    site.finish()
    steps = site.read(site.log).count("rank 0 has put")
    code, output = site.play_script(f"{LAUNCH} 0")
    return (code != 0 or f"rank 0 starts after {steps}" not in output) and (
        f"--cancel gave {cancel}, but the next run lacks {steps} writes of rank 0 and ends with {code}"
    )


Site.play(scenario)
