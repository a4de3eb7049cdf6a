"""Once a healthy job's snapshot has been moved to an archive, a second job takes its series, and the first loses its writes.

Promise: docs/snapshots.md: "While one store saves there, another that would save there fails in
`open`", unless the first is silent for 5 s.
Control: the snapshot is copied instead.
"""

import shutil

from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast; holdfast.open().close()"


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("snapshot")[0] == 0, "a save")
    archive = shutil.copytree if CONTROL else shutil.move
    archive(place.saved + "/snapshot-000001", place.root + "/archived")
    assert place.tool("put", "result", "acknowledged")[0] == 0
    second = place.ranks(3, place.python(SECOND), **place.saving(dir=place.root + "/second"))
    is_let_in = not any([rank.wait(60) for rank in second])
    code, said = place.tool("serve", "--stop")
    return is_let_in and f"the second job opened; stopping the first gave {code}: {said}"


main(scenario)
