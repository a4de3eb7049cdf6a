"""The log, and a ledger's results in bulk, on real processes."""

import itertools
import signal
import subprocess
import sys

import holdfast
from jobs import BUILD, JobTest, Test, eventually, run_job

WRITER = """
import holdfast, os, sys
log = holdfast.attach(retry_for=60).log("out")
for count, _ in enumerate(sys.stdin):
    record = f"{os.getpid()}/{count}"
    print(log.append(record.encode()), record)
"""


class Following(JobTest):
    def test_a_follower_misses_nothing_as_writers_and_holders_die(self):
        log = self.open(retry_for=60).log("out")
        writers = [self.start_program(WRITER, stdin=subprocess.PIPE) for _ in range(3)]
        follower, seen, told = log.follow(), [], []
        for victim in (writers[0], self.ranks[1], self.ranks[2]):
            alive = [writer for writer in writers if writer.poll() is None]
            for writer in alive:
                print("\n" * 99, file=writer.stdin, flush=True)
            seen += itertools.islice(follower, 20)
            victim.kill()
            victim.wait()
            for writer in alive:
                told += itertools.islice(writer.stdout, 100)
            seen += itertools.islice(follower, log.end() - len(seen))
        self.assertEqual([position for position, _ in seen], list(range(len(seen))))
        self.assertEqual(len({record for _, record in seen}), len(seen))
        told = [line.split() for line in told if line.endswith("\n")]
        self.assertGreaterEqual(len(told), 600)
        for position, record in told:
            self.assertEqual(seen[int(position)][1].decode(), record)

    def test_repeats_through_a_pause_add_one_record(self):
        store = self.open()
        self.signal(signal.SIGSTOP, *self.ranks)
        for count in itertools.count():
            try:
                store.log("out").append(b"%d" % count)
            except (holdfast.Unknown, holdfast.Unavailable):
                break
        self.signal(signal.SIGCONT, *self.ranks)
        self.assertEqual(eventually(lambda: [store.log("out").append(b"%d" % count)]), [count])
        self.assertEqual(eventually(store.log("out").end), count + 1)

    def test_trimming_frees_a_full_store(self):
        log = self.open(memory="32MiB", retry_for=60).log("out")
        with self.assertRaises(holdfast.Full):
            for _ in range(4096):
                log.append(bytes(16384))
        end = log.end()
        log.trim(end - 1)
        self.assertEqual(log.first(), end - 1)
        self.assertEqual(log.append(bytes(16384)), end)
        with self.assertRaisesRegex(holdfast.Trimmed, f"begins at {end - 1}"):
            next(log.follow())

    def test_bad_input_and_an_erased_log_are_refused(self):
        store = self.open(retry_for=60)
        log = store.log("out")
        self.assertEqual([log.append(b""), log.append(b"\0")], [0, 1])
        for cause, call in {
            "at most 16384": lambda: log.append(bytes(16385)),
            "count from 0": lambda: list(log.read(-1)),
            "ends at 2": lambda: log.trim(3),
            "1 to 900": lambda: store.log(""),
        }.items():
            self.assertRaisesRegex(holdfast.InvalidArgument, cause, call)
        self.assertEqual(list(log.read()), [(0, b""), (1, b"\0")])
        self.assertEqual([*log.read(1, 1), *log.read(7), *store.scan()], [])
        follower = log.follow(2, timeout=0.01)
        self.assertRaises(holdfast.Timeout, next, follower)
        log.append(b"late")
        self.assertEqual(next(follower), (2, b"late"))
        store.erase_prefix("out").wait()
        self.assertEqual([log.append(b"new") for _ in range(5)], list(range(5)))
        self.assertRaises(holdfast.Lost, next, follower)

    def test_a_snapshot_is_read_and_restored_on_fewer_ranks(self):
        store = self.open(retry_for=60)
        log, ledger = store.log("out"), store.ledger("tasks", 300)
        records = [(log.append(b"%d" % count), b"%d" % count) for count in range(5000)]
        log.trim(10)
        results = {}
        for task in itertools.islice(ledger, 250):
            results[task.index] = b"r" * 10 * task.index
            task.finish(results[task.index])
        self.assertEqual(list(ledger.results()), sorted(results.items()))
        store.snapshot(self.scratch / "saved").wait()
        ledger.retire()
        self.assertRaises(holdfast.Retired, list, ledger.results())

        with holdfast.open_snapshot(self.scratch / "saved") as saved:
            self.assertEqual(list(saved.log("out").follow(10)), records[10:])
            self.assertEqual(saved.log("out").first(), 10)
            old = saved.ledger("tasks", 300)
            self.assertEqual(dict(old.results()), results)
            self.assertEqual([old.result(i) for i in range(300)], [*map(results.get, range(300))])
            self.assertEqual((old.progress(), old.failed()), (250, []))
            for call in (
                lambda: next(old),
                old.retire,
                lambda: saved.ledger("other", 1),
                lambda: saved.log("out").append(b""),
            ):
                self.assertRaisesRegex(holdfast.InvalidArgument, "snapshot", call)

        carry_on = (
            "import holdfast\n"
            "with holdfast.open(retry_for=60) as store:\n"
            "    log = store.log('out')\n"
            "    assert 5000 <= log.append(b'more') < 5004 and log.first() == 10\n"
            "    assert dict(log.read(10, 5000)) == {n: b'%d' % n for n in range(10, 5000)}\n"
        )
        run_job(
            sys.executable,
            "-c",
            carry_on,
            nodes=4,
            env={"HOLDFAST_RESTORE": self.scratch / "saved"},
        )


class Fortran(Test):
    def test_every_rank_follows_the_others(self):
        output = run_job(BUILD / "bin/fortran_log", env={"HOLDFAST_RETRY_FOR": 60})
        self.assertEqual(output.count("followed"), 6, output)
