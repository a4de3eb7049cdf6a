"""With HOLDFAST_CORES, a thread of the library or of `run` stays on the program's cores.

Or the program runs on the spare one, or a core that cannot be used is accepted.
"""

import os
import sys

from place import BUILD, HOLDFAST, Place, give_up

*OTHERS, SPARE = sorted(os.sched_getaffinity(0))
RANK = f"""if 1:
    import glob, os, sys, time
    sys.path.insert(0, {BUILD + "/python"!r})
    import holdfast
    seen = {{}}
    def look():
        for folder in glob.glob("/proc/self/task/*"):
            try:
                name = open(folder + "/comm").read().strip()
                seen[name, *sorted(os.sched_getaffinity(int(os.path.basename(folder))))] = 1
            except OSError:
                pass
    with holdfast.open() as store, holdfast.attach() as guest:
        guest.put("key", b"value")
        for _ in range(50):
            look()
            time.sleep(0.01)
    own = [each for each in seen if each[0].startswith("holdfast")]
    assert len(own) >= 3 and all(each[1:] == ({SPARE},) for each in own), seen
    assert sorted(os.sched_getaffinity(0)) == {OTHERS}, "the program has other cores"
    assert os.sched_getaffinity(os.getppid()) == {{{SPARE}}}, "the launcher has other cores"
"""


def scenario(place):
    saving = {"snapshot_dir": place.root + "/saved", "snapshot_every": 0.1, "log": "off"}
    program = ["--", sys.executable, "-Bc", RANK]
    code, said = place.tool("run", "--nodes=3", *program, cores=SPARE, **saving)
    if code != 0:
        return said
    for command in (["run", "--", HOLDFAST, "serve"], ["serve"]):
        code, said = place.tool(*command, cores=1023, rank=0, size=1)
        if code == 0 or "may use only the cores" not in said:
            return f"`{command[0]}` with a core that is not there: {said}"
    return None


if not OTHERS:
    give_up("it needs two cores")
Place.play(scenario)
