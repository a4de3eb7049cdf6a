"""`get_file` to /dev/fd/N says that it has replaced the file, and that path still has the old bytes.

Here the open file has a name, which is what got replaced. With --control the path is that name.
"""

from job import CONTROL, run

CODE = """
import pathlib
file = open(name, "wb")
path = pathlib.Path(name if control else f"/dev/fd/{file.fileno()}")
saved = store.checkpoints("model")
saved.put_fields(1, 0, {"file": b"state"})
saved.get_file(1, 0, path) and path.read_bytes()
"""


def scenario(job):
    got = job.ranks(1)[0](CODE, name=job.root + "/restart", control=CONTROL)
    return got not in (b"state", "InvalidArgument") and f"the path has {got}"


run(scenario)
