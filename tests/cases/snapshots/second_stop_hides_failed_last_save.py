"""`holdfast serve --stop` exits with 0, in silence, for a job that has closed without its last snapshot.

The first `--stop` fails as it should. A script that repeats it (`until holdfast serve --stop; do ...`),
or an operator who mends the disk and tries again, is then told that all is well. So is one whose job
was closed by SIGTERM before `--stop` ran. The next job starts from the older snapshot.

Promise: docs/command.md, "`serve --stop` ... closes the job, and fails if its last snapshot does".
Control: the file system stays, so the last snapshot is saved.
Needs: nothing.
"""

import os

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(5, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "old")[0] == 0, "the start")
    assert place.tool("snapshot")[0] == 0
    assert place.tool("put", "key", "new")[0] == 0
    if not CONTROL:  # The file system goes away for a while.
        os.rename(place.saved, place.saved + ".away")
        place.touch("saved")
    first = place.tool("serve", "--stop")
    codes = [server.wait(60) for server in servers]
    if not CONTROL:
        os.remove(place.saved)
        os.rename(place.saved + ".away", place.saved)
    second = place.tool("serve", "--stop")
    read = place.next_run_reads("key")
    print("first:", first, "second:", second, "servers:", codes, "the next job reads", read)
    return second[0] == 0 and read != [b"new"] and "--stop succeeded, and the next job has old data"


main(scenario)
