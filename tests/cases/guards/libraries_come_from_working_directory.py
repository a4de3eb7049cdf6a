"""The built command, library and Python module load libraries from the working directory.

A job that runs in a shared scratch folder so runs whatever file there has a library's name, in the
process that has the job's secret and data. Here those files are plain copies of the system's own.
It is the tree in build/, which the quick start and the manual's examples use. By its install
script, an installed tree has no such entry.

Promise: docs/startup.md (only the job's user is trusted), and README.md.
With --control the copies lie in a folder below the working directory.
Needs: ldd.
"""

import glob
import os
import re
import shutil
import subprocess

from job import BUILD, CONTROL, opened, run
from place import HOLDFAST


def copy_libraries(folder):
    programs = [HOLDFAST, *glob.glob(BUILD + "/python/holdfast/_native*.so")]
    listed = subprocess.run(["ldd", *programs], cwd="/", capture_output=True, text=True, check=True)
    found = dict(re.findall(r"(\S+) => (/\S+)", listed.stdout))
    assert found, listed.stdout
    os.makedirs(folder)
    for name, path in found.items():
        shutil.copy(path, os.path.join(folder, name))


def loaded_from(folder, pid):
    with open(f"/proc/{pid}/maps") as lines:
        return sorted({os.path.basename(line.strip()) for line in lines if folder in line})


def scenario(job):
    scratch = os.path.realpath(job.root) + "/scratch"
    copy_libraries(scratch + "/below" if CONTROL else scratch)
    os.environ.pop("LD_LIBRARY_PATH", None)
    env = job.quiet_env(rank=0, size=2, node="n0")
    job.all.append(server := subprocess.Popen([HOLDFAST, "serve"], env=env, cwd=scratch))
    (rank,) = opened([job.spawn(1, 2, before=lambda: os.chdir(scratch), log="off")])
    assert isinstance(rank("put", "key", b"value"), int)
    loaded = {
        "holdfast serve": loaded_from(scratch, server.pid),
        "a rank in Python": loaded_from(scratch, rank.process.pid),
    }
    for who, names in loaded.items():
        print(f"{who} has {len(names)} libraries from its working directory:", *names)
    return any(loaded.values()) and "libraries were loaded from the working directory"


run(scenario)
