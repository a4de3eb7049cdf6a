"""A rank or a guest that makes calls and records them: clients.py FOLDER NAME RETRY_FOR WORK...

Writers use a confined handle, and readers a read-only one.
"""

import contextlib
import itertools
import json
import os
import pickle
import random
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

import contents
import numpy

import holdfast

PREFIX, KEYS, REGIONS, REGION = "lab/", 2, 3, 60_000


class Client:
    def __init__(self, store, folder, name):
        self.name, self.folder = name, Path(folder)
        self.store = store.confined(PREFIX)
        self.reader = store.confined(PREFIX, read_only=True)
        self.file = os.open(f"{folder}/{name}.calls", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.instant = {}  # For a snapshot, the times between which it was taken.

    @contextlib.contextmanager
    def call(self, kind, key, **sent):
        """Records a call as it begins and as it ends. The body adds what came back."""
        line = {"who": self.name, "kind": kind, "key": key, "began": time.monotonic(), **sent}
        os.write(self.file, json.dumps({**line, "status": "begun"}).encode() + b"\n")
        try:
            yield line
            line["status"] = "ok"
        except Exception as error:
            line.update(status=type(error).__name__, text=traceback.format_exc()[-600:])
        line = {**line, "ended": time.monotonic(), **self.instant}
        os.write(self.file, json.dumps(line).encode() + b"\n")

    def write(self, kind, key, stamp, write, *arguments):
        with self.call(kind, key, writes=stamp) as line:
            line["version"] = write(*arguments)

    def write_values(self):
        for stamp in itertools.count(1):
            for n in range(KEYS):
                key = f"array/{n}"
                self.write(
                    "put_array",
                    key,
                    stamp + n,
                    self.store.put_array,
                    key,
                    contents.array(stamp + n),
                )
                key = f"value/{n}"
                self.write("put", key, stamp + n, self.store.put, key, contents.value(stamp + n))
            time.sleep(0.05)

    def read_slice(self, n):
        def axis():
            low, high, step = random.randrange(20), -random.randrange(1, 20), random.choice([1, 7])
            return random.choice(
                [low, high, slice(low, high, step), slice(high, low, -step), slice(low, low + 3)]
            )

        key, index = f"array/{n}", (axis(), axis())
        with self.call("slice", key, index=str(index), saw=0) as line:
            if (got := self.reader.get_array(key, index)) is not None:
                line["saw"] = contents.stamp_of(got.flat[0])
                assert numpy.array_equal(got, contents.array(line["saw"])[index])
        with self.call("stat", key, version=0) as line:
            if got := self.reader.stat(key):
                line.update(version=got.version, size=got.size, shape=got.shape)

    def read_range(self, n):
        offset = random.choice([1, -1]) * int(2 ** random.uniform(0, 21.3))
        key, size = f"value/{n}", int(2 ** random.uniform(0, 21.3))
        with self.call("range", key, offset=offset, size=size, version=0) as line:
            if got := self.reader.get_range(key, offset, size):
                line.update(version=got.version, whole=got.whole_size, crc=zlib.crc32(got.view))

    def model(self, life, part):
        life, part = int(life), int(part)
        saved = self.store.checkpoints("model", contents.parts_in(life))
        with self.call("resume", "model", life=life) as line:
            line["saw"] = saved.resume(life) or 0
        self.read_step(saved, line["saw"])
        path = self.folder / f"{self.name}.restart"
        for step in itertools.count(line["saw"] + 1):
            fields = contents.fields(life, step, part)
            path.write_bytes(fields["file"])
            with self.call("part", "model", life=life, step=step, part=part):
                saved.start_put_fields(step, part, {**fields, "file": path})
                fields["h"][...] = 0
                path.write_bytes(b"the model has moved on")
                saved.wait()
            time.sleep(0.2)
            while (saved.latest() or 0) < step:
                time.sleep(0.05)

    def read_step(self, saved, step):
        path = self.folder / f"{self.name}.read"
        with self.call("step", "model", step=step, lives=[]) as line:
            parts = saved.parts_of(step) or 0
            for part in range(parts):
                if (got := saved.get_fields(step, part)) is None:
                    break
                line["lives"].append(life := int(got["life"]))
                right = contents.fields(life, step, part)
                assert list(got) == list(right) and parts == contents.parts_in(life)
                assert numpy.array_equal(got["h"], right["h"])
                assert (got["note"], got["file"]) == (right["note"], right["file"])
                column = saved.get_field(step, part, "h", numpy.s_[::-2, 5])
                assert column is None or numpy.array_equal(column, right["h"][::-2, 5])
                assert not saved.get_file(step, part, path) or path.read_bytes() == right["file"]
            assert 0 < parts == len(line["lives"]) or step == 0 or saved.latest() >= step + 2

    def read_checkpoint(self):
        with self.call("latest", "model") as line:
            saved = self.reader.checkpoints("model")
            line["saw"] = saved.latest() or 0
        if line.get("saw"):
            self.read_step(saved, line["saw"])

    def append(self):
        for count in itertools.count():
            line, name = {}, f"{self.name}:{threading.get_native_id()}:{count}"
            while "position" not in line:
                with self.call("append", "log", record=name) as line:
                    line["position"] = self.store.log("log").append(contents.record(name))
                time.sleep(0.01)

    def follow(self):
        log = self.reader.log("log")
        records = log.follow(0, timeout=None)
        while True:
            with self.call("follow", "log") as line:
                line["position"], got = next(records)
                line["record"] = got.split()[0].decode()
                assert got == contents.record(line["record"])
            if line.get("position", 0) % 500 == 499:
                with self.call("trim", "log"):
                    self.store.log("log").trim(line["position"] - 100)
                    assert log.first() == line["position"] - 100

    def read_log(self):
        with self.call("log", "log") as line:
            log = self.reader.log("log")
            first, line["end"] = log.first(), log.end()
            line["records"] = [(at, got.split()[0].decode()) for at, got in log.read(first)]
            assert [at for at, _ in line["records"]] == list(range(first, line["end"]))

    def finish_tasks(self):
        for cycle in itertools.count():
            for task in self.store.ledger(f"tasks/{cycle}", contents.TASKS, lease=2):
                with self.call("finish", f"tasks/{cycle}", task=task.index) as line:
                    line["won"] = task.finish(contents.result(self.name, task.index))
                self.store.put("cycle", b"%d" % cycle)
                time.sleep(0.05)

    def read_results(self):
        with self.call("results", None, results=[]) as line:
            if cycle := self.reader.get("cycle"):
                line["key"] = f"tasks/{int(cycle.value)}"
                for index, got in self.reader.ledger(line["key"], contents.TASKS).results():
                    line["results"].append((index, writer := got.split()[0].decode()))
                    assert got == contents.result(writer, index)

    def write_regions(self):
        import zarr

        array = zarr.create_array(
            pickle.loads(pickle.dumps(self.store.zarr("zarr"))),
            shape=(REGIONS, REGION),
            shards=(1, REGION),
            chunks=(1, REGION // 10),
            dtype="i8",
            compressors=None,
        )
        for stamp in itertools.count(1):
            row, region = stamp % REGIONS, contents.words(stamp, REGION)
            self.write("zarr_put", f"zarr/{row}", stamp, array.__setitem__, row, region)
            time.sleep(0.1)

    def read_region(self, row):
        import zarr

        with self.call("zarr", f"zarr/{row}", saw=0) as line:
            if "zarr/zarr.json" in self.reader:
                start = random.randrange(REGION)
                got = zarr.open_array(self.reader.zarr("zarr"), mode="r")[row, start : start + 9000]
                line["saw"] = stamp = contents.stamp_of(got[0])
                # Zarr reads each chunk by itself, so they may be of several writes.
                assert not stamp or numpy.array_equal(got % 2**32, range(start, start + len(got)))

    def misuse(self):
        with self.call("refusal", None), contextlib.suppress(holdfast.InvalidArgument):
            random.choice(
                [
                    lambda: self.reader.put("value/0", b""),
                    lambda: self.reader.erase_array("array/0"),
                    lambda: self.reader.erase_prefix("model"),
                    lambda: self.reader.log("log").append(b""),
                    lambda: self.reader.checkpoints("model").resume_alone(),
                ]
            )()
            raise AssertionError("a read-only handle wrote")

    def read_values(self):
        while True:
            self.read_slice(random.randrange(KEYS))
            self.read_range(random.randrange(KEYS))
            time.sleep(0.02)

    def read_rest(self):
        while True:
            self.read_checkpoint()
            self.read_results()
            self.read_region(random.randrange(REGIONS))
            self.misuse()
            time.sleep(0.1)

    def read_all(self):
        for n in range(10 * KEYS):
            self.read_slice(n % KEYS)
            self.read_range(n % KEYS)
            self.read_region(n % REGIONS)
        self.read_checkpoint()
        self.read_results()
        self.read_log()

    def work(self, method, *arguments):
        with self.call("thread", method):
            getattr(self, method)(*arguments)


if __name__ == "__main__":
    folder, name, retry_for, *works = sys.argv[1:]
    begin = holdfast.open if "HOLDFAST_RANK" in os.environ else holdfast.attach
    client = Client(begin(retry_for=float(retry_for), timeout=120), folder, name)
    for work in works:
        threading.Thread(target=client.work, args=work.split(":")).start()
    threading.Event().wait()
