"""Judges a job whose restarts hold every range, and which has lost only its council.

It is not resumed from its snapshot, as a plain `recover` saves more than that has.
"""

import subprocess


def is_mended_by_recover(status, blocks, directory, command="holdfast"):
    """Whether the text of `status` shows such a job, and `recover` gives all its blocks back."""
    import holdfast

    if " 0 lost;" not in status or "no majority" not in status:
        return False
    down = ",".join(status.split("\nsilent")[1].splitlines()[0].split())
    if subprocess.run([command, "recover", "--dir", directory, "--dead", down]).returncode != 0:
        return False
    with holdfast.attach(dir=directory, retry_for=20) as store:
        return all(store.get(f"block/{index}") is not None for index in range(blocks))
