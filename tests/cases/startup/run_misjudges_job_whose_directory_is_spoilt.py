"""`run` exits with 0 though its store ended unsaved, or fails though its ranks told it of the save.

Ranks behind each kind of wrapper end their store, and the directory is then spoilt in each way
before `run` sees them exit. In the control it is left alone.
"""

# Needs: root.

import itertools
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from place import BUILD, CONTROL, HOLDFAST, Place, environment, until

OPEN = f"import os, sys; sys.path.insert(0, {BUILD + '/python'!r}); import holdfast; "
QUITS = OPEN + "holdfast.open().put('key', b'first'); os._exit(0)"
CLOSES = OPEN + "holdfast.open().close()"
HIDES = 'unset ${!HOLDFAST_LAUNCH_@}; exec "$@"'
WRAPPERS = {
    "no wrapper": [],
    "hidden variables": ["bash", "-c", HIDES, "-"],
    "hidden ancestors": ["unshare", "--pid", "--fork", "--mount-proc"],
    "another machine": ["unshare", "--net", "bash", "-c", "ip link set lo up; " + HIDES, "-"],
}
RANK = '"$@"; touch ended; while [ ! -e go ]; do sleep 0.02; done'


def other_job(directory, *launcher):
    settings = environment(dir=directory, rank=0, size=1, address="127.0.0.1", log="off")
    subprocess.run([*launcher, sys.executable, "-Bc", CLOSES], env=settings, check=True)


STEPS = {
    "record goes": lambda directory: os.remove(directory + "/holdfast.job"),
    "all goes": shutil.rmtree,
    "marks go": lambda directory: shutil.rmtree(directory + "/holdfast.marks", ignore_errors=True),
    "other ranks": other_job,
    "other run": lambda directory: other_job(directory, HOLDFAST, "run", "--nodes=1", "--"),
}
SPOILS = [
    ["record goes"],
    ["all goes"],
    ["all goes", "other ranks", "marks go"],
    ["all goes", "other run", "all goes"],
    ["record goes", "other ranks"],
    ["record goes", "other run"],
]


def try_one(place, number, wrapper, spoils, program):
    folder = Path(place.root, str(number))
    folder.mkdir()
    directory = str(folder / "job")
    rank = ["sh", "-c", RANK, "-", *WRAPPERS[wrapper], sys.executable, "-Bc", program]
    launcher = subprocess.Popen(
        [HOLDFAST, "run", "--quiet", "--nodes=1", "--", *rank],
        env=environment(dir=directory, snapshot_dir=folder / "saved", log="off"),
        cwd=folder,
        stderr=subprocess.PIPE,
        text=True,
    )
    place.all.append(launcher)
    until((folder / "ended").exists, "the store's end")
    assert os.path.exists(directory + "/holdfast.job"), "no store was opened"
    for step in [] if CONTROL else spoils:
        STEPS[step](directory)
    shutil.rmtree(folder / "saved")  # As if it had been archived.
    (folder / "go").touch()
    said = launcher.communicate(timeout=60)[1]
    if program == QUITS and launcher.returncode == 0:
        return f"exit code 0 with no snapshot, behind {wrapper}, after {spoils}"
    could_tell = wrapper != "another machine" or "all goes" not in spoils
    if program == CLOSES and could_tell and launcher.returncode != 0:
        return f"a saved job fails, behind {wrapper}, after {spoils}: {said}"
    return None


def scenario(place):
    tries = enumerate(itertools.product(WRAPPERS, SPOILS, (QUITS, CLOSES)))
    with ThreadPoolExecutor(12) as pool:
        faults = pool.map(lambda each: try_one(place, each[0], *each[1]), tries)
        return "\n".join(filter(None, faults))


Place.play(scenario)
