"""A ledger's results that a rank has read turn to zeros in a child that it then forks.

The rank reads all results with `holdfast_ledger_results`, and forks a child to write them out. The
child makes no call. In its memory, each result of 32 KiB or more that the rank also stores is zeros,
but for its first and last page. There is no error.

Promise: log.h (what a read returns lasts until holdfast_free_records). The value of a get, or of
`holdfast_ledger_result`, stays intact in a child.

With --control each result is read with `holdfast_ledger_result`. Needs gcc.
"""

import sys
import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = r"""
#include <holdfast/ensemble.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kTasks = 60, kBytes = 100000 };
static char expected[kBytes];
static holdfast_result must(holdfast_result result) {
  if (result.status != HOLDFAST_OK) fprintf(stderr, "%s\n", result.message), _exit(2);
  return result;
}
static int count_wrong(const void** results) {
  int wrong = 0;
  for (int task = 0; task < kTasks; ++task) wrong += memcmp(results[task], expected, kBytes) != 0;
  return wrong;
}
int main(int count, char** arguments) {
  holdfast_options options = holdfast_default_options();
  options.retry_for = 60;
  holdfast_store* store;
  holdfast_ledger* ledger;
  must(holdfast_open(&options, &store));
  must(holdfast_ledger_open(store, "tasks", 5, kTasks, 60, &ledger));
  memset(expected, 'x', kBytes);
  for (holdfast_claim claim; holdfast_ledger_claim(ledger, &claim).status == HOLDFAST_OK;)
    must(holdfast_ledger_finish(ledger, &claim, expected, kBytes));

  const void* results[kTasks];
  holdfast_records records;
  must(holdfast_ledger_results(ledger, 0, count > 1 ? 1 : kTasks, &records));
  if (count == 1 && records.count != kTasks) _exit(2);
  for (int task = 0; task < kTasks; ++task) {
    results[task] =
        count > 1 ? must(holdfast_ledger_result(ledger, task)).value : records.items[task].data;
  }
  int status = 0;
  if (fork() == 0) _exit(count_wrong(results));
  if (wait(&status) < 0 || !WIFEXITED(status)) _exit(2);
  printf("%d %d\n", count_wrong(results), WEXITSTATUS(status));
  return holdfast_close(store, HOLDFAST_FOREVER).status;
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, errors = job(3, build(folder, "results.c", PROGRAM), *["singly"] * CONTROL)
counts = [[int(word) for word in line.split()] for line in out.splitlines()]
if code != 0 or len(counts) != 3:
    print(out, errors, file=sys.stderr)
    give_up("the job failed")
in_ranks, in_children = map(sum, zip(*counts))
print(f"of 180 results, {in_ranks} are wrong in the ranks, and {in_children} in their children")
verdict(in_ranks + in_children and "results that were read have changed")
