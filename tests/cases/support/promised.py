"""Plays a scenario of tests/promises that is known to break one check."""

import os
import re
import shutil
import subprocess
import sys


def play(scenario, seed, check, entails=()):
    """A breach of any other check is a new bug, so it must not pass for the known one.

    `entails` names the checks that cannot pass once that one has failed.
    """
    command = ["tests/promises/run.py", scenario, "--seed", str(seed), "--jobs", "1"]
    done = subprocess.run(
        [sys.executable, "-B", *command, "--build", os.environ["HOLDFAST_BUILD"]],
        stdout=subprocess.PIPE,
        text=True,
    )
    print(done.stdout)
    records = dict(re.findall(r"^  (\w+): \d+ in (.+)$", done.stdout, re.MULTILINE))
    if done.returncode != 0 and set(records) - set(entails) != {check}:
        sys.exit(2)
    for folder in set(records.values()):
        shutil.rmtree(os.path.dirname(folder))
    sys.exit(done.returncode)
