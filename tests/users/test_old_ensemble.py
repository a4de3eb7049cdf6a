"""The arrays, checkpoints, barriers and ledgers of an earlier release's snapshot carry on."""

import itertools
import tarfile
from pathlib import Path

import numpy

import holdfast
from jobs import JobTest, eventually

RESUMES = """
import holdfast
with holdfast.open() as store:
    store.barrier("resumed")
"""


class OldSample(JobTest):
    size = 3

    def setUp(self):
        super().setUp()
        with tarfile.open(Path(__file__).with_name(self.archive)) as archive:
            archive.extractall(self.scratch)
        self.sample = self.scratch / "sample"

    def restore(self):
        for rank in 1, 2:
            self.start_rank(rank, RESUMES, RESTORE=self.sample)
        place = {"rank": 0, "size": 3, "node": "node0", "address": "127.0.0.1", "log": "off"}
        store = holdfast.open(self.scratch, restore=self.sample, retry_for=60, **place)
        self.addCleanup(store.close)
        return store


class FirstFormat(OldSample):
    archive = "ensemble-format-1.tar.xz"

    def assert_reads(self, store):
        self.assertEqual(store.get_array("small").tolist(), [[0, 1, 2], [3, 4, 5]])
        large = numpy.repeat(numpy.arange(9, dtype="u1"), 1 << 20)
        self.assertTrue((store.get_array("large") == large).all())
        saved = store.checkpoints("model", parts=2, keep=0)
        self.assertEqual(saved.latest(), 3)
        self.assertEqual([saved.get(step, 0) for step in (1, 4)], [None, None])
        parts = [saved.get(step, part).tolist() for step in (2, 3) for part in (0, 1)]
        self.assertEqual(parts, [[1, 2, 0], [1, 2, 1], [2, 3, 0], [2, 3, 1]])
        self.assertEqual(store.checkpoints("single", keep=0).get(7, 0), [7])

    def test_it_is_read_with_no_job(self):
        self.assert_reads(holdfast.open_snapshot(self.sample))

    def test_a_job_resumes_from_it(self):
        store = self.restore()
        self.assert_reads(store)
        self.assertEqual(store.barrier("resumed"), [0, 1, 2])

        saved = store.checkpoints("model", parts=2)
        saved.put(saved.resume_alone() + 1, 1, [3])
        self.assertEqual(saved.latest(), 3)
        saved.put(4, 0, [3])
        self.assertEqual([saved.get(4, 0), saved.get(2, 0)], [[3], None])
        self.assertEqual(saved.get(3, 1).tolist(), [2, 3, 1])

        ledger = store.ledger("open", 200)
        self.assertEqual(ledger.progress(), 100)
        wanted = [b"%d " % index * (1 + index % 2 * 50) for index in range(200)]
        self.assertEqual(sum(task.finish(wanted[task.index]) for task in ledger), 100)
        self.assertEqual([ledger.result(index) for index in range(200)], wanted)
        retired = store.ledger("retired", 10)
        self.assertEqual((list(retired), retired.progress()), ([], 1))

        del store["large"]
        eventually(lambda: store.status()["data"]["bytes"] < 1 << 20)


class SecondFormatOfCheckpoints(OldSample):
    archive = "checkpoints-format-2.tar.xz"

    def assert_reads(self, store):
        for mode in "named", "inferred":
            saved = store.checkpoints(mode, parts=3, keep=0)
            self.assertEqual([saved.latest(), saved.get(1, 1), saved.get(4, 1)], [3, None, None])
            for step, part in itertools.product((2, 3), range(3)):
                self.assertEqual(saved.get(step, part).tolist(), [step - 1, step, part])
        self.assertEqual(store.checkpoints("single").get(7, 0).tobytes(), b"\7" * (9 << 20))

    def test_it_is_read_with_no_job(self):
        self.assert_reads(holdfast.open_snapshot(self.sample))

    def test_a_job_resumes_from_it(self):
        store = self.restore()
        self.assert_reads(store)
        for mode in "named", "inferred":
            saved = store.checkpoints(mode, parts=3)
            self.assertEqual(saved.resume(1), 3)
            for part in 0, 2, 1:
                self.assertEqual(saved.latest(), 3)
                saved.put(4, part, [part])
            self.assertEqual([saved.get(4, 1), saved.get(2, 1)], [[1], None])
            self.assertEqual(saved.get(3, 2).tolist(), [2, 3, 2])
        single = store.checkpoints("single", keep=1)
        single.put(single.latest() + 1, 0, [8])
        eventually(lambda: store.status()["data"]["bytes"] < 1 << 20)
