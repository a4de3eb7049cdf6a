"""Code for a guest, with which it counts the bytes that some work sends and receives."""

COUNTING = """
import contextlib, socket, struct

def bytes_so_far():
    sent = received = 0
    for name in os.listdir("/proc/self/fd"):
        if not os.path.exists(path := f"/proc/self/fd/{name}") or "socket:" not in os.readlink(path):
            continue
        with contextlib.suppress(OSError), socket.socket(fileno=os.dup(int(name))) as link:
            info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
            acknowledged, arrived = struct.unpack_from("QQ", info, 120)
            sent, received = sent + acknowledged, received + arrived
    return sent, received

def traffic_of(work):
    before = bytes_so_far()
    work()
    sent, received = (now - then for now, then in zip(bytes_so_far(), before))
    assert sent > 0 and received > 0, "the guest's calls did not go by TCP"
    return sent, received
"""
