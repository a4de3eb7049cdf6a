"""HOLDFAST_LIMITS, on real processes."""

import itertools
import os
import sys
from unittest import mock

import holdfast
from jobs import HOLDFAST, JobTest, eventually, run_job, shell

REFUSAL = r'"diag/" has reached its limit of 10%'
ALLOWED = 8 * (128 << 20) * 4 // 5 // 10

RESTORED = """
import holdfast, sys
with holdfast.open(retry_for=60) as store:
    assert sum(1 for _ in store.scan("diag/")) == int(sys.argv[1])
    try:
        store.put("diag/more", bytes(1000))
    except holdfast.Full as error:
        print(error)
    store.put("other", bytes(1 << 20))
"""


class Limits(JobTest):
    size = 8

    def setUp(self):
        super().setUp()
        with mock.patch.dict(os.environ, HOLDFAST_LIMITS="diag/=10%"):
            self.open(memory="128MiB", retry_for=60)
        self.numbers = itertools.count()

    def fill(self, store, size):
        """Until no range takes more. Gives the keys that were stored."""
        keys = []
        for _ in range(200):
            batch = [f"diag/{next(self.numbers)}" for _ in range(64)]
            puts = [store.put_async(key, os.urandom(size)) for key in batch]
            before = len(keys)
            for key, put in zip(batch, puts):
                try:
                    put.wait()
                    keys.append(key)
                except holdfast.Full as error:
                    self.assertRegex(str(error), REFUSAL)
            if len(keys) == before:
                return keys
        raise AssertionError("it is never full")

    def assert_others_go_on(self, name):
        for number in range(20):
            self.store.put(f"{name}/{number}", bytes(1 << 20))
        self.assertEqual(sum(task.finish() for task in self.store.ledger(name, 100)), 100)

    def test_a_block_that_is_dearer_than_a_ranges_share_fits(self):
        self.store.put("diag/block", bytes(8 << 20))
        self.assertGreater(self.status()["limits"][0]["used_bytes"], ALLOWED // self.size)
        self.assertLess(len(self.fill(self.store, 8 << 20)), self.size)
        self.assert_others_go_on("other")

    def test_it_holds_for_blocks_and_small_values_through_repair_and_a_restore(self):
        guest = holdfast.attach(self.scratch, retry_for=60)
        self.addCleanup(guest.close)
        blocks = self.fill(self.store, 1 << 20)
        self.assertGreater(len(blocks), 30)
        keys = blocks + self.fill(guest, 8000)
        (limit,) = self.status()["limits"]
        self.assertEqual(limit["key"], "diag/")
        self.assertAlmostEqual(limit["allowed_bytes"], ALLOWED, delta=100)
        self.assertTrue(0.99 * ALLOWED < limit["used_bytes"] <= ALLOWED, limit)
        self.assertRegex(shell(HOLDFAST, "status", "--dir", self.scratch), r"limit +diag/ takes")
        self.assert_others_go_on("first")

        for rank in 3, 4:
            self.ranks[rank].kill()
            self.assertEqual(self.fill(guest, 100_000), [])
        eventually(lambda: self.status()["verdict"] == "safe", 120)
        self.assertEqual(self.fill(guest, 1 << 20), [])
        self.store.put(blocks[0], bytes(1 << 20))
        self.assert_others_go_on("second")

        self.store.snapshot(self.scratch / "saved").wait()
        settings = {"HOLDFAST_RESTORE": self.scratch / "saved", "HOLDFAST_LIMITS": "diag/=1MiB"}
        output = run_job(sys.executable, "-c", RESTORED, len(keys), nodes=4, env=settings)
        self.assertEqual(output.count("has reached its limit of 1MiB"), 4, output)

        self.store.erase_prefix("diag/").wait()
        self.assertEqual(self.status()["limits"][0]["used_bytes"], 0)
        self.assertGreater(len(self.fill(self.store, 1 << 20)), 20)
