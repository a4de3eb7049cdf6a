"""`status` exits with 0 though it could not write its report, so the manual's recipe publishes an empty file."""

# `get` and `scan` say "cannot write the output" and exit with 1. The control writes to /dev/null.

import subprocess

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"])
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    with open("/dev/null" if CONTROL else "/dev/full", "w") as out:
        codes = [
            subprocess.run([HOLDFAST, "status", *form], env=place.env(), stdout=out).returncode
            for form in ([], ["--json"], ["--prometheus"])
        ]
    print(codes)
    return not CONTROL and 0 in codes and "status wrote nothing, and exited with 0"


main(scenario)
