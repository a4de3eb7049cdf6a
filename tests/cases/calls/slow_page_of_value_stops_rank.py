"""While a small put waits for a page of its value, the whole rank stands still.

The value lies in memory that takes 12 s to read, as a mapped file does on a stalled file system.
Here userfaultfd holds its first page back. Another thread's get does not return until that has come.

Promise: holdfast.h (every function returns within 2 s, and threads may share every handle).

With --control the value goes through `holdfast_put`, which copies it before it takes the rank's lock,
and not through `holdfast_put_many`.
Needs gcc. Where the system has no userfaultfd, it says so and tests nothing.
"""

# Needs: root.
# Expected to fail in some runs: bug 3328.

import sys
import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static holdfast_store* store;
static holdfast_bytes key = {"row", 3}, value;
static atomic_int has_got;
static void* put(void* is_alone) {
  holdfast_result result;
  if (is_alone != NULL) {
    holdfast_put(store, key.data, key.size, value.data, value.size);
  } else {
    holdfast_put_many(store, &key, &value, 1, &result);
  }
  return NULL;
}
static void* get(void* unused) {
  holdfast_get(store, "other", 5);
  has_got = 1;
  return NULL;
}
int main(int count, char** arguments) {
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 2;
  if (holdfast_rank(store) == 0) {
    const size_t page = sysconf(_SC_PAGESIZE);
    value.size = page + 1000;
    value.data = mmap(NULL, value.size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const int faults = syscall(SYS_userfaultfd, 0);
    if (faults < 0) return puts("untested") < 0;
    struct uffdio_api api = {UFFD_API};
    struct uffdio_register held = {{(uintptr_t)value.data, page}, UFFDIO_REGISTER_MODE_MISSING};
    if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &held) != 0) return 2;
    pthread_t putter, getter;
    pthread_create(&putter, NULL, put, arguments[1]);
    struct uffd_msg fault;
    if (read(faults, &fault, sizeof fault) < 0) return 2;
    pthread_create(&getter, NULL, get, NULL);
    for (int tenths = 0; tenths < 120 && !has_got; ++tenths) usleep(100000);
    puts(has_got ? "returned" : "stuck");
    close(faults);
    pthread_join(putter, NULL);
    pthread_join(getter, NULL);
  }
  return holdfast_close(store, HOLDFAST_FOREVER).status;
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, errors = job(3, build(folder, "mapped.c", PROGRAM), *["alone"] * CONTROL)
if code != 0 or out.strip() not in ("returned", "stuck", "untested"):
    print(out, errors, file=sys.stderr)
    give_up("the job failed")
print(out)
verdict("stuck" in out and "a get of another key has not returned after 12 s")
