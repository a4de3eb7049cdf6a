"""With a rendezvous, a store that is opened a second time is ended, with all its data, by a
short pause.
"""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time

CONTROL = "--control" in sys.argv  # The first phase is left out.
BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
PROGRAM = """
import holdfast, os, sys, time
if sys.argv[1] == "two":
    with holdfast.open() as store: store.put("phase 1", b"done")
    time.sleep(1)
store = holdfast.open(); store.put("key", b"value"); print("open", flush=True)
for _ in sys.stdin:
    try: print(store.get("key").value.decode(), flush=True)
    except holdfast.Error as error: print(type(error).__name__, flush=True)
os._exit(0)
"""
with socket.socket() as s:
    s.bind(("127.0.0.1", 0))
    port = s.getsockname()[1]
env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
with tempfile.TemporaryDirectory() as root:
    ranks = [
        subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM, "one" if CONTROL else "two"],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=env
            | dict(
                PYTHONPATH=BUILD + "/python",
                HOLDFAST_RANK=str(r),
                HOLDFAST_SIZE="5",
                HOLDFAST_NODE=f"n{r}",
                HOLDFAST_DIR=f"{root}/n{r}",
                HOLDFAST_RENDEZVOUS=f"127.0.0.1:{port}",
                HOLDFAST_SECRET="7f3a9c1e5b2d4f60",
                HOLDFAST_TIMEOUT="20",
            ),
        )
        for r in range(5)
    ]

    def get(rank):
        print(file=rank.stdin, flush=True)
        return rank.stdout.readline().strip()

    try:
        if any(rank.stdout.readline() != "open\n" for rank in ranks):
            sys.exit(2)
        time.sleep(1)
        for pause in range(1, 7):
            ranks[2].send_signal(signal.SIGSTOP)
            time.sleep(2)
            ranks[2].send_signal(signal.SIGCONT)
            time.sleep(2)
            got = [get(rank) for rank in ranks]
            print(f"after pause {pause}:", got)
            if "Closed" in got:
                print("FAULT: the job has ended, and nobody called close")
                sys.exit(1)
        print("no fault")
    finally:
        for rank in ranks:
            rank.kill()
            rank.wait()
