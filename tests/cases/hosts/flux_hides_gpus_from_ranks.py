"""Under Flux, every rank has CUDA_VISIBLE_DEVICES=-1, though the batch job has the hosts' GPUs. A program that falls back to the processor does so silently.

Members get the same. Exporting the variable in the script does not help, as `launch` leaves it out.

The control turns that off by `--remote`.
"""

# Needs: root.

import flux_shell
from place import CONTROL
from site_without_slurm import Site

REMOTE = "--remote 'flux run --nodes=1 --ntasks=1 --requires=host:{host} -o gpu-affinity=off'"


def scenario(site):
    site.boot("flux", 3)
    flux_shell.install(site)
    launch = f"holdfast launch $VIA --job lab {REMOTE * CONTROL} sh -c 'echo sees [$CUDA_VISIBLE_DEVICES]'"
    code, output = site.play_script(f"CUDA_VISIBLE_DEVICES=0,1,2,3 {launch}")
    assert code == 0 and output.count("sees [") == 3
    return "sees [-1]" in output and "the ranks can use no GPU"


Site.play(scenario)
