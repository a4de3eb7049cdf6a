"""More calls than memory has room for make their callers wait."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import holdfast
from holdfast import Call
from jobs import JobTest, eventually

MIB = 1 << 20
BUDGET = 128 * MIB
# It stops itself with answers on their way.
STOPPING_GUEST = """
import os, signal, holdfast
queue = holdfast.attach().queue()
queue.submit([holdfast.Call.get(f"block/{n % 4}") for n in range(200)])
queue.collect()
os.kill(os.getpid(), signal.SIGSTOP)
"""


def peak_bytes():
    status = Path("/proc/self/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


def stored(store, key, value):
    return eventually(lambda: store.put(key, value))


class Floods(JobTest):
    size = 1

    def setUp(self):
        super().setUp()
        self.open(memory=str(BUDGET))
        self.block = os.urandom(8 * MIB)
        Path("/proc/self/clear_refs").write_text("5")  # Forgets the peak so far.
        self.before = peak_bytes()

    def test_a_task_of_2_gib_keeps_within_the_budget(self):
        results = self.store.batch_async([Call.put("key", self.block)] * 256).wait()
        self.assertIsInstance(results[0], int)
        self.assertLessEqual({type(result) for result in results}, {int, holdfast.Unavailable})
        self.assertLess(peak_bytes() - self.before, BUDGET)

    def test_stopped_guests_keep_within_it_and_hold_up_no_other(self):
        for number in range(4):
            stored(self.store, f"block/{number}", self.block)
        for _ in range(3):
            env = {**os.environ, "HOLDFAST_DIR": str(self.scratch)}
            stopped = subprocess.Popen([sys.executable, "-c", STOPPING_GUEST], env=env)
            self.addCleanup(stopped.wait)
            self.addCleanup(stopped.kill)
            self.assertEqual(os.WSTOPSIG(os.waitpid(stopped.pid, os.WUNTRACED)[1]), signal.SIGSTOP)
        with holdfast.attach(self.scratch) as guest:
            stored(guest, "block/0", self.block[::-1])
            self.assertTrue(eventually(lambda: guest.get("block/0")).value == self.block[::-1])
        self.assertLess(peak_bytes() - self.before, BUDGET)

    def test_the_largest_value_gets_through(self):
        largest = self.block * 8
        with holdfast.attach(self.scratch) as guest:
            for store in (self.store, guest):
                stored(store, "key", largest)
                self.assertTrue(eventually(lambda: store.get("key")).value == largest)  # noqa: B023
