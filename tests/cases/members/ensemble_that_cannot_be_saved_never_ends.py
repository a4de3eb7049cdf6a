"""A member is given up, and each try to save the store fails. The job keeps its nodes for ever, and does not fail.

The files are too large for the script's `ulimit`. The control has no limit, and is saved.
"""

# Needs: root.

import time

from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, sys, holdfast
if os.environ["HOLDFAST_MEMBER"] == "1": sys.exit(7)
with holdfast.attach(retry_for=60) as store:
    for key in range(200): store.put(f"field/{key}", os.urandom(50_000))
"""


def scenario(site):
    site.boot("ssh", 2)
    site.write("member.py", MEMBER)
    site.submit(
        f"ulimit -S -f {'unlimited' if CONTROL else 2048}; "
        "holdfast launch $VIA --job lab --members 2 $PYTHON member.py"
    )
    site.await_text("saving the job")
    end = time.time() + 45
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    print(output := site.read(site.log))
    assert ("could not save itself" in output) != CONTROL
    return site.script.poll() != 7 and f"45 s later the exit code is {site.script.poll()}"


Site.play(scenario)
