"""A script sets `umask 077` and launches without Slurm. Its snapshots, events and output are readable by every user all the same.

In the control the hosts' daemons have that umask too.
"""

# Needs: root.

import os

from place import CONTROL
from site_without_slurm import COUNT, Site


def scenario(site):
    os.umask(0o077 if CONTROL else 0o022)
    site.boot("ssh", 3)
    saved = site.folder / "saved"
    saved.mkdir(), saved.chmod(0o755)
    code, _ = site.play_script(
        f"umask 077; HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch $VIA --job lab {COUNT} 1"
    )
    files = [path for path in saved.glob("snapshot-*/**/*") if path.is_file()]
    assert code == 0 and files, "the job saved nothing"
    modes = {oct(path.stat().st_mode & 0o777) for path in [*saved.glob("snapshot-*"), *files]}
    return modes - {"0o600", "0o700"} and f"the snapshot's folder and files have the modes {modes}"


Site.play(scenario)
