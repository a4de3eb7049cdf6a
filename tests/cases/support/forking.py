"""A rank that forks over and over while its other threads make calls."""

import sys
import tempfile

from compiled import build, job
from place import give_up, verdict

PROGRAM = r"""
#include <holdfast/store.h>
#include <sys/wait.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <thread>
using holdfast::Store;
int main() {
  Store store = Store::open().value();
  if (store.rank() != 0) return 0;
  for (int call = 0; call < 5000; ++call) (void)store.down_ranks();
  std::atomic<bool> is_over = false;
  std::vector<std::thread> threads;
  for (int thread = 0; thread < 3; ++thread) {
    threads.emplace_back([&] {
      while (!is_over) { IN_THREAD; }
    });
  }
  int forks = 0, status = 0;
  for (const time_t end = time(nullptr) + 25; time(nullptr) < end && status == 0; ++forks) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(15);
      IN_CHILD;
    }
    if (child < 0 || waitpid(child, &status, 0) < 0) _exit(2);
  }
  is_over = true;
  for (std::thread& thread : threads) thread.join();
  std::printf("%d %s\n", forks, status == 0 ? "ended" : status == SIGALRM ? "hung" : "failed");
}
"""


def play(in_thread, in_child):
    """The fault is a child that has not exited after 15 s."""
    text = PROGRAM.replace("IN_THREAD", in_thread).replace("IN_CHILD", in_child)
    with tempfile.TemporaryDirectory() as folder:
        code, out, errors = job(3, build(folder, "forking.cpp", text))
    if code != 0 or "failed" in out:
        print(out, errors, file=sys.stderr)
        give_up("the job failed")
    forks, end = out.split()
    print(f"{forks} children were forked")
    verdict(end == "hung" and "the last child hung")
