"""Plays a scenario of tests/promises that is known to break a check."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from place import check_answers, give_up

CHECKS_OF_TIME = "prompt:", "recovers:", "scenario:"


def unknown_breaches(breaches, check, like):
    """A scenario that is stuck ends before its audit, which then has tried to read nothing."""
    is_stuck = any("could not be played" in each for each in breaches.get("scenario", ()))
    known = dict.fromkeys(check.split(), like) | ({"audited": ", in 0 tries$"} if is_stuck else {})
    return [
        f"{name}: {breach}"
        for name, found in breaches.items()
        for breach in found
        if name not in known or not re.search(known[name], breach)
    ]


def play(scenario, seed, check, like=""):
    """The known bug breaches the checks that `check` names, in words that match `like`.

    Any other breach is a new bug, so it must not pass for that one.
    """
    command = ["tests/promises/run.py", scenario, "--seed", str(seed), "--jobs", "1"]
    done = subprocess.run(
        [sys.executable, "-B", *command, "--build", os.environ["HOLDFAST_BUILD"]],
        stdout=subprocess.PIPE,
        text=True,
    )
    print(done.stdout)
    if done.returncode == 0:
        sys.exit(0)
    if not (kept := re.search(r"^  \w+: \d+ in (.+)$", done.stdout, re.MULTILINE)):
        give_up("the checker failed")
    folder = Path(kept[1])
    breaches = json.loads((folder / "breaches.json").read_text())
    if new := unknown_breaches(breaches, check, like):
        check_answers([each for each in new if not each.startswith(CHECKS_OF_TIME)][:3])
        give_up(f"this is not the known bug: {new[:3]}")
    shutil.rmtree(folder.parent)
    sys.exit(1)
