"""retry_for and Lost, on ranks and guests."""

import signal
import threading
import time

import holdfast
from jobs import LIBRARY, JobTest, eventually, shell

KEYS = [f"key/{i}" for i in range(100)]
OUTAGE = 3  # Longer than any call without retry_for.

# What a program has in it that was built when the options ended with `context`.
FIRST_RELEASE = r"""
#include <stdio.h>
#include <string.h>
typedef struct { const char* dir; int rank, size; void* rest[15]; } options;
typedef struct { int status; const char* message; void* rest[7]; } result;
options holdfast_default_options(void);
result holdfast_attach(const options*, void**);
result holdfast_get(void*, const char*, size_t);
int main(int count, char** words) {
  struct { options given; double beyond; } own = {.beyond = -1};
  own.given = holdfast_default_options();
  own.given.dir = words[1];
  void* store;
  const int attached = holdfast_attach(&own.given, &store).status;
  printf("%d %d %g %d\n", own.given.rank, attached, own.beyond,
         holdfast_get(store, words[2], strlen(words[2])).status);
}
"""


class Retrying(JobTest):
    def attach(self, **options):
        guest = holdfast.attach(self.scratch, **options)
        self.addCleanup(guest.leave)
        return guest

    def outage(self):
        self.signal(signal.SIGSTOP, *self.ranks)
        thaw = threading.Timer(OUTAGE, self.signal, (signal.SIGCONT, *self.ranks))
        thaw.start()
        self.addCleanup(thaw.join)

    def assert_outlasts_an_outage(self, store):
        store.put("old", b"kept")
        self.outage()
        Call = holdfast.Call
        block = bytes(range(256)) * 4096
        others = [Call.get("old"), Call.put("block", block), Call.wait("never", timeout=0.1)]
        *counts, old, version, never = store.batch([*(Call.add(key, 5) for key in KEYS), *others])
        self.assertEqual(counts, [5] * len(KEYS))
        self.assertEqual((old.value, never), (b"kept", None))
        item = store.get("block")
        self.assertEqual((item.version, item.value), (version, block))
        self.assertEqual({store.add(key, 0) for key in KEYS}, {5})

    def test_a_rank_outlasts_an_outage(self):
        self.assert_outlasts_an_outage(self.open(retry_for=60))

    def test_a_guest_outlasts_an_outage(self):
        self.open()
        self.assert_outlasts_an_outage(self.attach(retry_for=60))

    def test_a_guest_counts_once_although_its_gateways_stop(self):
        self.size = 8
        ranks = [self.start_rank(rank, "import holdfast; holdfast.open().wait('end', timeout=None)")
                 for rank in range(self.size)]  # fmt: skip
        guest = eventually(lambda: self.status_is_up() and self.attach(retry_for=60))

        def stop_each():
            for process in ranks:
                process.send_signal(signal.SIGSTOP)
                time.sleep(1)
                process.send_signal(signal.SIGCONT)

        stopper = threading.Thread(target=stop_each)
        stopper.start()
        self.addCleanup(stopper.join)
        rounds = 0
        while stopper.is_alive():
            rounds += 1
            self.assertEqual(set(guest.batch([holdfast.Call.add(k, 1) for k in KEYS])), {rounds})

    def status_is_up(self):
        try:
            self.attach()
        except holdfast.Error:
            return False
        return True

    def test_a_burst_beyond_the_room_for_calls_is_served(self):
        store = self.open(memory="96MiB", retry_for=120)
        block = bytes(1 << 20)
        versions = store.batch([holdfast.Call.put(f"b/{i % 8}", block) for i in range(1500)])
        self.assertEqual({type(version) for version in versions}, {int})

    def test_a_call_ends_when_its_time_is_up(self):
        store = self.open(retry_for=OUTAGE)
        self.signal(signal.SIGSTOP, *self.ranks)
        self.addCleanup(self.signal, signal.SIGCONT, *self.ranks)
        began = time.monotonic()
        self.assertRaises(holdfast.Unavailable, store.get, "key")
        self.assertGreater(time.monotonic() - began, 2)

    def test_ctrl_c_ends_the_retrying(self):
        self.open()
        program = """if True:
            import holdfast, sys
            store = holdfast.attach()
            print("attached")
            sys.stdin.readline()
            try:
                print("putting")
                store.put("key", b"value")
            except KeyboardInterrupt:
                print("interrupted")
        """
        guest = self.start_program(program, stdin=-1, RETRY_FOR="inf")
        self.assertEqual(guest.stdout.readline(), "attached\n")
        self.signal(signal.SIGSTOP, *self.ranks)
        self.addCleanup(self.signal, signal.SIGCONT, *self.ranks)
        print(file=guest.stdin, flush=True)
        self.assertEqual(guest.stdout.readline(), "putting\n")
        time.sleep(OUTAGE)
        guest.send_signal(signal.SIGINT)
        self.assertEqual(guest.stdout.readline(), "interrupted\n")

    def test_a_bad_value_is_named(self):
        for bad in (-1, "soon", float("nan")):
            with self.assertRaisesRegex(holdfast.InvalidArgument, "retry_for"):
                holdfast.attach(self.scratch, retry_for=bad)
        guest = self.start_program("import holdfast; holdfast.attach()", RETRY_FOR="soon")
        self.assertRegex(guest.stdout.read(), "HOLDFAST_RETRY_FOR.*0 or more seconds")


class Lost(JobTest):
    size = 11

    def test_nobody_waits_for_a_lost_key(self):
        store = self.open(retry_for=600)
        for key in KEYS:
            holders = [each["rank"] for each in self.report("locate", key)["holders"]]
            if 0 not in holders:
                break
        store.put(key, b"doomed")
        self.signal(signal.SIGSTOP, *holders)
        self.signal(signal.SIGKILL, *holders)
        self.assertRaises(holdfast.Lost, store.get, key)
        self.assertRaises(holdfast.Lost, store.put, key, b"new")
        self.assertRaises(holdfast.Lost, list, store.scan("key/"))
        with holdfast.attach(self.scratch, retry_for=600) as guest:
            self.assertRaisesRegex(holdfast.Unavailable, "every copy", guest.get, key)

        (self.scratch / "first.c").write_text(FIRST_RELEASE)
        shell("cc", "first.c", "-o", "first", *LIBRARY, cwd=self.scratch)
        self.assertEqual(shell(self.scratch / "first", self.scratch, key), "-1 0 -1 4\n")
        # No rank could take the lost range's place, so nothing is left to hand over to.
        self.report("recover", "--reset-lost")
