"""Under `launch`, the library's gate for SIGTERM changes what a program's handlers or children get.

The program chains handlers, puts one back, has one that runs only once, sleeps and computes. A child
of its own sends the signals. The control does not pass for a rank of `launch`.
"""

import compiled
from place import CONTROL, verdict

PROGRAM = r"""
#include <holdfast/holdfast.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#define CHECK(claim) if (!(claim)) printf("BROKE %s\n", #claim), exit(1)
static volatile sig_atomic_t firsts, seconds, sender;
static struct sigaction older;
static void first(int number, siginfo_t* info, void* context) { sender = info->si_pid, ++firsts; }
static void second(int number, siginfo_t* info, void* context) {
  ++seconds, older.sa_sigaction(number, info, context);
}
static void install(void (*handler)(int, siginfo_t*, void*), int flags, struct sigaction* old) {
  sigaction(SIGTERM, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, old);
}
static pid_t send_soon(void) {
  const pid_t rank = getpid(), child = fork();
  if (child == 0) usleep(400000), kill(rank, SIGTERM), _exit(0);
  return child;
}
int main(void) {
  holdfast_store* store;
  install(first, 0, NULL);
  CHECK(holdfast_open(NULL, &store).status == HOLDFAST_OK);
  install(second, 0, &older);
  pid_t child = send_soon();
  pause();
  CHECK(firsts == 1 && seconds == 1 && sender == child);

  sigaction(SIGTERM, &older, NULL);
  for (child = send_soon(); firsts == 1;) continue;
  CHECK(firsts == 2 && seconds == 1 && sender == child);
  raise(SIGTERM);
  CHECK(firsts == 3 && sender == getpid());

  int status;
  struct sigaction found;
  sigset_t blocked;
  if ((child = fork()) == 0) {
    sigaction(SIGTERM, NULL, &found), sigprocmask(SIG_BLOCK, NULL, &blocked);
    _exit(found.sa_sigaction != first || sigismember(&blocked, SIGTERM));
  }
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  CHECK(WTERMSIG(system("kill $$")) == SIGTERM);
  signal(SIGTERM, SIG_IGN), usleep(300000);
  CHECK(system("kill $$") == 0);

  install(first, SA_RESETHAND, NULL), send_soon(), pause();
  CHECK(firsts == 4);
  puts("ALL WENT WELL"), fflush(stdout);
  for (send_soon();;) pause();
}
"""
done = compiled.run_as_rank(PROGRAM, is_of_launch=not CONTROL)
print(done.stdout, done.stderr)
verdict(
    ("ALL WENT WELL" not in done.stdout and "a handler or a child was surprised")
    or (done.returncode != -15 and "the signal did not end a program that has no handler")
)
