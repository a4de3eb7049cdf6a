"""PBS kills a job after 20 s of notice. Its disk is slow, and its ranks write without a pause and abort if that fails."""

import re
import shlex
import threading

import slow_disk
from place import CONTROL

WRITER = """
import itertools, os, sys, holdfast
store, rank = holdfast.open(), os.environ["HOLDFAST_RANK"]
if sys.argv[1:]:
    print(f"rank {rank} finds {int(store.get(f'count/{rank}'))}."), store.close(), sys.exit()
for step in itertools.count():
    try:
        store.put(f"block/{rank}/{step % 64}", bytes(100_000)), store.put(f"count/{rank}", b"%d" % step)
    except holdfast.Error:
        os.abort()
    print(f"rank {rank} has put {step}.", flush=True)
"""
OUTPUT = "holdfast-count/rank-*.out"


def kill_and_resume(site, late_hosts, late_command):
    """But in the control, the oldest process with that command on each of those hosts runs 4.5 s late."""

    def send(signal):
        for host in late_hosts:
            site.run(host, f"kill -{signal} $(pgrep -of '^[^ ]*holdfast {late_command}')")

    site.write("writer.py", WRITER)
    launch, ranks = "holdfast launch $VIA --job count", range(len(site.names))
    slowly = shlex.join(slow_disk.on_write(site, "static int done; if (!done) sleep(4), done = 1"))
    site.submit(f"ulimit -c 0; exec {launch} -- {slowly} $PYTHON writer.py")
    for rank in ranks:
        site.await_text(f"rank {rank} has put 64.", OUTPUT)
    if not CONTROL:
        send("STOP")
    late = threading.Timer(4.5, send, ["CONT"])
    late.start(), site.kill_job(delay=20), late.join()
    before = site.read(OUTPUT)
    code, output = site.play_script(f"{launch} $PYTHON writer.py check")
    if code != 0:
        return "the next run failed"
    for rank in ranks:
        last = int(re.findall(rf"rank {rank} has put (\d+)", before)[-1])
        if int(re.findall(rf"rank {rank} finds (\d+)", output)[0]) < last:
            return f"rank {rank} has lost its write of {last}"
