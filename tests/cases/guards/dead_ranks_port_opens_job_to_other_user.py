"""Another local user who listens on a dead rank's old port is admitted to the job as a guest.

A guest keeps the list of ranks that it read when it attached. When its gateway goes, it dials one of
those at random, which may have died since. The listener there passes the three messages of the
handshake on to a live rank, unchanged, and then keeps that connection for itself. It never has the
secret, and needs no privilege and no place on the path between two ranks. To show that it is
admitted, it gets one key.

Promise: docs/startup.md (every connection proves the secret) and docs/startup.md (guests must be
the job's user's).
With --control the listener has a port that the job never had. In both it first greets a rank by
itself, which must fail.
Needs: root and libxxhash, for a frame's checksum. All runs in a network namespace of the script's
own, so the only ports that it can reach are those of its own job.
"""

# Needs: root.

import time

from job import CONTROL, run
from network import Host

OTHER_USER = 54321
NODES = 5
GUESTS = 40
VALUE = b"only for the job's user"

LISTENER = """
import ctypes, socket, struct
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
os.setgroups([]); os.setgid(user); os.setuid(user)
assert not os.access(os.environ["HOLDFAST_DIR"] + "/holdfast.job", os.R_OK)
listener = socket.create_server(("127.0.0.1", port))
callers, answers = [], []

def get_through(rank, key):
    # A GuestCall, numbered 1, with a get of the key. All its other fields are zero.
    body = bytes([2, 1, 0, len(key)]) + key + bytes(12)
    rank.sendall(struct.pack("<II", len(body), xxh3(body, len(body)) & 0xFFFFFFFF) + body)
    answers.append(rank.recv(4096))

def pass_on(caller):
    with caller, socket.create_connection(("127.0.0.1", live), timeout=2) as rank:
        caller.settimeout(2)
        rank.sendall(caller.recv(4096))
        caller.sendall(rank.recv(4096))
        rank.sendall(caller.recv(32, socket.MSG_WAITALL))
        get_through(rank, b"private")

def alone():
    with socket.create_connection(("127.0.0.1", live), timeout=2) as rank:
        rank.sendall(b"holdfst2".ljust(76 + 32, b"\\1"))
        get_through(rank, b"private")

def attempt(step, *arguments):
    try: step(*arguments)
    except OSError: pass

def serve():
    while True:
        callers.append(listener.accept()[0])
        threading.Thread(target=attempt, args=(pass_on, callers[-1]), daemon=True).start()

attempt(alone)
threading.Thread(target=serve, daemon=True).start()
None
"""


def scenario(job):
    Host().enter()
    ranks = job.launch(NODES, each=lambda r: {"ports": f"{9000 + r}-{9000 + r}", "log": "off"})
    assert ranks[0]("put", "private", VALUE) > 0
    guests = job.process(node=f"n{NODES - 2}")
    guests.must(f"stores = [holdfast.attach(retry_for=30) for _ in range({GUESTS})]")
    ranks.pop().kill()
    job.until_safe(NODES - 1)

    other = job.process()
    port = 9100 if CONTROL else 9000 + NODES - 1
    assert other(LISTENER, user=OTHER_USER, port=port, live=9000) is None
    values_got = "sum(value in answer for answer in answers)"
    assert other(values_got, value=VALUE) == 0

    ranks.pop().kill()  # The guests' gateway.
    assert guests("{store.get('private').value for store in stores}") == {VALUE}
    time.sleep(1)
    got = other(values_got)
    print(f"the listener was dialed {other('len(callers)')} times, and got the value {got} times")
    return got and "a process of another user, without the secret, got a stored value"


run(scenario)
