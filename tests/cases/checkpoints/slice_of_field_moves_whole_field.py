"""Reading one column of a checkpoint's field, 16 KB of 32 MB, moves the whole field over the network.

Promise: ensemble.h; checkpoints.h has get_field as "the same" as holdfast_get_array, of which
ensemble.h says "Only the selected elements travel".
With --control the array is the part itself, and is read with `get`.
Needs: root, for a network namespace whose traffic can be counted; ip; NumPy.
"""

# Needs: root.

from job import CONTROL, run
from network import Host

EDGE = 2000
FIELD, COLUMN = 8 * EDGE * EDGE, 8 * EDGE
PUT = "saved.put(1, 0, depth)" if CONTROL else "saved.put_fields(1, 0, {'depth': depth, 't': 60})"
GET = "saved.get(1, 0, index)" if CONTROL else "saved.get_field(1, 0, 'depth', index)"


def bytes_sent():
    with open("/proc/thread-self/net/dev") as lines:
        return next(int(line.split(":")[1].split()[8]) for line in lines if "lo:" in line)


def scenario(job):
    Host().enter()
    writer, *readers = job.ranks(6, memory="1GiB")
    writer.must(f"depth = numpy.arange({EDGE * EDGE}.0).reshape({EDGE}, {EDGE})")
    writer.must("saved = store.checkpoints('model'); " + PUT)
    job.until_safe(6)
    moved = []
    for column, reader in enumerate(readers):
        reader.must(f"saved = store.checkpoints('model', keep=0); index = numpy.s_[:, {column}]")
        before = bytes_sent()
        got = reader(GET + ".tolist()")
        moved.append(bytes_sent() - before)
        assert got == list(range(column, EDGE * EDGE, EDGE))
    print(f"for a column of {COLUMN} bytes in {FIELD}, the network carried", moved)
    # The median, as the job's own traffic may fall into one read.
    usual = sorted(moved)[len(moved) // 2]
    return usual > FIELD / 20 and f"a slice moved {usual // COLUMN} times its size"


run(scenario)
