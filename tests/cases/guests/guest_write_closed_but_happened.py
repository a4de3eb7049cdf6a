"""A guest with `retry_for` is told `Closed` for writes that did happen."""

import collections
import json
import os
import signal
import subprocess
import sys
import time

import holdfast
from job import run

KEYS = [f"k{i}" for i in range(40)]


def guest():
    store = holdfast.attach(sys.argv[2], retry_for=120)
    store.put("first", b"")
    print("attached", flush=True)
    input()
    task = store.put_many_async([(key, b"v") for key in KEYS])
    print("started", flush=True)
    print(json.dumps([type(result).__name__ for result in task.wait()]), flush=True)


def scenario(job):
    ranks = job.launch(8, lambda rank: {"log": "off", "snapshot_dir": job.root + "/saved"})
    process = subprocess.Popen(
        [sys.executable, "-B", __file__, "--guest", job.dir],
        text=True,
        env={**os.environ, "HOLDFAST_NODE": "n6"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        assert process.stdout.readline() == "attached\n"
        assert ranks[7]("close", 0.2) == "Timeout"
        time.sleep(2)
        if "--control" in sys.argv:
            ranks[7].kill()
        for rank in ranks[:6]:
            rank.pause()  # For 0.1 s, so that the kill finds the puts under way.
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "started\n"
        time.sleep(0.1)
        process.send_signal(signal.SIGSTOP)
        ranks[6].kill()
        for rank in ranks[:6]:
            rank.resume()
        time.sleep(2)
        for rank in ranks[:6]:
            rank.start("close")
        assert [rank.answer() for rank in ranks[:6]] == [None] * 6
        time.sleep(4)
        process.send_signal(signal.SIGCONT)
        told = json.loads(process.stdout.readline())
    finally:
        process.kill()
        process.wait()
    saved = holdfast.open_snapshot(job.root + "/saved")
    seen = collections.Counter(
        (result, "saved" if key in saved else "not saved") for key, result in zip(KEYS, told)
    )
    saved.close()
    print(dict(seen))
    return (
        f"{seen['Closed', 'saved']} puts ended Closed and are in the last snapshot"
        if seen["Closed", "saved"]
        else None
    )


guest() if "--guest" in sys.argv else run(scenario)
