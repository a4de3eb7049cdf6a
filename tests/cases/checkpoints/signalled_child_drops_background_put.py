"""A child of multiprocessing returns with a background put under way. While its end waits for the
put, a SIGTERM handler calls `sys.exit(0)`. The put is dropped, nothing is printed, and the code is 0.

Promise: holdfast.h, "However a store ends, a failure ... of a background put that no call has returned
goes to stderr, and an exit with 0 becomes one with 1".
The ranks are paused for a second, so that the put is surely under way. With --control the signal comes
just before the child returns. A put that is lost with another exit code is no fault. Needs NumPy.
"""

import signal
import time

from saving import CONTROL, HOLDFAST, main, until

MODEL = f"""
import holdfast, multiprocessing, os, signal, sys, time
os.chdir(os.environ["ROOT"])
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
def work():
    global store
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    store = holdfast.attach()
    saved = store.checkpoints("model")
    saved.resume_alone()
    open("ready", "w")
    wait_for("go")
    saved.start_put_fields(7, 0, {{"state": bytes(24 << 20)}})
    open("started", "w")
    time.sleep({60 * CONTROL})
child = multiprocessing.get_context("fork").Process(target=work)
child.start()
wait_for("started")
time.sleep(0.3)
child.terminate()
child.join()
sys.exit(child.exitcode)
"""
READER = "import holdfast; print(holdfast.attach().checkpoints('model', keep=0).latest())"


def scenario(place):
    ranks = place.ranks(3, [HOLDFAST, "serve"], memory="512MiB")
    model = place.start(place.python(MODEL), retry_for=60)
    until(lambda: place.has("ready"), "the model")
    for rank in ranks:
        rank.send_signal(signal.SIGSTOP)
    place.touch("go")
    until(lambda: place.has("started"), "the put's start")
    time.sleep(1)
    for rank in ranks:
        rank.send_signal(signal.SIGCONT)
    code = model.wait(100)
    reader = place.start(place.python(READER), retry_for=60, log="off")
    assert reader.wait(100) == 0, reader.output()
    step = reader.output().strip()
    print(f"exit code {code}, latest step {step}, output {model.output()!r}")
    return code == 0 and step != "7" and "step 7 was not saved, and the child exited with 0"


main(scenario)
