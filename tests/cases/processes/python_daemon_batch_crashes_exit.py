"""A Python rank whose daemon thread is in `put_many` or `get_many` segfaults at a normal end of
the program, before its store closes. When the ranks of one program end so, acknowledged data
is lost with no fault at all.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
SIZE, RESULTS = 7, 50


def rank(control):
    import numpy

    import holdfast

    store = holdfast.open()

    def diagnostics():
        for cell in range(20000):
            time.sleep(0.0002)  # As when it reads a file or a sensor.
            yield f"diagnostics/{store.rank}/{cell}", numpy.zeros(8)

    def publish():
        while True:
            if not control:
                store.put_many(diagnostics())
            else:
                for key, value in diagnostics():
                    store.put(key, value)

    if store.rank > 0:
        for i in range(RESULTS):
            store.put(f"result/{store.rank}/{i}", b"x")
        store.barrier("results are in")
        threading.Thread(target=publish, daemon=True).start()
        time.sleep(1)
        return  # The end of the program closes the store.
    store.barrier("results are in")
    time.sleep(4)
    got = store.get_many([f"result/{r}/{i}" for r in range(1, SIZE) for i in range(RESULTS)])
    errors = [type(each).__name__ for each in got if not isinstance(each, holdfast.Item)]
    print(
        f"rank 0 could not read {len(errors)} of {len(got)} acknowledged results {set(errors) or ''}",
        flush=True,
    )
    if errors:
        os._exit(3)


def main():
    root = tempfile.mkdtemp(prefix="hf-daemon-")
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    env.update(
        HOLDFAST_BUILD=BUILD,
        HOLDFAST_DIR=root + "/job",
        HOLDFAST_SIZE=str(SIZE),
        HOLDFAST_LOG="off",
        HOLDFAST_ADDRESS="127.0.0.1",
        HOLDFAST_RETRY_FOR="4",
        OPENBLAS_NUM_THREADS="1",
    )
    ranks = [
        subprocess.Popen(
            [sys.executable, "-B", __file__, "--rank", *sys.argv[1:]],
            env={**env, "HOLDFAST_RANK": str(r), "HOLDFAST_NODE": f"n{r}"},
        )
        for r in range(SIZE)
    ]
    try:
        ranks[0].wait(60)
        time.sleep(2)
        codes = [process.poll() for process in ranks]
    except subprocess.TimeoutExpired:
        return 2
    finally:
        for process in ranks:
            process.kill()
            process.wait()
        shutil.rmtree(root, ignore_errors=True)
    print("exit codes:", codes)
    if any(code in (-6, -11) for code in codes):
        print("FAULT: ranks crashed at a normal end of the program")
        return 1
    return 0 if codes[0] == 0 else 2


rank("--control" in sys.argv) if "--rank" in sys.argv else sys.exit(main())
