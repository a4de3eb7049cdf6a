"""Snapshots of a job that is busy, failing or full; and a job that saves itself."""

import shutil
import signal
import subprocess
import sys
import threading
import unittest

import numpy

import holdfast
from jobs import HOLDFAST, JobTest, Test, eventually, run_job, shell

# Each writer counts up through its keys in turn, so at any one instant they fall by at most one.
LANES = 24
READ_LANES = f"""
import holdfast
with holdfast.open() as store:
    for writer in range(2):
        print("lanes", *(int(store.get(f"{{writer}}/{{lane}}").value) for lane in range({LANES})))
"""
COUNT_RUNS = """
import holdfast, time
with holdfast.open() as store:
    time.sleep(0.2 * store.rank)
    print(f"count {store.add('count')}")
"""
COUNTER = (sys.executable, "-c", COUNT_RUNS)


class OneInstant(JobTest):
    def test_under_writes_and_through_a_failover(self):
        store = self.open()
        stop = threading.Event()

        def write(writer, first, last):
            for step in range(first, last):
                for lane in range(LANES):
                    if stop.is_set():
                        return
                    eventually(lambda: store.put(f"{writer}/{lane}", b"%d" % step))  # noqa: B023

        write(0, 0, 1)
        write(1, 0, 1)
        # So that each file takes long enough for many writes.
        for index in range(1000):
            eventually(lambda: store.put(f"ballast/{index}", bytes(20_000)))  # noqa: B023
        writers = [threading.Thread(target=write, args=(each, 1, 10**9)) for each in range(2)]
        for thread in writers:
            thread.start()
            self.addCleanup(thread.join)
        self.addCleanup(stop.set)
        for number in range(6):
            saving = store.snapshot(self.scratch / f"saved{number}")
            if number == 3:
                eventually(lambda: saving.done() or list(self.scratch.glob("*.partial-*/range*")))  # noqa: B023
                self.signal(signal.SIGKILL, 2)
            self.assertEqual(saving.wait(), 1000 + 2 * LANES)
        stop.set()
        for number in range(6):
            env = {"HOLDFAST_RESTORE": self.scratch / f"saved{number}", "HOLDFAST_LOG": "off"}
            output = run_job(sys.executable, "-c", READ_LANES, nodes=1, env=env)
            rows = [line.split()[1:] for line in output.splitlines() if line.startswith("lanes")]
            self.assertEqual(len(rows), 2, output)
            for steps in ([int(word) for word in row] for row in rows):
                self.assertEqual(steps, sorted(steps, reverse=True))
                self.assertLessEqual(steps[0] - steps[-1], 1)


class FullStore(JobTest):
    def test_it_restores_with_the_same_settings(self):
        store = self.open(memory="16MiB")
        results = []
        while sum(isinstance(result, holdfast.Full) for result in results) < 300:
            keys = range(len(results), len(results) + 30)
            results += store.put_many([(f"key/{key}", bytes(40_000)) for key in keys])
        count = store.snapshot(self.scratch / "saved").wait()
        env = {"HOLDFAST_RESTORE": self.scratch / "saved", "HOLDFAST_MEMORY": "16MiB"}
        program = "import holdfast\nwith holdfast.open() as s: print(f'{len(list(s.scan()))} keys')"
        output = run_job(sys.executable, "-c", program, env=env)
        self.assertEqual(output.count(f"{count} keys"), 6, output)


# Each run of it gives the same versions to other bytes.
REWRITE = """
import holdfast, sys
with holdfast.open() as store:
    for number in range(4):
        store[f"block/{number}"] = sys.argv[1].encode() * 200_000
    store.snapshot(sys.argv[2]).wait()
"""


class SharedBlocks(JobTest):
    def test_a_failover_between_two_saves_costs_no_block(self):
        store = self.open(retry_for=60)
        blocks = {f"block/{n}": bytes([n]) * 300_000 for n in range(100)}
        store.put_many(blocks.items())
        store.snapshot(self.scratch / "first").wait()
        self.signal(signal.SIGKILL, 2)
        blocks["block/7"] = store["block/7"] = bytes(300_000)
        store.snapshot(self.scratch / "second").wait()
        files = [path.stat() for path in (self.scratch / "second").iterdir()]
        self.assertLess(sum(file.st_size for file in files if file.st_nlink == 1), 310_000)
        shutil.rmtree(self.scratch / "first")
        with holdfast.open_snapshot(self.scratch / "second") as saved:
            self.assertTrue({key: saved[key] for key in saved} == blocks)

    def test_two_stores_restored_from_one_snapshot_share_nothing(self):
        for letter, restore in ("a", ""), ("b", self.scratch / "a"), ("c", self.scratch / "a"):
            path, env = self.scratch / letter, {"HOLDFAST_RESTORE": restore}
            run_job(sys.executable, "-c", REWRITE, letter, path, nodes=1, env=env)
            self.assertEqual({file.stat().st_nlink for file in path.iterdir()}, {1})
            with holdfast.open_snapshot(path) as saved:
                self.assertEqual({saved[key] for key in saved}, {letter.encode() * 200_000})


class OnePrefix(JobTest):
    def test_a_guest_archives_all_that_is_named_so(self):
        store = self.open()
        field = numpy.arange(3 << 20, dtype="f4")
        store.put_array("cycle7/field", field)
        store.checkpoints("cycle7/model").put(4, 0, [1, 2])
        store.log("cycle7/log").append(b"line")
        for task in store.ledger("cycle7/tasks", 3):
            task.finish(b"%d" % task.index)
        store["cycle70"] = store["other"] = bytes(200_000)
        with holdfast.attach(self.scratch) as guest:
            guest.snapshot(self.scratch / "archive", prefix="cycle7/").wait()
        store.erase_prefix("cycle7/").wait()
        with holdfast.open_snapshot(self.scratch / "archive") as saved:
            self.assertEqual(list(saved), ["cycle7/field"])
            self.assertTrue((saved.get_array("cycle7/field") == field).all())
            self.assertEqual(saved.checkpoints("cycle7/model").latest(), 4)
            self.assertEqual(list(saved.log("cycle7/log").read()), [(0, b"line")])
            self.assertEqual(saved.ledger("cycle7/tasks", 3).result(2), b"2")
        confined = store.confined("cyc")
        self.assertEqual(confined.snapshot(self.scratch / "confined", prefix=b"le").wait(), 1)
        shell(HOLDFAST, "snapshot", self.scratch / "typed", "--prefix", "o", "--dir", self.scratch)
        self.assertEqual(shell(HOLDFAST, "scan", "--snapshot", self.scratch / "typed"), "other\n")
        for name, prefix, error in (
            ("new", "", "prefix is empty"),
            ("new", "p" * 1025, "too long"),
            ("snapshot-000009", "p", "another name"),
        ):
            with self.assertRaisesRegex(holdfast.InvalidArgument, error):
                store.snapshot(self.scratch / name, prefix=prefix).wait()

    def test_no_job_resumes_from_it_unless_it_is_named(self):
        series = self.scratch / "series"
        env = {"HOLDFAST_SNAPSHOT_DIR": series, "HOLDFAST_RESTORE": series}
        archive = f"{COUNT_RUNS}    store.snapshot('{series}/archive', prefix='none').wait()"
        run_job(sys.executable, "-c", archive, nodes=1, env=env)
        for count in 2, 3, 4:
            self.assertIn(f"count {count}", run_job(*COUNTER, nodes=1, env=env))
        named = run_job(*COUNTER, nodes=1, env={"HOLDFAST_RESTORE": series / "archive"})
        self.assertIn("count 1", named)
        self.assertIn('is partial: it has only the keys that start with "none"', named)
        (series / "archive").rename(series / "snapshot-000099")
        self.assertIn("cannot be in a series", run_job(*COUNTER, nodes=1, env=env, code=1))


class Series(Test):
    def test_each_run_resumes_from_all_that_the_last_wrote_before_close(self):
        series = self.scratch / "series"
        env = {"HOLDFAST_SNAPSHOT_DIR": series, "HOLDFAST_RESTORE": series}
        outputs = [run_job(sys.executable, "-c", COUNT_RUNS, nodes=4, env=env) for _ in range(3)]
        self.assertIn("has no snapshot yet, so the job starts empty", outputs[0])
        self.assertIn(f'resumes from "{series}/snapshot-000002"', outputs[2])
        self.assertIn("count 12", outputs[2])
        claim, *snapshots = sorted(path.name for path in series.iterdir())
        self.assertRegex(claim, r"^\.tenant\.")
        self.assertEqual(snapshots, [f"snapshot-00000{n}" for n in (2, 3)])

    def test_an_empty_directory_that_is_not_its_own_and_a_failed_last_save_are_errors(self):
        env = {"HOLDFAST_RESTORE": self.scratch}
        output = run_job(sys.executable, "-c", COUNT_RUNS, nodes=1, env=env, code=1)
        self.assertIn("names no usable snapshot", output)
        series = self.scratch / "series"
        spoil = f"import holdfast, shutil\nwith holdfast.open(): shutil.rmtree('{series}')"
        spoil += f"; open('{series}', 'w')"
        env = {"HOLDFAST_SNAPSHOT_DIR": series}
        output = run_job(sys.executable, "-c", spoil, nodes=1, env=env, code=1)
        self.assertIn("without its last snapshot", output)


# All ranks abort together in each of their first two lives. The first saves, if it can.
ALL_DIE = """
import holdfast, os, resource, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
life = int(os.environ["HOLDFAST_RESTARTS"])
def meet(place):
    open(f"{place}.{life}.{os.environ['HOLDFAST_RANK']}", "w").close()
    while not all(os.path.exists(f"{place}.{life}.{rank}") for rank in range(3)):
        time.sleep(0.01)
meet("start")  # So no rank of the last life still runs.
with holdfast.open(retry_for=60) as store:
    if life == 0:
        store.put(f"result/{store.rank}", b"")
        store.barrier("stored")
        if store.rank == 0 and "HOLDFAST_SNAPSHOT_DIR" in os.environ:
            store.snapshot(os.environ["HOLDFAST_SNAPSHOT_DIR"] + "/snapshot-000001").wait()
        store.barrier("saved")
    if life < 2:
        meet("end")
        os.abort()
    print(f"found {len(list(store.scan('result/')))} results")
"""


class AllRanksDie(Test):
    def run_job(self, **options):
        command = [HOLDFAST, "run", "--nodes", 3, "--respawn", "--", sys.executable, "-c", ALL_DIE]
        return shell(*command, cwd=self.scratch, **options)

    def test_the_job_resumes_from_its_snapshot_each_time(self):
        series = {"HOLDFAST_SNAPSHOT_DIR": self.scratch / "series"}
        output = self.run_job(env={**series, "HOLDFAST_SNAPSHOT_EVERY": 1800})
        self.assertEqual(output.count("may be missing"), 2, output)
        self.assertEqual(output.count("all ranks had died"), 2, output)
        self.assertEqual(output.count("found 3 results"), 3, output)

    def test_without_consent_it_fails_and_names_the_snapshot(self):
        output = self.run_job(env={"HOLDFAST_SNAPSHOT_DIR": self.scratch / "series"}, code=1)
        self.assertIn('snapshot-000001" may lack writes', output)
        self.assertNotIn("found", output)

    def test_with_no_snapshot_it_fails(self):
        output = self.run_job(code=1)
        self.assertIn("starts no empty store", output)
        self.assertNotIn("found", output)


class Ending(Test):
    def test_a_job_is_saved_though_no_rank_closes(self):
        series = self.scratch / "series"
        program = "import holdfast\nwith holdfast.open(retry_for=60) as store:\n"
        program += "    store.add('count'); store.barrier('counted'); raise SystemExit(3)"
        run_job(sys.executable, "-c", program, env={"HOLDFAST_SNAPSHOT_DIR": series}, code=3)
        self.assertEqual(holdfast.open_snapshot(series).get("count").value[0], 6)


class TooBrokenToSave(JobTest):
    size = 7

    def test_ranks_that_fail_do_not_wait_for_a_range_that_will_never_serve(self):
        program = "import holdfast\nwith holdfast.open(): print('open'); input(); 1 / 0"
        settings = {"stdin": subprocess.PIPE, "SNAPSHOT_DIR": self.scratch / "series", "COPIES": 3}
        self.ranks = {rank: self.start_rank(rank, program, **settings) for rank in range(7)}
        for process in self.ranks.values():
            self.assertEqual(process.stdout.readline(), "open\n")
        doomed = [holder["rank"] for holder in self.report("locate", "key")["holders"]]
        self.signal(signal.SIGSTOP, *doomed)
        self.signal(signal.SIGKILL, *doomed)
        living = [process for rank, process in self.ranks.items() if rank not in doomed]
        for process in living:
            print(file=process.stdin, flush=True)
        self.assertEqual([process.wait(50) for process in living], [1] * 4)
        self.assertIn("too many holders", shell(HOLDFAST, "events", "--dir", self.scratch))


class Periodic(JobTest):
    def test_another_rank_saves_once_the_first_has_died(self):
        series = self.scratch / "series"
        program = "import holdfast, time\nstore = holdfast.open()\ntime.sleep(600)"
        settings = {"SNAPSHOT_DIR": series, "SNAPSHOT_EVERY": 0.1, "SNAPSHOT_KEEP": 3}
        ranks = [self.start_rank(rank, program, **settings) for rank in range(self.size)]

        def newest():
            return max((int(path.name[-6:]) for path in series.glob("snapshot-??????")), default=0)

        eventually(lambda: newest() >= 2)
        ranks[0].kill()
        wanted = newest() + 5
        eventually(lambda: newest() >= wanted)
        eventually(
            lambda: (
                sorted(path.name[:8] for path in series.iterdir())
                == [".tenant.", *["snapshot"] * 3]
            )
        )


class DeadCouncil(JobTest):
    size = 5

    def test_close_ends_and_says_that_the_last_snapshot_is_missing(self):
        program = "import holdfast\nwith holdfast.open(): print('open'); input()"
        settings = {"stdin": subprocess.PIPE, "SNAPSHOT_DIR": self.scratch / "series"}
        self.ranks = {rank: self.start_rank(rank, program, **settings) for rank in range(5)}
        for process in self.ranks.values():
            self.assertEqual(process.stdout.readline(), "open\n")
        self.signal(signal.SIGSTOP, 2, 3, 4)
        self.signal(signal.SIGKILL, 2, 3, 4)
        for rank in (0, 1):
            print(file=self.ranks[rank].stdin, flush=True)
        self.assertEqual(self.ranks[0].wait(120), 1)
        self.assertIn("without its last snapshot", self.ranks[0].stdout.read())


if __name__ == "__main__":
    unittest.main()
