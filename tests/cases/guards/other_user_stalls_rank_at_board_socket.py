"""Another local user stalls a rank by connecting to its board's socket again and again.

The visitor sends nothing and is handed nothing. But the rank's one thread does nothing else while
connections are waiting, so its own calls outlast 2 s, and the job suspends it. The rank has a core
that the visitor does not use.

Promise: docs/guarantees.md (every call ends within 2 s) and docs/startup.md (only the job's user
takes part).
With --control the same visitor connects as fast to a socket of its own.
Needs: root, gcc and four cores. All runs in a network namespace of the script's own, so the only
local sockets that it can see or reach are those of its own job.
"""

# Needs: root.
# Needs: quiet cores.

import os
import subprocess
import time

import compiled
from job import CONTROL, opened, run
from network import Host

OTHER_USER = 54321
SECONDS = 10

# usage: visitor NAME USER SECONDS [own]
VISITOR = r"""
#define _GNU_SOURCE
#include <grp.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static struct sockaddr_un address = {AF_UNIX};

static void* visit(void* unused) {
  unshare(CLONE_FILES);
  for (;;) {
    int link = socket(AF_UNIX, SOCK_STREAM, 0);
    connect(link, (struct sockaddr*)&address, sizeof address);
    close(link);
  }
}

static void* take(void* listener) {
  for (;;) close(accept(*(int*)listener, 0, 0));
}

int main(int count, char** words) {
  strcpy(address.sun_path + 1, words[1]);
  if (setgroups(0, 0) || setgid(atoi(words[2])) || setuid(atoi(words[2]))) return 2;
  pthread_t thread;
  int own = socket(AF_UNIX, SOCK_STREAM, 0);
  if (count > 4) {
    if (bind(own, (struct sockaddr*)&address, sizeof address) || listen(own, 4096)) return 2;
    pthread_create(&thread, 0, take, &own);
  }
  for (int n = 0; n < 4; ++n) pthread_create(&thread, 0, visit, 0);
  sleep(atoi(words[3]));
  _exit(0);
}
"""

WORK = """
end, calls = time.monotonic() + seconds, []
while (began := time.monotonic()) < end:
    try: how = store.put(f"step/{len(calls) % 64}", b"x") and "ok"
    except holdfast.Error as error: how = type(error).__name__
    calls.append((round(time.monotonic() - began, 2), how))
    time.sleep(0.01)
calls
"""


def board_name_of(rank):
    folder = f"/proc/{rank.process.pid}"
    own = {
        os.path.realpath(f"{folder}/fd/{fd}").split(":")[-1] for fd in os.listdir(folder + "/fd")
    }
    with open(folder + "/net/unix") as lines:
        for words in map(str.split, lines):
            if words[-1].startswith("@holdfast-board") and f"[{words[6]}]" in own:
                return words[-1].strip("@")
    return None


def scenario(job):
    Host().enter()
    alone, shared, *visitors = sorted(os.sched_getaffinity(0))[:4]
    assert len(visitors) == 2, "it needs four cores"
    program = compiled.build(job.root, "visitor.c", VISITOR, "-O1", "-w")

    def on(*cores):
        return lambda: os.sched_setaffinity(0, cores)

    ranks = opened(
        [job.spawn(r, 10, node=f"n{r // 2}", before=on(shared if r else alone)) for r in range(10)]
    )
    job.until_safe(10)
    name = board_name_of(ranks[0])
    if name is None:
        return print("the rank has no board socket")
    arguments = [str(OTHER_USER), str(SECONDS)]
    command = [program, "own", *arguments, "own"] if CONTROL else [program, name, *arguments]

    ranks[0].start(WORK, seconds=SECONDS)
    job.all.append(visitor := subprocess.Popen(command, preexec_fn=on(*visitors)))
    down = set()
    while visitor.poll() is None:
        down.update(ranks[-1]("store.down_ranks()"))
        time.sleep(0.1)
    assert visitor.returncode == 0
    calls = ranks[0].answer()
    longest, failed = max(calls)[0], sum(how != "ok" for _, how in calls)
    print(
        f"{len(calls)} calls, {failed} failed, the longest took {longest} s; down: {sorted(down)}"
    )
    return (longest > 2 or failed or down) and (
        f"another user held a call up for {longest} s, and had ranks {sorted(down)} suspended"
    )


run(scenario)
