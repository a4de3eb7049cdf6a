"""A program falls back on the older of two snapshots, as one bit of the newest is wrong."""

from pathlib import Path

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


def run_with_fallback(place, second_dir=None, names_older=False):
    """Gives the fault if `run` fails, though the job is saved."""
    for _ in range(2):
        assert place.run(3, FILL, **place.saving()).wait(60) == 0
    files = Path(place.saved).glob("snapshot-000002/range-*")
    file = max(files, key=lambda path: path.stat().st_size)
    contents = bytearray(file.read_bytes())
    contents[-100] ^= 1
    file.write_bytes(contents)
    older = place.saved + "/snapshot-000001"
    settings = place.saving(restore=older if names_older else place.saved)
    job = place.run(3, MODEL.format(older, second_dir), **settings)
    code = job.wait(60)
    assert place.tool("get", "--snapshot", place.saved, "result") == (0, "done"), job.output()
    return code != 0 and f"exit code {code}: {job.output().splitlines()[-1]}"
