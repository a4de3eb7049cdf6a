"""After a warning SIGTERM, calls fail with EINTR in threads that have blocked every signal.

Other threads start processes and threads meanwhile. In the control none waits in a call that Linux
does not restart after a stop.
"""

# Needs: slurm.

from slurm import CONTROL, verdict
from warned import warn

RANK = r"""
#define CHECK(call) if (!(call)) perror("BROKE " #call), _exit(1)
static void* nothing(void* unused) { return unused; }
static int succeeds(pid_t child) {
  int status;
  return waitpid(child, &status, 0) == child && status == 0;
}
static void* work(void* kind) {
  sigset_t all, one;
  sigfillset(&all), sigemptyset(&one), sigaddset(&one, SIGRTMAX);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  int ends[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  struct epoll_event event;
  struct timeval minute = {.tv_sec = 60};
  char byte, *command[] = {"true", NULL};
  sem_t never;
  sem_init(&never, 0, 0);
  pthread_t thread;
  pid_t child;
  for (;; usleep(50000)) switch ((long)kind) {
    case 0: CHECK(sleep(60) == 0); break;
    case 1: CHECK(poll(NULL, 0, 60000) == 0); break;
    case 2: CHECK(read(ends[0], &byte, 1) == 1); break;
    case 3: CHECK(sem_wait(&never) == 0); break;
    case 4: if ((child = fork()) == 0) _exit(0); CHECK(succeeds(child)); break;
    case 5: if ((child = vfork()) == 0) _exit(0); CHECK(succeeds(child)); break;
    case 6: CHECK(system("exit 3") == 3 << 8); break;
    case 7: CHECK(!posix_spawnp(&child, "true", 0, 0, command, environ) && succeeds(child)); break;
    case 8: CHECK(!pthread_create(&thread, 0, nothing, 0) && !pthread_join(thread, 0)); break;
    case 9: CHECK(epoll_wait(epoll_create1(0), &event, 1, -1) == 1); break;
    case 10: CHECK(sigwaitinfo(&one, NULL) > 0); break;
    case 11:
      setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &minute, sizeof minute);
      CHECK(recv(ends[0], &byte, 1, 0) == 1);
  }
}
int main(void) {
  holdfast_store* store = open_store();
  for (long kind = 0; kind < KINDS; ++kind) start(work, (void*)kind);
  await_hold(), sleep(6);
  puts("WENT ON"), fflush(stdout);
  return holdfast_close(store, 30).status != HOLDFAST_OK;
}
"""
output = warn(RANK.replace("KINDS", "9" if CONTROL else "12"))
verdict(
    ("BROKE" in output and "a call failed in a thread that takes no signal")
    or ("ExitCode=0:0" not in output and "the job did not end well")
)
