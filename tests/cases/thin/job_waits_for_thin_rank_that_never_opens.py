"""Under `run`, a thin rank that exits before `open` holds the job up, or a late kill is missed."""

import sys

from compiled import job
from place import BUILD, verdict

PROGRAM = f"""
import os, sys, time
sys.path.insert(0, "{BUILD}/python")
import holdfast
is_odd_one = os.environ["HOLDFAST_RANK"] == "7"
if is_odd_one and sys.argv[1] == "early":
    while not os.path.exists(os.environ["HOLDFAST_DIR"] + "/holdfast.job"):
        time.sleep(0.05)
    sys.exit(3)
with holdfast.open() as store:
    os.write(1, b"%d " % len(store.barrier("all", 20)))
if is_odd_one:
    os.kill(os.getpid(), 9)
"""

for when, wanted in (("early", (3, ["11"] * 11)), ("late", (137, ["12"] * 11))):
    code, out, said = job(
        3, sys.executable, "-uc", PROGRAM, when, options=["--ranks-per-node=4"], storers=2
    )
    if (code, out.split()[:11]) != wanted:
        verdict(f"{when}: the job ended with {code}, after {out.split()}: {said}")
verdict(None)
