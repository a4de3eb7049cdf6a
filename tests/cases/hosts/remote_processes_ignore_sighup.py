"""Without Slurm, members start with SIGHUP ignored, so a script cannot trap it or end a helper by it.

In the control the script runs the same program itself.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

PROGRAM = """#!/bin/bash
sleep 8 & sleep 0.5; kill -HUP $!; wait $!; echo "the helper ended with $?"
"""


def scenario(site):
    site.boot("ssh", 3)
    site.write("program", PROGRAM)
    launch = "" if CONTROL else "holdfast launch $VIA --job lab --members 3"
    code, output = site.play_script(f"{launch} ./program")
    assert code == 0 and "the helper ended" in output
    return "ended with 0" in output and "the helper outlived its SIGHUP"


Site.play(scenario)
