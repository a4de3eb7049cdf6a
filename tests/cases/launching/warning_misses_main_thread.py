"""After a warning SIGTERM, signals for a rank go to a thread other than its first.

Linux prefers the first, unless a tracer has stopped it. Python runs handlers only there, and would
not be woken. In the control the other threads block the signals.
"""

# Needs: slurm.

from slurm import CONTROL, verdict
from warned import warn

RANK = r"""
static volatile sig_atomic_t taken, astray, misnamed;
static void on_signal(int number, siginfo_t* info, void* context) {
  ++taken, astray += gettid() != getpid(), misnamed += info->si_code != SI_USER;
}
static void* rest(void* unused) {
  sigset_t all;
  sigfillset(&all);
  if (BLOCKS) pthread_sigmask(SIG_BLOCK, &all, NULL);
  for (;;) pause();
}
int main(void) {
  holdfast_store* store = open_store();
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO}, NULL);
  for (int i = 0; i < 4; ++i) start(rest, NULL);
  await_hold();
  const pid_t rank = getpid(), sender = fork();
  if (sender == 0) {
    for (int i = 0; i < 10; ++i) usleep(100000), kill(rank, SIGUSR1);
    usleep(300000), _exit(0);
  }
  while (waitpid(sender, NULL, WNOHANG) != sender) continue;
  fprintf(stderr, "TOOK %d, ASTRAY %d, MISNAMED %d\n", taken, astray, misnamed);
  return holdfast_close(store, 30).status != HOLDFAST_OK || !taken || astray || misnamed;
}
"""
output = warn(RANK.replace("BLOCKS", str(int(CONTROL))))
verdict("ExitCode=0:0" not in output and "the first thread did not get its signals")
