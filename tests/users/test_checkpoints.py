"""Checkpoints with named fields, files, background puts and a changing number of parts."""

import os
import signal
import sys

import numpy
from numpy.testing import assert_array_equal

import holdfast
from jobs import BUILD, JobTest, shell

MIB = 1 << 20

# Each start shares the same cells among another number of parts, and is killed in mid-save.
MODEL = """
import holdfast, numpy, os
parts = PARTS
saved = holdfast.attach(retry_for=60).checkpoints("model", parts)
step = saved.resume_alone() or 0
cells = numpy.arange(1_500_000, dtype="u8")
if step:
    old = [saved.get_fields(step, part) for part in range(saved.parts_of(step))]
    assert all(part["note"] == b"step %d" % step for part in old)
    cells = numpy.concatenate([part["cells"] for part in old])
for step in range(step + 1, 13):
    cells = cells * 31 + numpy.roll(cells, 1)
    for part, own in enumerate(numpy.array_split(cells, parts)):
        saved.start_put_fields(step, part, {"cells": own, "note": b"step %d" % step})
    if step == 3 * parts < 12:
        os.kill(os.getpid(), 9)
"""


class Parts(JobTest):
    size = 1

    def test_fields_come_back_as_they_were_put_also_from_a_snapshot(self):
        store = self.open(retry_for=60)
        large = numpy.asfortranarray(numpy.arange(3.0 * MIB).reshape(3, -1))
        given = {"note": b"a\0b", "h": large, "t": 3.5, "é/ ": ["ab", "c"], "none": b"", "no": []}
        store.checkpoints("model").put_fields(1, 0, given)
        store.snapshot(self.scratch / "saved").wait()
        for source in store, holdfast.open_snapshot(self.scratch / "saved"):
            saved = source.checkpoints("model", keep=0)
            self.assertEqual(saved.field_names(1, 0), list(given))
            for name, value in saved.get_fields(1, 0).items():
                assert_array_equal(value, given[name], strict=True)
            self.assertIs(type(saved.get_field(1, 0, "note")), bytes)
            index = numpy.s_[1:, ::-70_001]
            assert_array_equal(saved.get_field(1, 0, "h", index), large[index])
            assert_array_equal(saved.get_field(1, 0, "h", out=numpy.zeros(large.shape)), large)
            self.assertIsNone(saved.get_fields(2, 0))
            self.assertIsNone(saved.get_field(2, 0, "h"))

    def test_bad_input_is_refused_and_changes_nothing(self):
        store = self.open(retry_for=60)
        saved = store.checkpoints("model")
        reader = store.confined(read_only=True).checkpoints("model")
        saved.put(1, 0, 1.5)
        saved.put_fields(2, 0, {"h": [1]})
        os.mkfifo(self.scratch / "pipe")
        for call, words in (
            (lambda: saved.put_fields(3, 0, {}), "no fields"),
            (lambda: saved.put_fields(3, 0, [1]), "give a dict"),
            (lambda: saved.put_fields(3, 0, {1: [1]}), "give a str"),
            (lambda: saved.put_fields(3, 0, {"": [1]}), "1 to 255"),
            (lambda: saved.start_put_fields(3, 0, {"h": [1], "u": None}), "field 'u'"),
            (lambda: saved.start_put(3, 1, [1]), "0 to 0"),
            (lambda: reader.start_put(3, 0, [1]), "only be read"),
            (lambda: saved.put_file(3, 0, self.scratch / "absent"), "No such file"),
            (lambda: saved.put_file(3, 0, self.scratch / "pipe"), "not a regular file"),
            (lambda: saved.get_file(2, 0, self.scratch / "pipe", "h"), "not a regular file"),
            (lambda: saved.get_file(2, 0, self.scratch / "no/file", "h"), "cannot write"),
            (lambda: saved.get_field(2, 0, "u"), 'no field "u"; it has 1: "h"'),
            (lambda: saved.get_field(2, 0, "h", dtype="f4"), "cannot be read as f4"),
            (lambda: saved.get_field(1, 0, "h"), "has no fields"),
            (lambda: saved.get(2, 0), "get_field"),
        ):
            self.assertRaisesRegex(holdfast.Error, words, call)
        saved.wait()
        self.assertEqual(saved.latest(), 2)

    def test_a_file_is_replaced_whole_or_left_alone(self):
        saved, folder = self.open(retry_for=60).checkpoints("model"), self.scratch / "run"
        folder.mkdir()
        file, link, contents = folder / "restart.nc", folder / "link", os.urandom(9 * MIB)
        file.write_bytes(contents)
        link.symlink_to(file)
        saved.put_file(1, 0, file)
        file.write_bytes(b"old")
        self.assertFalse(saved.get_file(2, 0, file))
        disk_is_full = f"""
import holdfast, resource
saved = holdfast.attach("{self.scratch}", retry_for=60).checkpoints("model")
resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
saved.get_file(1, 0, "{file}")"""
        self.assertIn("File too large", shell(sys.executable, "-c", disk_is_full, code=1))
        self.assertEqual(file.read_bytes(), b"old")
        self.assertTrue(saved.get_file(1, 0, link))
        self.assertTrue(file.read_bytes() == contents)
        self.assertEqual(sorted(folder.iterdir()), [link, file])

    def test_a_background_failure_reaches_wait_or_the_next_put_or_close(self):
        store = self.open(retry_for=60)
        for hear in "wait", "put", "close":
            guest = holdfast.attach(self.scratch, retry_for=60)
            saved = guest.checkpoints("model")
            saved.resume_alone()
            store.checkpoints("model").resume_alone()
            saved.start_put(4, 0, [1])
            kind = holdfast.Error if hear == "close" else holdfast.Conflict
            with self.assertRaisesRegex(kind, "background put of part 0 of step 4"):
                if hear == "wait":
                    saved.wait()
                elif hear == "put":
                    saved.start_put(5, 0, [1])
                else:
                    del saved
                    guest.close()
            guest.close()
        unheard = f"""
import holdfast
store = holdfast.attach("{self.scratch}", retry_for=60)
old, new = store.checkpoints("model"), store.checkpoints("model")
old.resume_alone(), new.resume_alone(), old.start_put(4, 0, [1])"""
        self.assertIn("background put", shell(sys.executable, "-c", unheard, code=1))

    def test_each_form_of_resume_goes_back(self):
        store = self.open(retry_for=60)
        saved = store.checkpoints("model", keep=100)
        for step in range(-1, 70):
            saved.put(step, 0, [step])
        self.assertEqual(saved.steps(), list(range(-1, 70)))
        for bad in 2.5, "3", 1 << 70, False, numpy.False_:
            with self.assertRaisesRegex(holdfast.InvalidArgument, "at_most"):
                saved.resume_alone(at_most=bad)
        self.assertEqual(saved.resume_alone(at_most=numpy.int32(60)), 60)
        self.assertRaisesRegex(holdfast.InvalidArgument, "at_most", saved.put, 59, 0, [0])
        self.assertEqual(saved.resume_all(at_most=50), 50)
        self.assertEqual(saved.resume(1, at_most=40), 40)
        member = "import holdfast; holdfast.attach(retry_for=60).checkpoints('model')"
        settings = {"HOLDFAST_DIR": self.scratch, "HOLDFAST_LIFE": 2}
        shell(sys.executable, "-c", f"{member}.resume_member(at_most=1)", env=settings)
        store.snapshot(self.scratch / "saved").wait()
        for source in store, holdfast.open_snapshot(self.scratch / "saved"):
            self.assertEqual(source.checkpoints("model", keep=0).steps(), [-1, 0, 1])
        self.assertEqual(saved.resume_alone(at_most=0), 0)
        self.assertIsNone(saved.resume_alone(at_most=-2))
        self.assertEqual(saved.steps(), [])

    def test_fortran_reads_and_writes_the_same_fields(self):
        saved, grid = self.open(retry_for=60).checkpoints("model"), numpy.arange(12.0).reshape(3, 4)
        saved.put_fields(1, 0, {"grid": grid, "time": 2.5, "note": b"a\0b"})
        settings = {"HOLDFAST_DIR": self.scratch, "HOLDFAST_RETRY_FOR": 60}
        shell(BUILD / "bin/fortran_checkpoints", env=settings, cwd=self.scratch)
        self.assertEqual(saved.parts_of(saved.latest()), 3)
        fields = saved.get_fields(2, 0)
        assert_array_equal(fields.pop("section"), grid[:, 1::2])
        self.assertEqual(fields, {"time": 3.5, "note": b"a\0b ", "restart": b"a\0b"})
        assert_array_equal(saved.get(2, 1), grid)
        self.assertEqual((self.scratch / "copy.bin").read_bytes(), b"a\0b")


class UnderFire(JobTest):
    def test_a_model_ends_with_the_same_bits_through_kills_a_lost_node_and_a_pause(self):
        store = self.open(retry_for=60)
        for parts in 1, 2, 3, 4:
            model = self.start_program(MODEL.replace("PARTS", str(parts)))
            if parts in (2, 3):
                self.signal(signal.SIGKILL if parts == 2 else signal.SIGSTOP, parts)
            output = model.stdout.read()
            self.signal(signal.SIGCONT, 3)
            self.assertEqual(model.wait(), 0 if parts == 4 else -9, output)
        cells = numpy.arange(1_500_000, dtype="u8")
        for _ in range(12):
            cells = cells * 31 + numpy.roll(cells, 1)
        saved = store.checkpoints("model", 4)
        got = [saved.get_field(12, part, "cells") for part in range(4)]
        assert_array_equal(numpy.concatenate(got), cells)
