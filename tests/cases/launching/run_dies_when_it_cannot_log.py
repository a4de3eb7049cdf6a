"""`run` dies, with all ranks, when it cannot write a line."""

import os
import subprocess
import sys
import time

from job import BUILD, run

RANK = """
import os, sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    store.put(f"pid/{store.rank}", b"%d" % os.getpid()); time.sleep(60)
"""


def scenario(job):
    log = subprocess.Popen(
        ["cat"] if "--control" in sys.argv else ["head", "-1"], stdin=subprocess.PIPE
    )
    full = "--full" in sys.argv and "--control" not in sys.argv
    runner = subprocess.Popen(
        [
            BUILD + "/bin/holdfast",
            "run",
            "--quiet",
            "--dir",
            job.dir,
            "--",
            sys.executable,
            "-B",
            "-c",
            RANK,
        ],
        env={**os.environ, "PYTHONPATH": BUILD + "/python"},
        stderr=os.open("/dev/full", os.O_WRONLY) if full else log.stdin,
    )
    try:
        time.sleep(4)
        code, pid = job.tool("get", "pid/3")
        assert code == 0, pid
        os.kill(int(pid), 9)
        time.sleep(3)
        code, text = job.tool("get", "pid/3")
        return code != 0 and f"one rank was killed, `run` ended with {runner.poll()}, and: {text}"
    finally:
        runner.terminate()
        runner.wait()
        log.stdin.close()
        log.wait()


run(scenario)
