"""In a non-PIE program that takes the address of exit, an error exit from a thread still closes."""

# Bug 128's own case, built with -no-pie, plus `signal(SIGUSR2, exit)`. The control is built as PIE.

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <thread>
int main() {
  std::signal(SIGUSR2, exit);  // Never raised.
  static holdfast::Store store = holdfast::Store::open().value();
  if (store.rank() == 2) std::thread([] { std::exit(3); }).join();
  int tenths = 0;
  for (; tenths < 100 && store.down_ranks().value().empty(); ++tenths) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (store.rank() == 0) std::puts(tenths == 100 ? "up" : "down");
}
"""
with tempfile.TemporaryDirectory() as folder:
    flags = [] if "--control" in sys.argv else ["-fno-pie", "-no-pie"]
    code, out, err = job(5, build(folder, "exit.cpp", PROGRAM, *flags))
print(f"exit code {code}; 10 s after exit(3), rank 2 was {out.strip()}", err)
sys.exit(2 if code != 3 else out.strip() != "down")
