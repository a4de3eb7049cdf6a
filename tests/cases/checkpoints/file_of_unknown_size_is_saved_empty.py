"""A file whose size the system gives as 0, though it has contents, is saved as 0 bytes with OK.

Files in /proc are such, as are those of some FUSE file systems. `get_file` then replaces a good file
with an empty one. Both `put_file` and a path among the fields of `put_fields` do it.

Promise: checkpoints.h, and checkpoints.h ("Each add copies its data"). Refusing the file would be
right too.
With --control the same bytes are in an ordinary file.
Needs: NumPy, /proc.
"""

from pathlib import Path

from job import CONTROL, run

PUTS = {
    "put_file": "saved.put_file(1, 0, path)",
    "put_fields": "saved.put_fields(1, 0, {'file': path})",
}


def scenario(job):
    path = Path("/proc/version")
    contents = path.read_bytes()
    assert contents and path.stat().st_size == 0
    if CONTROL:
        (path := Path(job.root, "copy")).write_bytes(contents)
    writer, reader, _ = job.ranks(3)
    wrong = []
    for name, put in PUTS.items():
        writer.must(f"saved = store.checkpoints({name!r}); saved.resume_alone(); None")
        if (error := writer(put, path=path)) is not None:
            assert not CONTROL and error in ("InvalidArgument", "Error"), error
            print(f"{name}: refused with {error}")
            continue
        back = Path(job.root, name)
        assert reader(f"store.checkpoints({name!r}, keep=0).get_file(1, 0, to)", to=back) is True
        print(f"{name}: OK, and {back.stat().st_size} of {len(contents)} bytes came back")
        if back.read_bytes() != contents:
            wrong.append(name)
    return wrong and f"{' and '.join(wrong)} said OK, and did not save the file's bytes"


run(scenario)
