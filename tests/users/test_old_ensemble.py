"""The arrays, checkpoints, barriers and ledgers of an earlier release's snapshot carry on."""

import itertools
import sys
import tarfile
from pathlib import Path

import numpy

import holdfast
from jobs import JobTest, eventually, run_job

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


class SeriesOfSecondFormat(OldSample):
    """A whole snapshot directory of release 0.7.0, with its claim and shared packs."""

    archive = "series-0.7.0.tar.xz"
    blocks = {f"block/{n}": b"new" * 70_000 if n == 7 else bytes([n]) * 200_000 for n in range(12)}

    def assert_has_all_words(self, ledger):
        words = {word for _, word in ledger.results()}
        self.assertEqual((len(words), ledger.progress(), ledger.failed()), (63, 63, []))
        self.assertIn(b"abab" + b"a" * 80, words)

    def assert_reads(self, store):
        self.assertTrue({key: store[key] for key in store.scan("block/")} == self.blocks)
        large = numpy.repeat(numpy.arange(9, dtype="u1"), 1 << 20)
        self.assertTrue((store.get_array("large") == large).all())
        saved = store.checkpoints("model", parts=2, keep=0)
        self.assertEqual((saved.latest(), saved.get(2, 1).tolist()), (3, [2, 1]))
        lines = [(n, b"line %d" % n) for n in range(5)]
        self.assertEqual(list(store.log("log").read()), lines)
        results = [(n, b"%d " % n * (1 + n % 2 * 50)) for n in range(40)]
        self.assertEqual(list(store.ledger("fixed", 40).results()), results)
        self.assert_has_all_words(store.growing_ledger("finished", 1))
        counts = [store.growing_ledger(name, 1).progress() for name in ("open", "retired")]
        self.assertEqual(counts, [20, 63])

    def test_it_is_read_with_no_job(self):
        self.assert_reads(holdfast.open_snapshot(self.sample))

    def test_a_job_resumes_from_it(self):
        store = self.restore()
        self.assert_reads(store)
        ledger = store.growing_ledger("open", 1)
        for task in ledger:
            word = task.payload
            more = [word + b"a" * (1 if len(word) < 4 else 80), word + b"b"]
            task.finish(word, more=more if len(word) < 5 else [])
        self.assert_has_all_words(ledger)
        store.barrier("resumed")

    def test_a_job_carries_the_series_on_and_keeps_the_archive_in_it(self):
        env = {"HOLDFAST_SNAPSHOT_DIR": self.sample, "HOLDFAST_RESTORE": self.sample}
        for _ in range(2):
            run_job(sys.executable, "-c", RESUMES, nodes=2, env=env)
        names = sorted(path.name for path in self.sample.glob("snapshot-*"))
        self.assertEqual(names, ["snapshot-000003", "snapshot-000004", "snapshot-1.partial-blocks"])
        self.assert_reads(holdfast.open_snapshot(self.sample))
        archive = holdfast.open_snapshot(self.sample / names[-1])
        self.assertEqual(archive["block/11"], self.blocks["block/11"])

    def test_only_a_ledger_from_before_a_reset_is_lost(self):
        saved = holdfast.open_snapshot(self.scratch / "after-reset")
        self.assert_has_all_words(saved.growing_ledger("after", 1))
        self.assertRaises(holdfast.Lost, saved.growing_ledger("before", 1).progress)
