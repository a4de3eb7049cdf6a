"""The two ledger examples, when ranks die, pause, restart, close early or come from a snapshot."""

import re
import signal
import sys
import time

import holdfast
from jobs import BUILD, SERVE, SOURCE, JobTest, eventually, run_job

TOTAL = f"add up to {sum(task * task for task in range(100))}"
RECIPE = f"""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, {str(SOURCE / "examples/python")!r})
import holdfast, ledger

def before(owner, name, action):
    '''Runs `action` before the first call of a function.'''
    function = getattr(owner, name)
    def first(*arguments):
        setattr(owner, name, function)
        action()
        return function(*arguments)
    setattr(owner, name, first)

def pause(): os.kill(os.getpid(), signal.SIGSTOP)
def die(): os.kill(os.getpid(), signal.SIGKILL)
def wait_for(name):
    while not os.path.exists(os.environ["HOLDFAST_DIR"] + "/" + name): time.sleep(0.01)
"""
NO_LEASE = "ledger.LEASE = 3600"
# Says that it has all results, and keeps the job open until the file "end" is there.
STAY = """
def stay():
    open(os.environ["HOLDFAST_DIR"] + f"/done-{os.getpid()}", "w").close()
    wait_for("end")
before(holdfast.Store, "close", stay)
"""


def recipe(*changes):
    return "\n".join([RECIPE, *changes, "ledger.main()"])


def finished(output):
    return sorted(map(int, re.findall(r"finished task (\d+)", output)))


def state_of(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return stat.read().rpartition(")")[2].split()[0]


class Ranks(JobTest):
    """A job that the test only attaches to."""

    def start(self, programs, others):
        self.ranks = {r: self.start_rank(r, programs.get(r, others)) for r in range(self.size)}

    def attach(self):
        eventually((self.scratch / "holdfast.job").exists)
        guest = holdfast.attach(self.scratch, timeout=60)
        self.addCleanup(guest.close)
        return guest

    def output(self):
        return "".join(process.communicate(timeout=60)[0] for process in self.ranks.values())


class Python(Ranks):
    def start(self, faults, *changes):
        """The ranks without a fault begin once those with one have stopped."""
        wait = "before(ledger, 'work', lambda: wait_for('go'))"
        programs = {rank: recipe(fault) for rank, fault in faults.items()}
        super().start(programs, recipe(wait, *changes))
        eventually(lambda: all(state_of(self.ranks[rank]) in "TZ" for rank in faults))

    def go(self):
        (self.scratch / "go").touch()

    def await_results(self, guest):
        eventually(lambda: guest.ledger("squares", 100).progress() == 100)

    def assert_once(self, output, totals, tasks=range(100)):
        self.assertEqual(finished(output), list(tasks), output)
        self.assertEqual(output.count(TOTAL), totals, output)

    def test_a_death_and_a_pause(self):
        faults = {1: "before(ledger, 'compute', die)", 2: "before(ledger, 'compute', pause)"}
        self.start(faults, NO_LEASE)
        self.go()
        self.await_results(self.attach())
        self.signal(signal.SIGCONT, 2)
        self.assert_once(self.output(), totals=5)

    def test_ranks_that_wake_after_the_ledger_was_retired_finish_none(self):
        # One holds a claim. The other has opened the ledger, and is about to claim.
        claim_next = "before(holdfast.Ledger, '__next__', pause)"
        self.start({1: "before(ledger, 'compute', pause)", 2: claim_next}, NO_LEASE, STAY)
        self.go()
        guest = self.attach()
        eventually(lambda: len(list(self.scratch.glob("done-*"))) == 4)
        guest.ledger("squares", 100).retire()
        self.signal(signal.SIGCONT, 1, 2)
        late = "".join(self.ranks[rank].stdout.readline() for rank in (1, 2))
        self.assertEqual((finished(late), late.count("is retired")), ([], 2), late)
        eventually(lambda: guest.status()["data"]["keys"] == 9)
        (self.scratch / "end").touch()
        self.assert_once(self.output(), totals=4)

    def test_an_owner_that_was_restarted_and_only_serves(self):
        self.start({1: "before(ledger, 'compute', die)"}, NO_LEASE)
        self.ranks[1] = self.start_rank(
            1, "import holdfast; s = holdfast.open(); print(); s.close()"
        )
        self.ranks[1].stdout.readline()
        guest = self.attach()
        eventually(lambda: guest.down_ranks() == [])
        self.go()
        self.assert_once(self.output(), totals=5)

    def test_owners_that_close_or_leave_with_a_claim(self):
        quits = """
def quit_with_a_claim(store):
    next(store.ledger("squares", 100, lease=3600))
    store.put(f"claimed/{{store.rank}}", b"")
    store.{}()
    os._exit(0)
ledger.work = quit_with_a_claim"""
        wait = "before(ledger, 'work', lambda: wait_for('go'))"
        programs = {1: recipe(quits.format("close")), 2: recipe(quits.format("leave"))}
        Ranks.start(self, programs, recipe(wait, NO_LEASE))
        guest = self.attach()
        eventually(lambda: guest.get("claimed/1") and guest.get("claimed/2"))
        self.go()
        self.assert_once(self.output(), totals=4)

    def test_a_task_that_takes_longer_than_the_lease_ends(self):
        slow = "ledger.compute = lambda task: time.sleep(task == 0) or task * task"
        output = run_job(sys.executable, "-c", recipe("ledger.LEASE = 0.1", slow), timeout=60)
        self.assert_once(output, totals=6)

    def test_a_process_that_a_restart_replaced_stops_and_says_so(self):
        wakes_replaced = """
def finish_once_closed(task, result, finish=holdfast.Claim.finish):
    pause()
    try:
        while True: task._ledger.progress()
    except holdfast.Closed:
        return finish(task, result)
holdfast.Claim.finish = finish_once_closed"""
        self.start({1: wakes_replaced}, NO_LEASE, STAY)
        guest = self.attach()
        eventually(lambda: guest.down_ranks() == [1])
        replaced, self.ranks[1] = self.ranks[1], self.start_rank(1, recipe(NO_LEASE))
        self.assertIn("finished task 16", first := self.ranks[1].stdout.readline())
        self.go()
        self.await_results(guest)
        replaced.send_signal(signal.SIGCONT)
        last_words = replaced.communicate(timeout=60)[0]
        self.assertRegex(last_words, r"\Athe other ranks carry on without this process: .*\n\Z")
        (self.scratch / "end").touch()
        rest = self.ranks.pop(1).stdout.read()
        self.assert_once(first + rest + self.output(), totals=6)

    def save_with_claims(self):
        """A snapshot of six ranks, in which tasks 0 to 5 are claimed and the rest are finished."""
        store = self.open()
        ledger = store.ledger("squares", 100, lease=3600)
        for task in [next(ledger) for _ in range(100)]:
            if task.index >= 6:
                task.finish(b"%d" % task.index**2)
        store.snapshot(self.scratch / "saved").wait()
        store.close()
        return {"HOLDFAST_RESTORE": self.scratch / "saved"}

    def test_a_smaller_job_from_a_snapshot(self):
        env = self.save_with_claims()
        output = run_job(sys.executable, "-c", recipe(NO_LEASE), nodes=3, env=env, timeout=60)
        self.assert_once(output, totals=3, tasks=range(6))

    def test_a_job_of_the_same_size_from_a_snapshot_in_which_an_owner_only_serves(self):
        env = self.save_with_claims()
        idle = f"if os.environ['HOLDFAST_RANK'] == '4': {SERVE}; sys.exit()"
        output = run_job(sys.executable, "-c", recipe(NO_LEASE, idle), env=env, timeout=60)
        self.assert_once(output, totals=5, tasks=range(6))


class Tidewater(Ranks):
    program = str(BUILD / "bin/tidewater")

    def tidewater(self, *arguments):
        words = [self.program, *map(str, arguments)]
        return f"import os; os.execv({self.program!r}, {words!r})"

    def forecast(self, output):
        (depth,) = re.findall(r"mean depth of (.*) m", output)
        return depth

    def assert_forecast(self, output, members, steps):
        calm = run_job(self.program, members, steps, 0, nodes=3)
        self.assertEqual(self.forecast(output), self.forecast(calm))

    def await_step(self, guest, step, members):
        """Returns while the ranks sleep on their first tasks of that step."""
        before = guest.ledger(f"step/{step - 1}", members)
        eventually(lambda: before.progress() == members)
        time.sleep(0.5)

    def test_a_rank_that_wakes_after_its_step_was_erased_loses_its_task_and_works_on(self):
        self.start({}, self.tidewater(12, 7, 1.5))
        guest = self.attach()
        self.await_step(guest, 2, 12)
        self.signal(signal.SIGSTOP, 1)
        self.await_step(guest, 4, 12)
        self.signal(signal.SIGCONT, 1)
        last = guest.ledger("step/6", 12)
        eventually(lambda: b"1" in map(last.result, range(12)))
        output = self.output()
        self.assertIn("step 2: rank 1 has lost", output)
        self.assert_forecast(output, 12, 7)

    def test_a_rank_that_has_closed(self):
        self.start({3: SERVE}, self.tidewater(6, 1, 0))
        self.assert_forecast(self.output(), 6, 1)

    def save_in_step_1(self, *missing):
        """A snapshot of six ranks that have each claimed a task of step 1."""
        self.start({}, self.tidewater(6, 2, 3))
        guest = self.attach()
        self.await_step(guest, 1, 6)
        for prefix in missing:
            guest.erase_prefix(prefix).wait()
        guest.snapshot(self.scratch / "saved").wait()
        return {"HOLDFAST_RESTORE": self.scratch / "saved"}

    def test_jobs_from_a_snapshot(self):
        env = self.save_in_step_1()
        for nodes in (3, 6):
            self.assert_forecast(run_job(self.program, 6, 3, 0, nodes=nodes, env=env), 6, 3)

    def test_a_snapshot_that_lacks_a_block_is_an_error(self):
        env = self.save_in_step_1("member/0")
        output = run_job(self.program, 6, 3, 0, nodes=1, env=env, code=1, timeout=60)
        self.assertIn("a block that step 1 needs is missing", output)
