"""Checks slices, `holdfast erase`, checkpoints' fields, Zarr, the log and confined handles while
nodes are killed, paused and restarted, and across a snapshot and a restore at another size.

    PYTHONPATH=build/python python tests/science/under_faults/lab_run.py [--seed 1]

It needs the environment of tests/science. If a promise is broken, it keeps the record and fails.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import contents
from clients import PREFIX, Client
from verdicts import broken_promises

import holdfast

HOLDFAST = os.environ.get("HOLDFAST_BUILD", "build") + "/bin/holdfast"
NODES = 10


class Lab:
    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="hf-lab-")
        self.settings = {"dir": self.root + "/job", "address": "127.0.0.1", "log": "off"}
        self.settings |= {"memory": "1GiB"}
        self.processes, self.numbers, self.is_over = [], itertools.count(), threading.Event()
        self.snapshots = {}

    def env(self, **more):
        own = {f"HOLDFAST_{k.upper()}": str(v) for k, v in (self.settings | more).items()}
        return {**os.environ, **own, "OPENBLAS_NUM_THREADS": "1"}

    def start(self, is_patient, *works, **settings):
        name = f"{'patient' if is_patient else 'hasty'}{next(self.numbers)}"
        script = Path(__file__).with_name("clients.py")
        command = [sys.executable, "-B", script, self.root, name, str(90 * is_patient), *works]
        self.processes.append(subprocess.Popen(command, env=self.env(**settings)))
        return self.processes[-1]

    def rank(self, rank, size=NODES, is_idle=False):
        works = [["read_values"], ["append", "finish_tasks"], ["append"], ["read_values"]]
        place = {"rank": rank, "size": size, "node": f"n{rank}", "domain": f"d{rank // 2}"}
        return self.start(rank % 2, *([] if is_idle else works[rank % 4]), **place)

    def model(self, life):
        return [self.start(True, f"model:{life}:{part}") for part in range(contents.parts_in(life))]

    def tool(self, *words):
        done = subprocess.run([HOLDFAST, *words], env=self.env(), capture_output=True, text=True)
        if done.returncode in (1, 4):
            raise holdfast.Unavailable(done.stderr)
        return done.returncode, done.stdout

    def attach(self):
        return holdfast.attach(self.settings["dir"], retry_for=90, timeout=120)

    def erase_cycles(self, store):
        operator = Client(store, self.root, "operator")
        for cycle in itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.count()):
            old, neighbours = store.confined(f"old/{cycle}/"), [f"old/{cycle}", f"old/{cycle}x/a"]
            for n in range(30):
                old.put(f"key/{n}", contents.value(n % 3))
            for key in [f"old/{cycle}/array", *neighbours]:
                store.put_array(key, contents.array(10 if key != neighbours[1] else 4))
            old.log("log").append(b"")
            old.checkpoints("model").put_fields(1, 0, contents.fields(0, 1, 0))
            next(old.ledger("tasks", 1)).finish(bytes(5000))
            with operator.call("erase_prefix", None):
                assert self.tool("erase", "--prefix", f"old/{cycle}/")[0] == 0
                assert all(key in store for key in neighbours)
                assert not (list(old) or old.log("log").end() or old.checkpoints("model").latest())
                left = self.tool("du", f"old/{cycle}/")[1]
                assert left.split()[-3:] == ["0", "0", "(total)"], left
            with operator.call("erase", None):
                key, version = neighbours[0], store.stat(neighbours[0]).version
                assert self.tool("erase", key, "--if-version", str(version + 1))[0] == 3
                assert [self.tool("erase", key)[0] for _ in range(2)] == [0, 2]
                assert key not in store
            store.erase_prefix("old/").wait()
            time.sleep(0.5)

    def save(self, store):
        saver = Client(store, self.root, "saver")
        while not self.is_over.wait(15):
            path = f"{self.root}/saved{next(self.numbers)}"
            with saver.call("snapshot", None) as line:
                self.tool("snapshot", path)
                self.snapshots[path] = {"began": line["began"], "ended": time.monotonic()}

    def apply_faults(self, ranks, dice, seconds):
        end, faults, model = time.monotonic() + seconds, Counter(), []
        for life in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            end_all(model)
            model = self.model(life)
            time.sleep(dice.uniform(2, 4))
            self.await_safety()
            kind, domain = dice.choice(["kill", "pause", "pause most"]), dice.randrange(NODES // 2)
            victims = dice.choice([dice.sample(range(NODES), 2), [2 * domain, 2 * domain + 1]])
            victims = dice.sample(range(NODES), 6) if kind == "pause most" else victims
            faults[kind] += 1
            for victim in victims:
                ranks[victim].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(dice.uniform(0.3, 4))
            for victim in victims:
                if kind == "kill":
                    ranks[victim] = self.rank(victim)
                else:
                    ranks[victim].send_signal(signal.SIGCONT)
        return dict(faults, lives=life + 1)

    def await_safety(self):
        with self.attach() as store:
            for _ in range(200):
                status = store.status(0.3)
                if status["verdict"] == "safe" and status["ranks"]["up"] == NODES:
                    return
        raise AssertionError(f"the job is not safe again: {status}")

    def read_saved(self, store, name, instant):
        reader = Client(store, self.root, "patient-" + name)
        reader.instant = instant
        reader.read_all()
        with reader.call("scan", None):
            assert all(key.startswith((PREFIX, "old/")) for key in store)

    def play(self, dice, seconds):
        ranks = [self.rank(rank) for rank in range(NODES)]
        with self.attach() as store:
            self.start(True, "write_values", "write_regions", "finish_tasks")
            self.start(True, "follow", "read_rest", "read_values")
            self.start(False, "append", "append", "read_rest", "read_values")
            watcher = Client(store, self.root, "watcher")

            def watched(work):
                with watcher.call("thread", work.__name__):
                    work(store)

            threads = [
                threading.Thread(target=watched, args=[work], daemon=True)
                for work in (self.erase_cycles, self.save)
            ]
            for thread in threads:
                thread.start()
            print("faults:", self.apply_faults(ranks, dice, seconds))
            self.is_over.set()
            for thread in threads:
                thread.join()
        end_all(self.processes[::-1])
        for path, instant in self.snapshots.items():
            saved = holdfast.open_snapshot(path)
            self.read_saved(saved, Path(path).name, instant)
            assert sorted(self.tool("scan", "--snapshot", path)[1].split()) == sorted(saved)
        self.settings |= {"dir": self.root + "/restored", "restore": path}
        for rank in range(8):
            self.rank(rank, 8, is_idle=True)
        with self.attach() as store:
            self.read_saved(store, "restored", instant)


def end_all(processes):
    for number in signal.SIGSTOP, signal.SIGKILL:
        for process in processes:
            process.send_signal(number)
    for process in processes:
        process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    given = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    lab = Lab()
    try:
        lab.play(random.Random(given.seed), given.seconds)
    finally:
        end_all(lab.processes)
    texts = [path.read_text() for path in Path(lab.root).glob("*.calls")]
    calls = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    ended = Counter(f"{c['kind']} {c['status']}" for c in calls if c["status"] != "begun")
    print("calls:", json.dumps(dict(sorted(ended.items()))))
    broken = broken_promises(calls)
    for what, count in Counter(what for what, _ in broken).items():
        print(f"BROKEN, {count} times: {what}: {str(dict(broken)[what])[:1000]}")
    if broken:
        sys.exit(f"the record is in {lab.root}")
    shutil.rmtree(lab.root)


if __name__ == "__main__":
    main()
