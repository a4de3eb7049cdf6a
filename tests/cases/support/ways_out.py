"""A model in each language that starts a background put, and then ends in the way that it is told.

Each takes the way, its role, its name, and how many handles resume. With two, the put fails. It claims
the one task of its ledger, says "ready", and waits for a line. Of a close it heeds only FAILED.
"""

C = r"""
#include <holdfast/ensemble.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define IS(way) (strcmp(words[1], way) == 0)
static holdfast_store* store;
static int close_within(double seconds) {
  const holdfast_result closed = holdfast_close(store, seconds);
  return closed.status == HOLDFAST_FAILED && fputs(closed.message, stderr) >= 0;
}
static void close_unheard(void) { (void)holdfast_close(store, 100); }
static void end(int number) { exit(0); }

int main(int count, char** words) {
  holdfast_checkpoints *saved, *other;
  holdfast_ledger* ledger;
  holdfast_claim claim;
  static double depth[1 << 16];
  holdfast_array state = {.data = depth, .type = "f8", .dimensions = 1, .shape = {1 << 16}};
  const char* name = words[3];
  if ((words[2][0] == 'g' ? holdfast_attach(NULL, &store) : holdfast_open(NULL, &store)).status ||
      holdfast_checkpoints_open(store, name, strlen(name), 1, 2, &saved).status ||
      holdfast_checkpoints_open(store, name, strlen(name), 1, 2, &other).status ||
      holdfast_ledger_open(store, name, strlen(name) - 1, 1, 3600, &ledger).status ||
      holdfast_ledger_claim(ledger, &claim).status) {
    return 9;
  }
  holdfast_checkpoints_resume_alone(saved);
  if (words[4][0] == '2') holdfast_checkpoints_resume_alone(other);
  write(1, "ready\n", 6);
  getchar();
  if (holdfast_checkpoints_start_put(saved, 7, 0, &state).status) return 9;
  if (IS("close")) return close_within(100);
  if (IS("hasty_close")) return close_within(0);
  if (IS("hasty_close_and_close")) return close_within(0) || close_within(100);
  if (IS("leave")) holdfast_leave(store);
  if (IS("hasty_leave")) holdfast_leave_after_error(store);
  if (IS("free")) holdfast_checkpoints_free(saved), holdfast_free(store);
  if (IS("quick_exit")) quick_exit(0);
  if (IS("hasty_256")) exit(256);
  if (IS("close_at_exit")) atexit(close_unheard);
  if (IS("signal")) signal(SIGTERM, end), raise(SIGTERM);
  return 0;
}
"""

CPP = r"""
#include <holdfast/store.h>
#include <cstdio>
#include <thread>
void work(holdfast::Store& store, std::string name, char resumes) {
  auto saved = store.checkpoints(name, 1).value();
  auto ledger = store.ledger(name.substr(0, name.size() - 1), 1, std::chrono::hours(1)).value();
  (void)ledger.claim().value();
  (void)saved.resume_alone();
  if (resumes == '2') (void)store.checkpoints(name, 1).value().resume_alone();
  std::puts("ready"), std::fflush(stdout), std::getchar();
  holdfast::Fields fields;
  saved.start_put_fields(7, 0, fields.add_bytes("state", "wet")).check();
}
int main(int, char** words) try {
  const std::string way = words[1];
  auto store = (words[2][0] == 'g' ? holdfast::Store::attach() : holdfast::Store::open()).value();
  work(store, words[3], words[4][0]);
  if (way.starts_with("static")) static holdfast::Store kept = std::move(store);
  if (way == "static_and_other_thread") std::thread([] { std::exit(0); }).join();
  if (way == "hasty_throw") throw 1;
} catch (int) {
  return 0;
}
"""

FORTRAN = """
program model
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved, other
  type(holdfast_ledger) :: ledger
  type(holdfast_claim) :: claim
  type(holdfast_result) :: got
  character(80) :: words(4)
  real(8) :: depth(100) = 1
  do i = 1, 4
    call get_command_argument(i, words(i))
  end do
  if (words(2) == "guest") call holdfast_check(store%attach())
  if (words(2) /= "guest") call holdfast_check(store%open())
  call holdfast_check(store%checkpoints(trim(words(3)), 1, saved))
  call holdfast_check(store%checkpoints(trim(words(3)), 1, other))
  call holdfast_check(store%ledger(words(3)(:len_trim(words(3)) - 1), 1, ledger, lease=3600))
  call holdfast_check(ledger%claim(claim))
  got = saved%resume_alone()
  if (words(4) == "2") got = other%resume_alone()
  print "(a)", "ready"
  flush (6)
  read *
  call holdfast_check(saved%start_put(7, 0, depth))
  if (words(1) == "leave") call store%leave()
  if (words(1) == "close") got = store%close()
  if (got%status == HOLDFAST_FAILED) call holdfast_check(got)
end program
"""

PYTHON = """
import atexit, contextlib, holdfast, multiprocessing, sys, threading
way, role, name, resumes = sys.argv[1:]
def work():
    store = holdfast.attach() if role == "guest" else holdfast.open()
    next(store.ledger(name[:-1], 1, lease=3600))
    saved = store.checkpoints(name)
    saved.resume_alone()
    if resumes == "2": store.checkpoints(name).resume_alone()
    print("ready", flush=True)
    open(0, closefd=False).readline()
    saved.start_put_fields(7, 0, {"state": bytes(1 << 19)})
    if way == "wait_at_exit": atexit.register(saved.wait)
    return store
def steps():
    with work(): yield
def main():
    global kept
    if way.endswith("return"): kept = work()
    if way.endswith("drop"): work()
    if way.endswith("leave"): work().leave()
    if way.endswith("close_at_exit"): atexit.register(work().close)
    if way.endswith("break"): next(steps())
    if way.endswith("thread"): threading.Timer(0.2, lambda: work().leave()).start()
    if way.endswith("late"): threading.Timer(0.2, lambda: globals().update(kept=work())).start()
    if way.endswith("wait_at_exit"): kept = work()
    if way.endswith("finalizer"):
        multiprocessing.util.Finalize(None, lambda: globals().update(kept=work()), exitpriority=1)
    if way.endswith("with"):
        with contextlib.suppress(holdfast.Closed), work(): pass
    if way.endswith("raise"):
        with contextlib.suppress(KeyError), work(): raise KeyError
if way.startswith("child"):
    child = multiprocessing.get_context("fork").Process(target=main)
    try: raise KeyError
    except KeyError: child.start()
    child.join()
    sys.exit(child.exitcode)
sys.last_value = KeyError()
main()
"""

# A hasty way need not wait for the put.
WAYS = {
    "c": "return close hasty_close hasty_close_and_close leave hasty_leave free quick_exit"
    " close_at_exit signal hasty_256",
    "cpp": "destructor static static_and_other_thread hasty_throw",
    "f90": "return close leave",
    "py": "return drop leave break with hasty_raise child_return child_drop child_leave"
    " child_thread child_late close_at_exit wait_at_exit child_finalizer",
}
SOURCES = {"c": C, "cpp": CPP, "f90": FORTRAN}
