"""A job is refused as another on its host has the same HOLDFAST_DIR, though on a private mount.

In the control their paths differ too.
"""

# Needs: root.

import os

from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast; holdfast.open().close()"


def scenario(place):
    place.rank(0, 1, [HOLDFAST, "serve"])
    until(lambda: place.tool("put", "key", "value")[0] == 0, "a put")
    directory = place.dir + ("-other" if CONTROL else "")
    os.makedirs(directory, exist_ok=True)
    mount = 'mount -t tmpfs private "$HOLDFAST_DIR" && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", mount, "-", *place.python(SECOND)]
    second = place.rank(0, 1, command, dir=directory)
    return second.wait(60) != 0 and second.output()


main(scenario)
