"""An MPICH member of two hosts loses the one with its mpiexec, and its other processes stay, or it ends with another sum."""

# Needs: root.

import re
import time
from pathlib import Path

import compiled
from place import until
from site_without_slurm import Site

# In MPICH 4.0's MPI_Finalize, one process may wait in this call for another that has gone on to a
# barrier of the launcher's. That needs no store; see journal/launch-without-slurm.md.
NO_LAST_FLUSH = """
type(c_ptr) function ucp_disconnect_nb() bind(c)
  use iso_c_binding
  ucp_disconnect_nb = c_null_ptr
end function
"""


def scenario(site):
    source = Path("examples/slurm/member.f90").read_text() + NO_LAST_FLUSH
    member = compiled.build(
        site.root, "member.f90", source, "-Ibindings/fortran", compiler="mpif90.mpich"
    )
    site.boot("ssh", 5)
    # Both members compute the same, and only the second loses a host.
    site.submit(
        "HOLDFAST_RETRY_FOR=120 holdfast launch $VIA --job mpi --spares 1 --lost-after 5 --members 2 "
        f"sh -c 'HOLDFAST_MEMBER=$(printf %0$((HOLDFAST_MEMBER + 1))d 0) exec {member} 10 1'"
    )
    site.await_text("member 00 starts after cycle 0")
    time.sleep(3)
    site.power_off("n2")
    until(lambda: site.read(site.log).count("member 00 starts after") == 2, "the restart")
    time.sleep(2)
    site.run("n3", "pgrep -cx program >left")
    code = site.finish(90)
    sums = re.findall(r"ends with (\w+)", site.read(site.log))
    return (
        (site.read("left") != "1\n" and "an old process has stayed")
        or (code != 0 and "the job failed")
        or ((len(sums) != 2 or sums[0] != sums[1]) and "the sums differ")
    )


Site.play(scenario)
