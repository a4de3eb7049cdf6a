"""Another local user gets a job to put files of that user's into its snapshot, and destroys it.

The job saves in a sticky directory that all may write in, as /tmp and many scratch file systems are.
The umask is the usual 022, so others can read its snapshots but cannot change, rename or remove them.
Another user copies the first snapshot into a folder beside it, and lets all write the copies. The
next save takes that folder for the job's previous snapshot, and hard-links its packs instead of
writing the blocks. The other user still owns those files, and so can rewrite or empty them at any
time. Here they are emptied once the job has ended and the first snapshot is gone.

Promise: V11 (blocks are linked from the job's previous snapshot), O1 (a snapshot's files follow the
umask) and X2.
Cause, shown by the owner of the new snapshot's files: `find_earlier_parts`
(snapshot/earlier_parts.cpp) takes the newest manifest in any sibling directory that has the store's
launch ID, which anyone can copy. `BlockPacks::adopt` never asks who owns a pack, or may write it.
With --control the other user's copy is in a folder one level down.
Needs: root, to be two users.
"""

# Needs: root.

import glob
import os
import shutil
import subprocess

import holdfast
from saving import CONTROL, HOLDFAST, main

OWNER, OTHER = 54320, 54321
BLOCKS = 12


def as_user(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def shell(user, script):
    return subprocess.run([*as_user(user), "sh", "-ec", script], capture_output=True).returncode


def scenario(place):
    os.umask(0o022)
    scratch = place.root
    os.chmod(scratch, 0o1777)
    command = shutil.copy(HOLDFAST, scratch) if shell(OWNER, f"{HOLDFAST} --version") else HOLDFAST
    ranks = place.ranks(3, [*as_user(OWNER), command, "serve"])

    def tool(*arguments, given=None):
        words = [*as_user(OWNER), command, *arguments]
        subprocess.run(
            words, env=place.env(timeout=30), input=given, capture_output=True, check=True
        )

    for index in range(BLOCKS):
        tool("put", f"member/{index}", given=bytes([index]) * 200_000)
    tool("snapshot", scratch + "/step-1")
    assert shell(OTHER, f"for f in {scratch}/step-1/*.blocks; do : > $f; done") != 0
    theirs = scratch + ("/below/theirs" if CONTROL else "/theirs")
    copy = f"mkdir -p {theirs}; cp -p {scratch}/step-1/* {theirs}; chmod 666 {theirs}/*"
    assert shell(OTHER, f"{copy}; sleep 0.1; touch {theirs}/manifest") == 0
    tool("snapshot", scratch + "/step-2")
    tool("serve", "--stop")
    assert [rank.wait(60) for rank in ranks] == [0] * 3
    shutil.rmtree(scratch + "/step-1")

    owners = [os.stat(path).st_uid for path in glob.glob(scratch + "/step-2/*")]
    print(owners.count(OTHER), "of the snapshot's", len(owners), "files are the other user's")
    assert shell(OTHER, f"for f in {theirs}/*.blocks; do : > $f; done") == 0
    try:
        saved = holdfast.open_snapshot(scratch + "/step-2")
        assert all(saved[f"member/{index}"] == bytes([index]) * 200_000 for index in range(BLOCKS))
    except holdfast.Error as error:
        return f"another user has destroyed the job's snapshot: {error}"


main(scenario)
