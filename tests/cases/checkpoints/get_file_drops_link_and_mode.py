"""`get_file` replaces a link to a file that does not exist yet, as on a new node, and a file that it
replaces loses the permissions that the umask lacks. With --control the file exists, and is private.
"""

import os
from pathlib import Path

from job import CONTROL, run


def scenario(job):
    os.umask(0o077)
    (rank,) = job.ranks(1)
    shared, link, target = (Path(job.root, name) for name in ("shared", "link", "target"))
    shared.write_bytes(b"state")
    shared.chmod(mode := 0o600 if CONTROL else 0o664)
    link.symlink_to("target")
    if CONTROL:
        target.touch()
    rank.must(f"saved = store.checkpoints('model'); saved.put_file(1, 0, '{shared}')")
    for path in shared, link:
        assert rank(f"saved.get_file(1, 0, '{path}')") is True
    got = oct(shared.stat().st_mode & 0o777), target.exists() and target.read_bytes()
    return got != (oct(mode), b"state") and f"the mode and the link's target are {got}"


run(scenario)
