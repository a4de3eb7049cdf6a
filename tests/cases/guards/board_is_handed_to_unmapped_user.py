"""A rank that runs as `nobody` in a user namespace hands its board to any other local user.

The kernel shows every user who is not mapped into a namespace as `nobody` (65534). A rank has that
id too if its container runs it as `nobody`, or maps no id at all. A process of another user, which
cannot read the job's directory, then connects to the board's socket and is sent the board's memory.
That holds keys and small values, and the descriptor is open for writing. The script only reads.

Promise: docs/startup.md (every connection proves the secret; guests and commands must be the job's
user's).
With --control the ranks have id 1000 in their namespaces.
Needs: root and unshare. All runs in a network namespace of the script's own, so the only local
sockets that it can see or reach are those of its own job.
"""

# Needs: root.

from job import CONTROL, opened, run
from network import Host

OTHER_USER = 54321
VALUE = b"only for the job's user"

VISIT = """
import fcntl, socket
os.setgroups([]); os.setgid(user); os.setuid(user)
assert not os.access(os.environ["HOLDFAST_DIR"] + "/holdfast.job", os.R_OK)
with open("/proc/self/net/unix") as lines:
    names = {line.split()[-1] for line in lines if " @holdfast-board" in line}
boards = []
for name in names:
    with socket.socket(socket.AF_UNIX) as link:
        link.settimeout(2)
        try:
            link.connect(name.replace("@", "\\0"))
            files = socket.recv_fds(link, 1, 1)[1]
        except OSError:
            continue
    for file in files:
        is_writable = fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR
        boards.append((value in os.pread(file, os.fstat(file).st_size, 0), is_writable))
len(names), boards
"""


def scenario(job):
    Host().enter()
    inside = 1000 if CONTROL else 65534
    container = ["unshare", f"--map-user={inside}", f"--map-group={inside}"]
    ranks = opened([job.spawn(r, 6, node=f"n{r // 2}", prefix=container) for r in range(6)])
    assert ranks[0]("os.geteuid()") == inside
    assert ranks[0]("put", "private", VALUE) > 0
    assert all(rank("store.get('private').value") == VALUE for rank in ranks)

    sockets, boards = job.process()(VISIT, user=OTHER_USER, value=VALUE)
    with_value = sum(has_value for has_value, _ in boards)
    writable = sum(is_writable for _, is_writable in boards)
    print(
        f"{sockets} sockets gave {len(boards)} boards: {with_value} with the value, {writable} writable"
    )
    return (
        boards and f"another user was handed {len(boards)} boards, {with_value} with a stored value"
    )


run(scenario)
