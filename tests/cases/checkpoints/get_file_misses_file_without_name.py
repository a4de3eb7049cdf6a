"""`get_file` says that it has replaced a file, and leaves it as it was, if the file has no name.

A model that takes only a path is given a temporary file, or one in memory, as /dev/fd/N or
/proc/self/fd/N. `put_file` saves it. `get_file` returns True, but the path still gives the old bytes,
so the model restarts from them. The saved bytes go to a stray file such as "#1234 (deleted)".

Promise: checkpoints.h, and checkpoints.h ("Replaces the file at `path`"). Refusing the path would
be right too.
With --control the file has a name.
Needs: NumPy, /proc.
"""

from job import CONTROL, run

CODE = """
import pathlib, tempfile
make = tempfile.NamedTemporaryFile if has_name else tempfile.TemporaryFile
file = make(dir=folder)
path = pathlib.Path(file.name if has_name else f"/dev/fd/{file.fileno()}")
saved = store.checkpoints("model")
saved.resume_alone()
path.write_bytes(b"state of step 7")
saved.put_file(7, 0, path)
assert saved.get_field(7, 0, "file") == b"state of step 7"
path.write_bytes(b"initial state")
try:
    answer = saved.get_file(7, 0, path)
except holdfast.Error as error:
    answer = str(error)
answer, path.read_bytes(), sorted(set(os.listdir(folder)) - {"job"})
"""


def scenario(job):
    rank = job.ranks(3)[0]
    answer, contents, names = rank(CODE, has_name=CONTROL, folder=job.root)
    print("get_file gave", answer, "and the path has", contents, "beside", names)
    return answer is True and contents != b"state of step 7" and "OK, but the file was not replaced"


run(scenario)
