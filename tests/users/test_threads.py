"""A program's threads may be cancelled, or be ended by Python's exit, in the midst of a call."""

import sys

from jobs import LIBRARY, Test, run_job, shell

CANCELS_EACH_WAIT = r"""
#include <holdfast/ensemble.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static holdfast_store* store;
static holdfast_queue* queue;
static holdfast_task* task;
static holdfast_ledger* ledger;
static void* block(void* kind) {
  holdfast_result result;
  holdfast_claim claim;
  switch (*(int*)kind) {
    case 0: holdfast_wait(store, "never", 5, 0, HOLDFAST_FOREVER); break;
    case 1: holdfast_collect(queue, &result, 1, HOLDFAST_FOREVER); break;
    case 2: holdfast_task_wait(task, HOLDFAST_FOREVER); break;
    case 3: while (holdfast_barrier(store, "never", 5, HOLDFAST_FOREVER, NULL, 0).status) {} break;
    case 4: while (holdfast_ledger_claim(ledger, &claim).status) {} break;
    default: for (;; pthread_testcancel()) holdfast_add(store, "count", 5, 1);
  }
  return NULL;
}
int main(void) {
  const holdfast_call wait = {HOLDFAST_WAIT, "never", 5, .timeout = HOLDFAST_FOREVER};
  holdfast_claim only;
  if (holdfast_open(NULL, &store).status) return 2;
  if (holdfast_rank(store) > 0) {
    holdfast_wait(store, "done", 4, 0, HOLDFAST_FOREVER);
    return holdfast_close(store, HOLDFAST_FOREVER).status;
  }
  if (holdfast_queue_create(store, &queue).status || holdfast_submit(queue, &wait, 1).status ||
      holdfast_start(store, &wait, 1, &task).status ||
      holdfast_ledger_open(store, "one", 3, 1, 600, &ledger).status ||
      holdfast_ledger_claim(ledger, &only).status) return 3;
  int kinds[] = {0, 1, 2, 3, 4, 5}, cancelled = 0;
  pthread_t threads[6];
  for (int kind = 0; kind < 6; ++kind) pthread_create(&threads[kind], NULL, block, &kinds[kind]);
  usleep(300000);
  for (int kind = 0; kind < 6; ++kind) {
    void* ending = NULL;
    pthread_cancel(threads[kind]);
    pthread_join(threads[kind], &ending);
    cancelled += ending == PTHREAD_CANCELED;
  }
  printf("%d were cancelled\n", cancelled);
  if (holdfast_put(store, "done", 4, "", 0).status) return 4;
  return holdfast_close(store, HOLDFAST_FOREVER).status;
}
"""
# Each thread is nearly always asleep in Python code that the binding has called.
ENDS_WITH_BUSY_DAEMONS = """
import holdfast, threading, time
store = holdfast.open()

def nap(*_):
    time.sleep(0.001)
    return 1

class Amount:
    __index__ = nap

class Value(bytearray):
    __del__ = nap

def repeat(call):
    while True:
        call()

for call in (
    lambda: store.get_many(str(nap()) for _ in range(1000)),
    lambda: store.queue().submit(holdfast.Call.get(str(nap())) for _ in range(1000)),
    lambda: store.put_many(("value", Value(1)) for _ in range(1000)),
    lambda: store.batch([holdfast.Call.add("count", Amount())] * 1000),
):
    threading.Thread(target=repeat, args=(call,), daemon=True).start()
time.sleep(0.2)
"""
# Before Python 3.12, the collector runs the finalizer as `collect` makes its results.
ENDS_WITH_DAEMON_IN_FINALIZER = """
import gc, holdfast, threading, time
store = holdfast.open()
has_begun = threading.Event()

class Garbage:
    def __del__(self, sleep=time.sleep):
        has_begun.set()
        while True:
            sleep(0.0002)

def collect():
    queue, results = store.queue(), []
    queue.submit([holdfast.Call.get("absent")] * 20000)
    time.sleep(0.5)
    gc.collect()
    garbage = Garbage()
    garbage.cycle = garbage
    del garbage
    while True:
        results.append(queue.collect())

threading.Thread(target=collect, daemon=True).start()
has_begun.wait()
"""


class Threads(Test):
    def test_a_cancelled_thread_leaves_its_rank_whole(self):
        source, program = self.scratch / "cancels.c", self.scratch / "cancels"
        source.write_text(CANCELS_EACH_WAIT)
        shell("cc", source, "-o", program, "-pthread", *LIBRARY)
        output = run_job(program, nodes=3, env={"HOLDFAST_RETRY_FOR": 60})
        self.assertIn("6 were cancelled", output)

    def test_daemon_threads_in_python_code_do_not_crash_the_exit(self):
        output = run_job(sys.executable, "-c", ENDS_WITH_BUSY_DAEMONS, nodes=3)
        self.assertNotIn("signal", output)

    def test_a_daemon_thread_in_a_finalizer_does_not_crash_the_exit(self):
        output = run_job(sys.executable, "-c", ENDS_WITH_DAEMON_IN_FINALIZER, nodes=6)
        self.assertNotIn("signal", output)
