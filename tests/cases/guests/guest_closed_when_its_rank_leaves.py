"""A guest is told `Closed` while the job runs on, when the rank that serves it leaves in good
order.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
sys.path.insert(0, BUILD + "/python")
for name in [n for n in os.environ if n.startswith("HOLDFAST_")]:
    del os.environ[name]
root = tempfile.mkdtemp(prefix="hf-guest-")
ranks = []


def scenario():
    import holdfast

    for r in range(6):
        ranks.append(
            subprocess.Popen(
                [BUILD + "/bin/holdfast", "serve"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=dict(
                    os.environ,
                    HOLDFAST_DIR=root,
                    HOLDFAST_RANK=str(r),
                    HOLDFAST_SIZE="6",
                    HOLDFAST_NODE=f"n{r}",
                    HOLDFAST_DOMAIN=f"c{r % 3}",
                    HOLDFAST_ADDRESS="127.0.0.1",
                ),
            )
        )
    os.environ["HOLDFAST_NODE"] = "n2"  # So the guest goes through rank 2.
    guest = holdfast.attach(root, retry_for=60, timeout=30)
    os.environ["HOLDFAST_NODE"] = "n4"
    other = holdfast.attach(root, retry_for=60)
    errors, got, done = [], [], threading.Event()

    def attempt(what, call):
        began = time.time()
        try:
            return call()
        except holdfast.Error as error:
            errors.append(
                f"{what}: {type(error).__name__} after {time.time() - began:.3f} s: {error}"
            )

    def writer(n):
        while not done.is_set():
            attempt("add", lambda: guest.add(f"count/{n}", 1))

    threads = [
        threading.Thread(
            target=lambda: got.append(attempt("wait", lambda: guest.wait("result", 0, 60))),
            daemon=True,
        )
    ]
    threads += [threading.Thread(target=writer, args=(n,), daemon=True) for n in range(4)]
    for t in threads:
        t.start()
    time.sleep(1)
    if "--kill" in sys.argv:
        ranks[2].kill()
    elif "--term" in sys.argv:
        ranks[2].terminate()
        ranks[2].wait(60)
    else:
        subprocess.run(
            [
                BUILD + "/bin/holdfast",
                "drain",
                "n5" if "--control" in sys.argv else "n2",
                "--dir",
                root,
            ],
            check=True,
            timeout=60,
        )
    time.sleep(2)
    other.put("result", b"42")
    done.set()
    for t in threads:
        t.join(70)
    assert guest.get("result").value == b"42"
    print("the job runs on, and the same guest still reads; its wait gave", got[0] and got[0].value)
    return errors


try:
    errors = scenario()
    code = 1 if errors else 0
    print(*(["FAULT: " + e for e in errors] or ["no fault"]), sep="\n")
except Exception:
    traceback.print_exc()
    code = 2
for rank in ranks:
    rank.kill()
    rank.wait()
shutil.rmtree(root, ignore_errors=True)
sys.stdout.flush()
os._exit(code)
