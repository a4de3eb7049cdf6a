"""Ranks that end without close, are replaced, or come back on another node."""

import signal
import time

import holdfast
from jobs import LIBRARY, JobTest, eventually, run_job, shell

PAIRS = {f"key/{i}": b"%d" % i for i in range(200)}
WAIT = "import ctypes, holdfast\ns = holdfast.open(); s.wait('go', timeout=None)\n"
# As a C or Fortran program ends: Python's own exit handlers, which would close, do not run.
EXIT = WAIT + "ctypes.CDLL(None).exit(0)"
RAISE = WAIT + "with s: 1 / 0"
LATE_PUT = r"""
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>
static holdfast_store* store;
static void finish(void) {
  printf("put: %s\n", holdfast_status_name(holdfast_put(store, "k", 1, "v", 1).status));
}
int main(void) {
  atexit(finish);
  return holdfast_open(NULL, &store).status;
}
"""


class Departures(JobTest):
    size = 9

    def assert_every_key(self, store):
        self.assertEqual([item.value for item in store.get_many(PAIRS)], list(PAIRS.values()))

    def end_all_but_this_rank(self, program, code):
        store = self.open(dict.fromkeys(range(1, self.size), program))
        store.put_many(PAIRS)
        store.put("go", b"")
        self.await_leavers(code)
        self.assertEqual(store.down_ranks(), list(range(1, self.size)))
        self.assert_every_key(store)
        if code != 0:
            self.assertRaisesRegex(holdfast.Unavailable, "too few nodes", store.put, "after", b"")
            self.report("recover", "--dead", f"node[1-{self.size - 1}]")
        store.put("after", b"")
        self.close_with_leavers(code)

    def test_ranks_that_exit_without_close_hand_over_first(self):
        self.end_all_but_this_rank(EXIT, 0)

    def test_ranks_that_raise_hand_over_first(self):
        self.end_all_but_this_rank(RAISE, 1)

    def test_ranks_whose_close_times_out_hand_over_first(self):
        self.end_all_but_this_rank(WAIT + "s.close(0.1)", 1)

    def test_ranks_that_multiprocessing_started_close_when_they_return(self):
        start = "import holdfast, multiprocessing as m; m.Process(target=holdfast.open).start()"
        store = self.open(dict.fromkeys(range(1, self.size), start))
        store.put_many(PAIRS)
        time.sleep(1)
        self.assertEqual(store.down_ranks(), [])
        self.assert_every_key(store)
        store.close()

    def test_the_programs_own_exit_handlers_run_first(self):
        source = self.scratch / "late.c"
        source.write_text(LATE_PUT)
        shell("cc", source, *LIBRARY, "-o", self.scratch / "late")
        self.assertEqual(run_job(self.scratch / "late").count("put: ok"), 6)

    def test_a_signal_handler_that_exits_inside_a_call_does_not_hang(self):
        handler = "libc = ctypes.CDLL(None); libc.signal(15, libc.exit)\n"
        busy = "print('busy')\nwhile True: s.add('count', 1)"
        store = self.open(dict.fromkeys((1, 2), WAIT + handler + busy))
        store.put("go", b"")
        for rank in (1, 2):
            self.assertEqual(self.ranks[rank].stdout.readline(), "busy\n")
            self.signal(signal.SIGTERM, rank)
            self.assertEqual(self.ranks[rank].wait(30), 15)


class Restarts(JobTest):
    def test_ranks_restarted_on_one_spare_count_as_one_node(self):
        store = self.open()
        store.put_many(PAIRS)
        for rank in (1, 2):
            self.ranks[rank].kill()
            self.ranks[rank].wait()
            program = "import holdfast; s = holdfast.open(); print('open'); s.close()"
            spare = self.start_rank(rank, program, NODE="spare")
            self.assertEqual(spare.stdout.readline(), "open\n")
        eventually(lambda: self.status()["verdict"] == "safe")
        self.assertEqual(self.status()["job"]["nodes"], self.size - 1)
        for key in list(PAIRS)[:20]:
            place = self.report("locate", key)
            nodes = [holder["node"] for holder in place["holders"]]
            self.assertEqual(len(set(nodes)), 4, nodes)

    def test_guests_move_on_from_a_process_that_was_replaced(self):
        until_closed = (
            "import holdfast, time\ns = holdfast.open()\ntry: s.wait('never', timeout=None)\n"
            "except holdfast.Closed: print('closed'); time.sleep(60)"
        )
        store = self.open({5: until_closed})
        guests = [holdfast.attach(self.scratch) for _ in range(30)]
        for guest in guests:
            self.addCleanup(guest.leave)
            guest.put("key", b"value")
        self.signal(signal.SIGSTOP, 5)
        again = self.start_rank(5, "import holdfast; s = holdfast.open(); print('open'); s.close()")
        self.assertEqual(again.stdout.readline(), "open\n")
        self.signal(signal.SIGCONT, 5)
        self.assertEqual(self.ranks[5].stdout.readline(), "closed\n")
        self.assertEqual([guest.get("key").value for guest in guests], [b"value"] * 30)
        self.assertEqual(store.down_ranks(), [])
