"""A guest with retry_for gives up on a large get as soon as it wakes from a pause."""

import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
sys.path.insert(0, BUILD + "/python")
if sys.argv[1:2] == ["guest"]:
    import holdfast

    store = holdfast.attach(sys.argv[2], retry_for=120, timeout=30)
    store.put("block", bytes(int(sys.argv[3])))
    print("ready", flush=True)
    for _ in range(10**7):
        began = time.time()
        try:
            store.get("block")
        except holdfast.Error as error:
            sys.exit(
                print(
                    f"{type(error).__name__} after {time.time() - began:.1f} of 120 s: {error}",
                    flush=True,
                )
            )
env = {
    k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_") or k == "HOLDFAST_BUILD"
}
root = tempfile.mkdtemp(prefix="hf-guest-")
started = []


def scenario():
    for r in range(5):
        started.append(
            subprocess.Popen(
                [BUILD + "/bin/holdfast", "serve"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=dict(
                    env,
                    HOLDFAST_DIR=root,
                    HOLDFAST_RANK=str(r),
                    HOLDFAST_SIZE="5",
                    HOLDFAST_NODE=f"n{r}",
                    HOLDFAST_ADDRESS="127.0.0.1",
                ),
            )
        )
    size = 8 << 10 if "--control" in sys.argv else 8 << 20
    started.append(
        guest := subprocess.Popen(
            [sys.executable, "-B", __file__, "guest", root, str(size)],
            env=env,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
    )
    assert guest.stdout.readline() == b"ready\n"
    for pause in range(1, 9):
        time.sleep(0.3)
        guest.send_signal(signal.SIGSTOP)
        time.sleep(4)
        guest.send_signal(signal.SIGCONT)
        if select.select([guest.stdout], [], [], 0.7)[0]:
            said = guest.stdout.readline().decode().strip()
            assert said, f"the guest ended with {guest.wait()} at pause {pause}"
            return f"at pause {pause}: {said}"


try:
    fault = scenario()
    code = 1 if fault else 0
    print(f"FAULT: {fault}" if fault else "no fault")
except Exception:
    traceback.print_exc()
    code = 2
for process in started:
    process.kill()
    process.wait()
shutil.rmtree(root, ignore_errors=True)
sys.exit(code)
