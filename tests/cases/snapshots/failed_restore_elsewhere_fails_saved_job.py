"""`run` fails a job that is saved, if its program fell back on an older snapshot in another `dir`.

One bit of the newest snapshot is wrong. In the control both tries use HOLDFAST_DIR.
"""

from pathlib import Path

from saving import CONTROL, main

FILL = """
import holdfast
with holdfast.open() as store: store.put("state", bytes(1000))
"""
MODEL = """
import holdfast
try: store = holdfast.open()
except holdfast.Error: store = holdfast.open(restore={!r}, dir={!r})
store.put("result", b"done")
store.close()
"""


def scenario(place):
    for _ in range(2):
        assert place.run(3, FILL, **place.saving()).wait(60) == 0
    files = Path(place.saved).glob("snapshot-000002/range-*")
    file = max(files, key=lambda path: path.stat().st_size)
    contents = bytearray(file.read_bytes())
    contents[-100] ^= 1
    file.write_bytes(contents)
    second = place.dir if CONTROL else place.dir + "-second"
    job = place.run(3, MODEL.format(place.saved + "/snapshot-000001", second), **place.saving())
    code = job.wait(60)
    assert place.tool("get", "--snapshot", place.saved, "result") == (0, "done"), job.output()
    return code != 0 and f"exit code {code}: {job.output().splitlines()[-1]}"


main(scenario)
