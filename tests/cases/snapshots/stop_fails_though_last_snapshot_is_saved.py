"""`serve --stop` exits with 1 after a good last snapshot, if it cannot then see that snapshot itself."""

# The servers' script moves the series to lasting storage once they have exited with 0. With --container (needs root)
# nothing is moved, but the servers know the series by a bind mount of their own. The control does neither.

import os
import sys

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    serve = f"{HOLDFAST} run --quiet --nodes 4 -- {HOLDFAST} serve"
    final = place.root + "/final"
    if CONTROL:
        command, final = ["sh", "-c", serve], place.saved
    elif "--container" in sys.argv:
        os.mkdir(final), os.mkdir(place.saved)
        script = f"mount --bind {final} {place.saved} && {serve}"
        command = ["unshare", "--mount", "sh", "-c", script]
    else:
        command = ["sh", "-c", f"{serve} && mv {place.saved} {final}"]
    servers = place.start(command, **place.saving())
    until(lambda: place.tool("put", "key", "new")[0] == 0, "the start")
    code, said = place.tool("serve", "--stop")
    assert servers.wait(60) == 0, servers.output()
    place.saved = final
    assert place.next_run_reads("key") == [b"new"]
    return code != 0 and f"the last snapshot is whole, but --stop exited with {code}: {said}"


main(scenario)
