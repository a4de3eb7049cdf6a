"""A restart lifts the seal of a closing job and writes. All die, and the next job starts."""

import compiled
from saving import CONTROL, until

RANK = """
import holdfast, os, time
os.chdir(os.environ["ROOT"])
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
store = holdfast.open()
if os.path.exists("killed"):
    store.put("key", b"new")
    open("back", "w")
    wait_for("end")
else:
    open(f"open{store.rank}", "w")
    wait_for("go")
store.close()
"""
NEXT = "import holdfast\nwith holdfast.open() as store: print('FINDS', 'key' in store)"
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


def scenario(place, more_source=""):
    slow = compiled.library(place.root + "/slow_rename.so", SLOW_RENAME + more_source)
    command = ["env", f"LD_PRELOAD={slow}", *place.python(RANK)]
    settings = place.saving(retry_for=60)
    ranks = place.ranks(6, command, **settings)
    until(lambda: all(place.has(f"open{rank}") for rank in range(6)), "the start")
    ranks[5].kill()
    place.touch("killed")
    place.touch("go")
    until(lambda: place.has("renames"), "the first save")
    ranks[5] = place.rank(5, 6, command, **settings)
    until(lambda: place.has("back") and not place.partial(), "the first save's end")
    for rank in ranks:
        place.touch("end") if CONTROL else rank.kill()
    for rank in ranks:
        rank.wait(60)
    job = place.run(1, NEXT, **place.saving())
    job.wait(60)
    is_refused = not CONTROL and "may lack writes" in job.output()
    return not is_refused and "FINDS True" not in job.output() and f"the next job: {job.output()}"
