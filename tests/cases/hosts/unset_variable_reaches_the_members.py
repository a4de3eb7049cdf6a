"""Each host's start-up file sets variables, which the script unsets. Members have them all the same, or another host's domain.

They must keep what MPI gives them. In the control the start-up file sets only the domain.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import STAND_IN, Site

STRAYS = "" if CONTROL else "MODULE=old-$(hostname) HOLDFAST_RETRY_FOR=7"
SHOW = "$(hostname) has [$MODULE$HOLDFAST_RETRY_FOR] in $HOLDFAST_DOMAIN as $PMI_RANK."


def scenario(site):
    site.boot("ssh", 3)
    site.write("login", f'#!/bin/sh\nexport HOLDFAST_DOMAIN=rack-$(hostname) {STRAYS}; eval "$*"\n')
    site.write(
        "bin/ssh",
        f"""#!/bin/bash
        while [ $1 = -o ]; do shift 2; done
        exec {STAND_IN} ssh $1 {site.root}/login "$(printf %q "${{*:2}}")"
        """,
    )
    site.write("member", f'#!/bin/sh\necho "{SHOW}"\n')
    code, output = site.play_script("holdfast launch $VIA --job lab --members 1 ./member")
    assert code == 0 and output.count(" has [") == 3
    wrong = [
        host for host in range(3) if f"n{host} has [] in rack-n{host} as {host}." not in output
    ]
    return wrong and f"the processes on the hosts {wrong} have the wrong variables"


Site.play(scenario)
