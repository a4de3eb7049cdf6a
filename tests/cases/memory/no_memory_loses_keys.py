"""A rank without memory stops as a crash. If that hits all holders, acknowledged keys are lost."""

# Needs: root.

import resource
import time

from lab import CONTROL, MiB, put, run, say

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile int going = 1;
static void* taken[1 << 18]; static size_t sizes[1 << 18]; static int count;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void* grow(void* unused) {  /* The application: it takes what memory it can get, and later frees it. */
  void **list = 0, **block, *got;
  for (size_t size = 1 << 26; going; size = size > 1 << 18 ? size / 4 : size) {
    while (count < 1 << 18 && (got = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED)
      taken[count] = got, sizes[count++] = size;
    if (size == 1 << 18) while ((block = malloc(200))) *block = list, list = block;
  }
  while (count--) munmap(taken[count], sizes[count]);
  while ((block = list)) list = *block, free(block);
  return unused;
}
int main(int argc, char** argv) {
  holdfast_store* store; char text[64]; pthread_t thread; int closed = 0;
  if (holdfast_open(NULL, &store).status) return 2;
  write(1, "Vopen\n.", 7); read(0, text, 1);
  if (argv[1][0] == '1') pthread_create(&thread, 0, grow, 0);
  static holdfast_bytes keys[4000]; static holdfast_result results[4000]; static char names[4000][16];
  for (int n = 0; n < 4000; ++n) keys[n] = (holdfast_bytes){names[n], sprintf(names[n], "absent/%d", n)};
  usleep(200000);
  for (double end = now() + 8; now() < end; usleep(10000)) holdfast_get_many(store, keys, 4000, results);
  going = 0;
  if (argv[1][0] == '1') pthread_join(thread, 0);
  closed = holdfast_get(store, "absent", 6).status == HOLDFAST_CLOSED;
  write(1, closed ? "VClosed\n." : "Vserves\n.", 9); read(0, text, 1); _exit(0);
}"""


def write_all(store, keys):
    return [put(store, key, 2 * MiB)[0] for key in keys]


def read_all(store, keys):
    import holdfast

    return [
        type(got).__name__ if got is None or isinstance(got, holdfast.Error) else "ok"
        for got in store.get_many(keys)
    ]


def load(store, seconds):
    end, n = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        store.put_many(
            (f"load/{store.rank}/{(n := n + 1) % 3000}", b"v" * 3000) for _ in range(200)
        )
        time.sleep(0.02)


def scenario(job):
    program = [job.compile(PROGRAM), "0" if CONTROL else "1"]
    short = range(4)  # One group of holders. It has a minority of the council.
    ranks = job.launch(
        16,
        wired=True,
        each=lambda r: (
            {"program": program, "limits": {resource.RLIMIT_DATA: 1 << 30}} if r in short else {}
        ),
    )
    keys = [f"key/{n}" for n in range(120)]
    assert set(ranks[8](write_all, keys)) == {"ok"}
    assert any(set(job.holders(key)) == set(short) for key in keys)
    for r in short:
        job.shape(r, 100)  # So that a repair takes seconds, as with real amounts of data.
    for r in short:
        ranks[r].to.write(b"g")
        ranks[r].to.flush()
    ranks[9](load, 8)
    states = [ranks[r].answer() for r in short]
    say("ranks 0 to 3, whose processes all still run, say:", states)
    for r in short:
        job.shape(r, None)
    time.sleep(5)
    got = ranks[8](read_all, keys)
    bad = len(keys) - got.count("ok")
    say({how: got.count(how) for how in set(got)}, job.status()["verdict"])
    if bad:
        return f"{bad} of {len(keys)} acknowledged keys are gone, though no process crashed and memory is free again"
    if "Closed" in states:
        return f"{states.count('Closed')} ranks dropped out for good, with their copies, after 8 s without memory"


if __name__ == "__main__":
    run(scenario)
