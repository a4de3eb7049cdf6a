"""A guest that `run` started is given the store of a job that took its paused job's directory.

During the pause it must be refused, and afterwards it must reach its own job. In the control the
directory stays.
"""

# Needs: root.

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import rivals
from place import BUILD, CONTROL, HOLDFAST, until
from two_hosts import run

RANK = """
import json, os, sys
with open(sys.argv[1] + ".draft", "w") as file: json.dump([os.getpid(), dict(os.environ)], file)
os.rename(sys.argv[1] + ".draft", sys.argv[1])
os.execv(sys.argv[2], [sys.argv[2], "serve"])
"""
GUEST = "import holdfast; print(holdfast.attach(timeout={}).get('key').value.decode())"


def scenario(hosts):
    hosts.dir += "/job"
    note = Path(hosts.root, "rank")
    program = [sys.executable, "-c", RANK, note, HOLDFAST]
    hosts.start(0, [HOLDFAST, "run", "--nodes", "1", "--dir", hosts.dir, "--", *program])
    until(lambda: hosts.tool(0, "put", "key", "first")[0] == 0, "a put")
    rank, environment = json.loads(note.read_text())

    def start(*command):  # As a child of that rank would be.
        env = {**environment, "PYTHONPATH": BUILD + "/python"}
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([*hosts.enter(0), *command], env=env, **output)

    def answer(process):
        return process.communicate(timeout=90)[0].strip().splitlines()[-1]

    try:
        if not CONTROL:
            os.kill(rank, signal.SIGSTOP)
            rivals.replace(hosts, [], remove=shutil.rmtree)
            guest = [sys.executable, "-Bc", GUEST.format(2)]
            for command in (guest, [HOLDFAST, "du"], [HOLDFAST, "serve", "--stop"]):
                if "HOLDFAST_LAUNCH_TURN" not in (said := answer(start(*command))):
                    return f"during the pause, its guest gets: {said}"
        patient = start(sys.executable, "-Bc", GUEST.format(60))
        os.kill(rank, signal.SIGCONT)
        said = [answer(patient), answer(start(HOLDFAST, "get", "key"))]
        return said != ["first"] * 2 and f"after the pause, its guests get {said}"
    finally:
        os.kill(rank, signal.SIGKILL)


run(scenario)
