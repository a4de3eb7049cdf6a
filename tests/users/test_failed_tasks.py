"""A ledger's task that always crashes its owner, in each language; and the manual's example."""

import signal

import holdfast
from jobs import BUILD, HOLDFAST, LIBRARY, JobTest, blocks, shell

# Each program prints "crash" before it dies in task 13. A survivor prints what the ledger lists.
PYTHON = """
import os, holdfast
with holdfast.{open}(retry_for=60) as store:
    ledger = store.ledger("tasks", 40, lease={lease})
    try:
        for task in ledger:
            if task.index == 13:
                print("crash", flush=True)
                {crash}
            task.finish()
    except holdfast.Error as error:
        print("listed", *ledger.failed(), type(error) is holdfast.TaskFailed and "failed")
"""
C = r"""
#include <holdfast/ensemble.h>
#include <signal.h>
#include <stdio.h>
int main(void) {
  holdfast_store* store; holdfast_ledger* ledger; holdfast_claim task; holdfast_status status;
  int64_t failed[2];
  if (holdfast_open(NULL, &store).status) return 2;
  if (holdfast_ledger_open(store, "tasks", 5, 40, 600, &ledger).status) return 2;
  while ((status = holdfast_ledger_claim(ledger, &task).status) == HOLDFAST_OK) {
    if (task.index == 13) { puts("crash"); fflush(stdout); raise(SIGKILL); }
    holdfast_ledger_finish(ledger, &task, "", 0);
  }
  if (status == HOLDFAST_TASK_FAILED && holdfast_ledger_failed(ledger, failed, 2).size == 1)
    printf("listed %d failed\n", (int)failed[0]);
  return holdfast_close(store, 60).status;
}
"""
CPP = r"""
#include <holdfast/store.h>
#include <csignal>
#include <iostream>
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  holdfast::Ledger ledger = store.ledger("tasks", 40).value();
  if (ledger.set_max_crashes(0).ok() || !ledger.set_max_crashes(1).ok()) return 2;
  if (store.ledger("other", 1)->retry_failed().check().number() != 0) return 2;
  try {
    for (holdfast::Claim& task : ledger) {
      if (task.index() == 13) std::cout << "crash" << std::endl, std::raise(SIGKILL);
      task.finish().value();
    }
  } catch (const holdfast::Error& error) {
    if (error.status() != holdfast::Status::kTaskFailed) throw;
    for (auto index : ledger.failed().value()) std::cout << "listed " << index << " failed\n";
  }
  store.close().check();
}
"""
FORTRAN = """
use holdfast
use, intrinsic :: iso_fortran_env
type(holdfast_store) :: store
type(holdfast_ledger) :: ledger, other
type(holdfast_claim) :: task
type(holdfast_result) :: claimed
integer(int64), allocatable :: failed(:)
call holdfast_check(store%open())
call holdfast_check(store%ledger("other", 1, other))
call holdfast_check(other%retry_failed())
call holdfast_check(store%ledger("tasks", 40, ledger))
call holdfast_check(ledger%set_max_crashes(3))
do
  claimed = ledger%claim(task)
  if (.not. claimed%ok) exit
  if (task%index == 13) then
    print '(a)', "crash"
    stop
  end if
  call holdfast_check(task%finish())
end do
call holdfast_check(ledger%failed(failed))
if (claimed%status == HOLDFAST_TASK_FAILED) print '(a, i0, a)', "listed ", failed, " failed"
call holdfast_check(store%close())
end
"""


class BadTask(JobTest):
    def assert_set_aside(self, workers, crashes):
        outputs = [worker.communicate(timeout=60)[0] for worker in workers]
        firsts = sorted(output.partition("\n")[0] for output in outputs)
        wanted = ["crash"] * crashes + ["listed 13 failed"] * (len(workers) - crashes)
        self.assertEqual(firsts, wanted, outputs)
        events = shell(HOLDFAST, "events", "--dir", self.scratch)
        self.assertEqual(events.count('task 13 of the ledger "tasks" is set aside'), 1, events)

    def run_ranks(self, program, crashes=2):
        ranks = [self.start_rank(rank, program, RETRY_FOR=60) for rank in range(self.size)]
        self.assert_set_aside(ranks, crashes)

    def run_compiled(self, compiler, name, source, crashes):
        (self.scratch / name).write_text(source)
        shell(compiler[0], name, "-o", "program", *compiler[1:], *LIBRARY, cwd=self.scratch)
        self.run_ranks(f"import os; os.execl('{self.scratch}/program', 'program')", crashes)

    def test_a_signal_in_python(self):
        self.run_ranks(PYTHON.format(open="open", lease=None, crash="os.kill(os.getpid(), 9)"))

    def test_an_exception_in_python(self):
        self.run_ranks(PYTHON.format(open="open", lease=None, crash="1 / 0"))

    def test_c(self):
        self.run_compiled(["cc"], "main.c", C, crashes=2)

    def test_cpp(self):
        self.run_compiled(["c++", "-std=c++20"], "main.cpp", CPP, crashes=1)

    def test_a_stop_in_fortran(self):
        compiler = ["gfortran", f"-I{BUILD}/fortran", "-lholdfast_fortran"]
        self.run_compiled(compiler, "main.f90", FORTRAN, crashes=3)

    def test_guests_count_unless_they_close_and_one_call_puts_the_task_back(self):
        store = self.open()
        for _ in range(3):
            with holdfast.attach(self.scratch) as guest:
                next(guest.ledger("dropped", 1, lease=0.1))
        self.assertTrue(next(store.ledger("dropped", 1)).finish())

        guests = []
        for crash in "os.kill(os.getpid(), 9)", "1 / 0", "1 / 0":
            guests.append(self.start_program(PYTHON.format(open="attach", lease=0.1, crash=crash)))
            guests[-1].wait(60)
        self.assert_set_aside(guests, crashes=2)
        ledger = store.ledger("tasks", 40)
        self.assertRaisesRegex(holdfast.TaskFailed, "task 13 ", ledger.result, 13)
        self.assertEqual(ledger.retry_failed(), 1)
        self.assertEqual([task.index for task in ledger if task.finish()], [13])


class Manual(JobTest):
    def test_its_ledger_survives_a_pause(self):
        (example,) = [each for each in blocks("ensembles.md", "python") if ".ledger(" in each]
        program = "import holdfast, os\nstore = holdfast.open(retry_for=60)\n{}\nprint('done')"
        pause = "    store.put('go', b''); os.kill(os.getpid(), 19); task.finish("
        paused = self.start_rank(0, program.format(example.replace("    task.finish(", pause)))
        wait = "store.wait('go')\n"
        others = [self.start_rank(rank, program.format(wait + example)) for rank in range(1, 6)]
        self.assertEqual([other.stdout.readline() for other in others], ["done\n"] * 5)
        paused.send_signal(signal.SIGCONT)
        self.assertEqual(paused.communicate(timeout=60)[0], "done\n")
