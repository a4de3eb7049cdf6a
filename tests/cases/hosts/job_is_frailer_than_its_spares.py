"""A job with spares starts, though PBS or Flux would end it with a node. Or a member of two hosts cannot start.

The control is under Flux.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site


def scenario(site):
    site.boot("flux" if CONTROL else "pbs", 3)
    launch = "timeout 30 holdfast launch $VIA --job wide --spares 1 --members 1 sh -c 'touch ran-$(hostname)'"
    code, output = site.play_script(launch, tolerates=False)
    if code != 1 or "will end this job if it loses" not in output:
        return "it was not refused"
    code, _ = site.play_script(launch)
    return (code != 0 or len(list(site.folder.glob("ran-*"))) != 2) and "the member did not run"


Site.play(scenario)
