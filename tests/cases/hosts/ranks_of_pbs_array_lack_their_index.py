"""In a PBS job array, no rank has PBS_ARRAY_INDEX. A program that picks its case by that, with a default, does the same case in each subjob and succeeds.

OpenPBS gives the variable to the script alone (`finish_exec`, and not `start_process`, in src/resmom/start_exec.c).

In the control the script passes the index under another name.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

NAME = "CASE" if CONTROL else "PBS_ARRAY_INDEX"


def scenario(site):
    site.boot("pbs", 3)
    code, output = site.play_script(
        f"{NAME}=7 holdfast launch $VIA --job case-7 sh -c 'echo does case ${{{NAME}:-0}}'"
    )
    assert code == 0 and output.count("does case") == 3
    return "does case 7" not in output and "subjob 7 did case 0, and succeeded"


Site.play(scenario)
