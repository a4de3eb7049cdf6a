"""A program that has a function of its own named `gf_mul` stores blocks that one crash destroys.

The program is linked with -lholdfast in the usual way. Its `gf_mul` multiplies in the field of AES,
and has nothing to do with the store. Its puts are acknowledged, its gets work and `status` says SAFE.
But the parity is wrong, so once one node has died its blocks cannot be read, and `status` still says SAFE.

Promise: docs/guarantees.md, docs/concepts.md and CHANGELOG.md (any 10 of 10+6 suffice). No page
reserves these names, and the static library keeps them to itself (docs/install.md).
With --control the program's function is named `aes_mul`.
Needs: gcc.
"""

import subprocess
import time

import compiled
from job import CONTROL, run

NODES, BLOCKS, SIZE = 9, 20, 1 << 20
PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

unsigned char MULTIPLY(unsigned char a, unsigned char b) {
  unsigned char product = 0;
  for (; b != 0; b >>= 1, a = (a << 1) ^ (a & 0x80 ? 0x1b : 0)) product ^= b & 1 ? a : 0;
  return product;
}

int main(void) {
  holdfast_options options = holdfast_default_options();
  options.retry_for = 30;
  holdfast_store* store;
  if (MULTIPLY(0x57, 0x83) != 0xc1 || holdfast_open(&options, &store).status) return 2;
  char* block = malloc(SIZE);
  for (int number = 0; number < BLOCKS; ++number) {
    char key[32];
    sprintf(key, "block/%d", number);
    for (int at = 0; at < SIZE; ++at) block[at] = (at + number) % 251;
    if (holdfast_put(store, key, strlen(key), block, SIZE).status) return 2;
  }
  puts("stored");
  fflush(stdout);
  getchar();
}
"""
READ = f"""
def is_right(number, item):
    start = bytes((at + number) % 251 for at in range(251))
    return hasattr(item, "value") and item.value == (start * ({SIZE} // 251 + 1))[:{SIZE}]
items = store.get_many([f"block/{{number}}" for number in range({BLOCKS})])
[type(item).__name__ for number, item in enumerate(items) if not is_right(number, item)]
"""


def scenario(job):
    name = "aes_mul" if CONTROL else "gf_mul"
    flags = f"-DMULTIPLY={name}", f"-DSIZE={SIZE}", f"-DBLOCKS={BLOCKS}"
    program = compiled.build(job.root, "model.c", PROGRAM, *flags)
    others = [job.spawn(rank, NODES, domain=f"d{rank}", log="off") for rank in range(1, NODES)]
    settings = {"rank": 0, "size": NODES, "node": "n0", "domain": "d0"}
    model = subprocess.Popen(
        [program], env=job.quiet_env(**settings), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    job.all.append(model)
    assert [rank.answer() for rank in others] == ["open"] * len(others)
    assert model.stdout.readline() == b"stored\n"
    end = time.time() + 90
    while job.status()["blocks"]["coded"] < BLOCKS:
        assert time.time() < end, "the blocks were not coded"
    job.until_safe(NODES)
    reader = others[0]
    assert reader(READ) == []
    # The first keeper of a block has a row of its data.
    rows = [keeper["rank"] for keeper in job.locate("block/0")["fragments"]["keepers"]]
    victim = next(rank for rank in rows if rank > 1)
    others[victim - 1].kill()
    reader = job.guest(retry_for=0)
    end = time.time() + 45
    while (failed := reader(READ)) and time.time() < end:
        time.sleep(1)
    status = job.status()
    print(f"after the death of rank {victim}:", status["verdict"], status["blocks"], set(failed))
    return failed and f"{len(failed)} of {BLOCKS} blocks cannot be read 45 s after one node died"


run(scenario)
