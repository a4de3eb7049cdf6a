"""exit(3) from a worker thread, before any call, makes a static Store or an exit handler close
instead of leave.
"""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
#include <cstdlib>
#include <thread>
int main(int argc, char** argv) {
  static holdfast::Store store = holdfast::Store::open().value();
  if (*argv[1] == 'h') std::atexit([] { (void)store.close(); });
  if (store.rank() != 2) (void)store.get("key");
  if (store.rank() == 2) {
    if (argc > 3) (void)store.get("key");
    std::thread([&] { std::exit(std::atoi(argv[2])); }).join();  // As an OpenMP worker that meets an error does.
  }
  int tenths = 0, most = *argv[2] == '0' ? 10 : 100;
  for (; tenths < most && store.down_ranks().value().empty(); ++tenths) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (store.rank() == 0) std::puts(tenths == most ? "up" : "down");
}
"""
wrong = False
with tempfile.TemporaryDirectory() as folder:
    program = build(folder, "exit.cpp", PROGRAM)
    for closer, status in (("destructor", 3), ("handler", 3), ("destructor", 0)):
        code, out, err = job(5, program, closer, str(status), *["call"] * ("--control" in sys.argv))
        if code != status:
            print(code, out, err)
            sys.exit(2)
        print(f"{closer}: rank 2 called exit({status}), and was {out.strip()}")
        wrong |= out.strip() != ("down" if status else "up")
sys.exit(wrong)
