"""A rank is killed at one of the file operations of saves that share blocks, and data is wrong.

Each operation takes its turn, in a job of one rank and in a writer of a job of five. All but the
newest snapshot are then removed. That must restore one whole step, no older than the last that was
acknowledged. With a byte changed in one of its packs, and then with that pack gone, it must fail.
With --control nothing is killed.
"""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import compiled
from saving import CONTROL, HOLDFAST, main

KILLER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void count(const char* path) {
  static _Atomic int operations;
  if (!strstr(path, "/snapshot-") || strstr(path, "/snapshot-000001.")) return;
  if (++operations == atoi(getenv("KILL_AT"))) raise(SIGKILL);
}
static void count_file(int file) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0) count(path);
}
#define COUNTED(name, how) long counted_##name(long, long, long, long) asm(#name); \
  long counted_##name(long a, long b, long c, long d) { \
    how; return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d); }
COUNTED(mkdir, count(a)) COUNTED(rename, count(a)) COUNTED(link, count(b)) COUNTED(remove, count(a))
COUNTED(openat, if (c & 0100) count(b)) COUNTED(unlinkat, count_file(a))
COUNTED(write, count_file(a)) COUNTED(fsync, count_file(a))
"""
STATE = """
import holdfast, os, sys
def state(step):
    steps = {f"block/{n}": n % 6 if n % 6 <= step else 0 for n in range(60)}
    return {key: f"{key} {at}".encode().ljust(140_000) for key, at in steps.items()} | {"step": b"%d" % step}
"""
SAVER = f"""{STATE}
store, before = holdfast.open(retry_for=60), {{}}
for step in 1, 2, 3:
    for key, value in state(step).items() - before.items(): store[key] = value
    before = state(step)
    store.snapshot(f"{{sys.argv[1]}}/snapshot-00000{{step}}").wait()
    print("SAVED", step)
os._exit(0)
"""
READER = f"""{STATE}
with holdfast.open() as store:
    step = int(store["step"])
    print("STEP", step if {{key: store[key] for key in store.scan("")}} == state(step) else -1)
"""


def trial(place, killer, size, operation):
    """Gives the faults, or None past the last operation."""
    (saved := Path(place.root, f"{size}-{operation}", "saved")).mkdir(parents=True)
    commands = [[*place.python(SAVER), saved]] + [[HOLDFAST, "serve"]] * (size - 1)
    commands[-1] = ["env", "LD_PRELOAD=" + killer, f"KILL_AT={operation}", *commands[-1]]
    ranks = [
        place.rank(rank, size, command, dir=f"{saved}-job") for rank, command in enumerate(commands)
    ]
    code = ranks[0].wait(100)
    was_killed = ranks[-1].poll() == -9
    for rank in ranks:
        rank.kill()
        rank.wait()
    if size > 1 and code != 0:
        return [f"a writer's death at operation {operation} failed the save: {ranks[0].output()}"]
    *older, newest = sorted(saved.glob("snapshot-??????"))
    for path in older + list(saved.glob("*.partial-*")):
        shutil.rmtree(path)

    def restore(name):
        rank = place.rank(0, 1, place.python(READER), dir=f"{saved}-{name}", restore=str(saved))
        return rank.wait(100), rank.output()

    faults = []
    code, output = restore("whole")
    if code != 0 or int(output.split("STEP")[1].split()[0]) < ranks[0].output().count("SAVED"):
        faults.append(f"a kill at operation {operation} of {size} ranks gave: {output}")
    pack = max(newest.glob("*.blocks"), key=lambda path: path.stat().st_size)
    pack.write_bytes(pack.read_bytes().replace(b"block/", b"BLOCK/"))
    for name in "changed", "missing":
        code, output = restore(name)
        if code == 0 or pack.name not in output:
            faults.append(f"a {name} pack gave: {output}")
        pack.unlink(missing_ok=True)
    shutil.rmtree(saved.parent)
    return faults if was_killed or faults else None


def scenario(place):
    killer = compiled.library(place.root + "/killer.so", KILLER, "-w")

    def kill_at_each(size):
        faults = []
        for operation in [0] if CONTROL else itertools.count(1):
            if (found := trial(place, killer, size, operation)) is None:
                print(f"{operation} trials with {size} ranks")
                assert CONTROL or operation > 7  # A save that links one pack and writes another.
                break
            if faults := found:
                break
        return faults

    with ThreadPoolExecutor() as pool:
        return "\n".join(sum(pool.map(kill_at_each, (1, 5)), []))


main(scenario)
