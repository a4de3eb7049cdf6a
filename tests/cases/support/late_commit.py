"""Writers that are paused just before they commit a large array on an absent key, and consumers
that wait for it. A preloaded library pauses each writer as it is about to send its array's head.
"""

import os
import time

import compiled
from place import until

# Defines a function in a rank, which gives the key of a chunk of an array's newest upload.
CHUNKS = """
def chunk_of(key, index):
    item = store.get(key + "\\0holdfast1/uploads")
    numbers, number, shift = [], 0, 0
    for byte in item.value if item else b"":
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers, number, shift = [*numbers, number], 0, 0
    upload = numbers[-((len(numbers) - 1) // numbers[0])] if item else 0
    return f"{key}\\0holdfast1/chunk/{upload:x}/{index}"
"""
STOPPER = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int stops_at_head;
static void look_at(const void* bytes, size_t size) {
  if (!stops_at_head || !memmem(bytes, size, "holdfast array 1", 16)) return;
  stops_at_head = 0;
  raise(SIGSTOP);
}
ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  look_at(bytes, size);
  return syscall(SYS_sendto, socket, bytes, size, flags, NULL, 0);
}
ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  for (size_t i = 0; i < message->msg_iovlen; ++i)
    look_at(message->msg_iov[i].iov_base, message->msg_iov[i].iov_len);
  return syscall(SYS_sendmsg, socket, message, flags);
}
"""
ARM = "import ctypes; ctypes.c_int.in_dll(ctypes.CDLL(None), 'stops_at_head').value = 1"
CONSUME = """
item = store.wait(key, timeout=20)
{kill}
array = store.get_array(key)
item.version, None if array is None else array.shape
"""


def pause_before_commit(writer, key):
    writer.must(ARM)
    writer.start(f"store.put_array({key!r}, numpy.ones(1_100_000))")
    pid = writer.process.pid
    until(lambda: os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOHANG), "the writer's commit")


def absent_after_wait(job, pause_seconds, meanwhile="None", kills=False):
    """The consumers run `meanwhile` at the end of the pause. With `kills`, each kills its writer
    once the wait has ended, and that rank is started again.
    """
    os.environ["LD_PRELOAD"] = compiled.library(job.root + "/stopper.so", STOPPER)
    ranks = job.ranks(7)
    consumers, writers = ranks[:2], ranks[5:]
    keys = (k for n in range(999) if job.holders(k := f"field/{n}")[0] < 5)
    for writer, consumer, key in zip(writers, consumers, keys):
        pause_before_commit(writer, key)
        assert consumer(f"import os, signal; key = {key!r}; key in store") is False
    time.sleep(pause_seconds)
    faults = 0
    for writer, consumer in zip(writers, consumers):
        consumer(meanwhile)
        kill = f"os.kill({writer.process.pid}, signal.SIGKILL)" if kills else ""
        consumer.start(CONSUME.format(kill=kill))
        time.sleep(0.1)
        writer.resume()
        if kills:
            writer.process.wait(30)
            job.ranks(7, [ranks.index(writer)])
        version, shape = consumer.answer()
        put = "no answer" if kills else writer.answer()
        print(f"wait saw {version}, get_array then gave {shape}, put_array gave {put}")
        faults += shape is None
    return faults and f"{faults} of 2 arrays were absent after a wait had seen them"
