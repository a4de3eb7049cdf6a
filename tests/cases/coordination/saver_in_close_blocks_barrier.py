"""In a job that saves itself, barriers wait for a rank 0 that has called close."""

import os
import subprocess
import sys
import tempfile
import time

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
CONTROL = "--control" in sys.argv
BARRIER = """
import holdfast, os
with holdfast.open(retry_for=30) as store:
    if store.rank == 0: store.put("input", b"x")  # Rank 0 only sets the run up.
    else: os.write(1, f"PASSED {store.barrier('step-1')}\\n".encode())
"""
LEDGER = """
import holdfast, os
with holdfast.open(retry_for=30) as store:
    ledger = store.ledger("work", 20, lease=3600)
    if store.rank == 0: next(iter(ledger))  # It has run out of time, and closes with a task in hand.
    store.barrier("claimed")
    if store.rank > 0:
        for task in ledger: task.finish(b"x")
        os.write(1, b"PASSED\\n")
"""
with tempfile.TemporaryDirectory() as root:
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    env.update(PYTHONPATH=BUILD + "/python", HOLDFAST_DIR=root + "/job")
    if not CONTROL:
        env["HOLDFAST_SNAPSHOT_DIR"] = root + "/saved"
    job = subprocess.Popen(
        [
            BUILD + "/bin/holdfast",
            "run",
            "--quiet",
            "--nodes",
            "5",
            "--",
            sys.executable,
            "-B",
            "-c",
            LEDGER if "--ledger" in sys.argv else BARRIER,
        ],
        env=env,
        stdout=subprocess.PIPE,
        text=True,
    )
    began = time.time()
    try:
        job.wait(25)
    except subprocess.TimeoutExpired:
        up = (
            subprocess.run(
                [BUILD + "/bin/holdfast", "status"], env=env, capture_output=True
            ).returncode
            == 0
        )
        job.terminate()
        if "PASSED" in job.communicate()[0] or not up:
            sys.exit(2)
        print("FAULT: 25 s after rank 0 called close, the others still wait for it")
        sys.exit(1)
    print(job.stdout.read(), f"exit code {job.returncode} after {time.time() - began:.1f} s")
    sys.exit(0 if job.returncode == 0 else 2)
