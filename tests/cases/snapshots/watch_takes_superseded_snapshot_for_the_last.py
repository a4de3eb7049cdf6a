"""`status --watch` exits with 0 for a job that has closed without its last snapshot, if the job had
begun to close once before.

A killed rank restarts while the others' snapshot is being renamed, which opens the job again. It puts a key and closes, and
that save fails. All this falls between two looks of the watcher.

Promise: docs/command.md (it exits with 3 "if a watched job ends without its last one").
With --control the rank restarts before the others close.
Needs: gcc.
"""

import signal

import compiled
import slow_disk
from saving import CONTROL, HOLDFAST, main, until

RANK = """
import holdfast, os, time
os.chdir(os.environ["ROOT"])
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
store = holdfast.open()
if os.path.exists("killed"):
    open("back", "w")
    wait_for("full")
    store.put("key", b"new")
else:
    open(f"open{store.rank}", "w")
    wait_for("go")
store.close()
"""
FULL_DISK = 'if (!access("full", 0)) return syscall(SYS_fsync, -1)'
SLOW_RENAME = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(from, ".partial-") && !strstr(to, ".partial-")) {
    close(creat("renames", 0600));
    while (access("back", 0)) usleep(10000);
  }
  return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
"""


def scenario(place):
    slow = compiled.library(place.root + "/slow_rename.so", SLOW_RENAME)
    disk = ["env", f"LD_PRELOAD={slow}", *slow_disk.on_sync(place, FULL_DISK)]
    command = [*disk, *place.python(RANK)]
    settings = place.saving(retry_for=60)
    ranks = place.ranks(6, command, **settings)
    until(lambda: all(place.has(f"open{rank}") for rank in range(6)), "the start")
    watcher = place.start([HOLDFAST, "status", "--watch", "--interval", "2"])
    until(watcher.output, "the first look")
    watcher.send_signal(signal.SIGSTOP)  # In place of a long interval.
    ranks[5].kill()
    place.touch("killed")
    if not CONTROL:
        place.touch("go")
        until(lambda: place.has("renames"), "the first save")
    ranks[5] = place.rank(5, 6, command, **settings)
    until(lambda: place.has("back"), "the restart")
    until(lambda: not place.partial(), "the first save's end")
    place.touch("full")
    place.touch("go")
    codes = [rank.wait(120) for rank in ranks]
    assert codes == [1] * 6, (codes, ranks[5].output())
    watcher.send_signal(signal.SIGCONT)
    print(f"the watcher exits with {watcher.wait(60)}; the series has {place.listing()}")
    return watcher.returncode == 0 and "it exits with 0, though the put was never saved"


main(scenario)
