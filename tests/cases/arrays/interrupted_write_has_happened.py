"""In C, `put_array`, `erase_array` and a log's `append` end INTERRUPTED, though their write takes
effect. A plain put in the same place ends OK or UNKNOWN.

Promise: docs/api.md and the manual (a put or erase that fails after taking effect says UNKNOWN).
holdfast.h says of a call with `retry_for`: "An interruption ends it sooner, as INTERRUPTED or
UNKNOWN", and a plain write is INTERRUPTED only if it is known not to happen. docs/api.md allows
that a write which was sent still happens after Ctrl-C; Python must raise KeyboardInterrupt there,
but C has UNKNOWN.

The writer is a rank. The two others are paused for 0.4 s, and SIGALRM sets the flag that the option
`interrupted` reads. With --control the writes are plain ones. Needs gcc and NumPy.
"""

import subprocess
import time

import compiled
from job import CONTROL, run

SOURCE = r"""
#include <holdfast/ensemble.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t has_rung;
static void ring(int number) { has_rung = 1; }
static int interrupted(void* context) { return has_rung; }
int main(void) {
  holdfast_options options = holdfast_default_options();
  options.interrupted = interrupted;
  options.retry_for = 60;
  holdfast_store* store;
  if (holdfast_open(&options, &store).status) return 2;
  signal(SIGALRM, ring);
  double cells[4] = {1, 2, 3, 4};
  holdfast_array array = {.data = cells, .type = "f8", .dimensions = 1, .shape = {4}};
  for (char call[32], key[32], go[32]; scanf("%31s %31s", call, key) == 2;) {
    const size_t size = strlen(key);
    holdfast_log* log;
    has_rung = 0;
    if (holdfast_log_open(store, key, size, &log).status) return 2;
    if (strstr(call, "erase") && holdfast_put_array(store, key, size, &array).status) return 2;
    puts("ready"); fflush(stdout);
    if (scanf("%31s", go) != 1) return 2;
    ualarm(50000, 0);
    holdfast_result got = !strcmp(call, "put_array")     ? holdfast_put_array(store, key, size, &array)
                          : !strcmp(call, "erase_array") ? holdfast_erase_array(store, key, size)
                          : !strcmp(call, "append")      ? holdfast_log_append(log, "x", 1)
                          : !strcmp(call, "put")         ? holdfast_put(store, key, size, "x", 1)
                                                         : holdfast_erase(store, key, size);
    ualarm(0, 0);
    puts(holdfast_status_name(got.status)); fflush(stdout);
    holdfast_log_free(log);
  }
}
"""
HAS_HAPPENED = {
    "put_array": "key in store",
    "erase_array": "key not in store",
    "append": "store.log(key).end() == 1",
}
PLAIN = {"put": "key in store", "erase": "key not in store"}


def scenario(job):
    program = compiled.build(job.root, "writer.c", SOURCE)
    env = job.quiet_env(rank=2, size=3, node="n2")
    writer = subprocess.Popen([program], env=env, stdin=-1, stdout=-1, text=True, bufsize=1)
    job.all.append(writer)
    ranks, faults = job.ranks(3, which=[0, 1]), set()
    for call, question in [*(PLAIN if CONTROL else HAS_HAPPENED).items()] * 3:
        key = f"key{time.monotonic_ns()}"
        writer.stdin.write(f"{call} {key}\n")
        assert writer.stdout.readline() == "ready\n"
        for rank in ranks:
            rank.pause()
        writer.stdin.write("go\n")
        time.sleep(0.4)
        for rank in ranks:
            rank.resume()
        status = writer.stdout.readline().strip()
        job.until_safe(3)
        has_happened = ranks[0](question, key=key)
        print(f"{call} ended {status!r}; it has happened: {has_happened}")
        assert status and has_happened in (True, False)
        if has_happened and status not in ("ok", "unknown"):
            faults.add(call)
    return faults and f"these ended INTERRUPTED, and took effect: {sorted(faults)}"


run(scenario)
