"""If two nodes have just gone silent, `serve --stop` exits with 0 after 3 s, and the next job starts from old data."""

# All ranks are servers, so none "still works". The control pauses none.

import signal
import time

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(9, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "old")[0] == 0, "the start")
    assert place.tool("snapshot")[0] == 0
    assert place.tool("put", "key", "new")[0] == 0
    for server in [] if CONTROL else servers[:2]:
        server.send_signal(signal.SIGSTOP)
    began = time.time()
    code, said = place.tool("serve", "--stop")
    print(f"--stop: {code} {said!r} after {time.time() - began:.1f} s", place.listing())
    place.dir = place.root + "/next"
    read = place.next_run_reads("key")
    return code == 0 and read != [b"new"] and f"--stop succeeded, and the next job reads {read}"


main(scenario)
