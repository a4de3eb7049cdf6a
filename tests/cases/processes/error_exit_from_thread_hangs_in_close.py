"""exit(3) from a worker thread makes a static Store close instead of leave, so the failed rank
stays up until all others end.
"""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
#include <cstdlib>
#include <thread>
int main(int argc, char**) {
  static holdfast::Store store = holdfast::Store::open().value();
  store.barrier("open").value();
  if (store.rank() == 2) {
    if (argc > 1) std::exit(3);
    std::thread([] { std::exit(3); }).join();  // As an OpenMP worker that meets an error does.
  }
  int tenths = 0;
  for (; tenths < 200 && store.down_ranks().value().empty(); ++tenths) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (store.rank() == 0) std::printf("%d\n", tenths);
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(
        5, build(folder, "exit.cpp", PROGRAM), *["main"] * ("--control" in sys.argv)
    )
if code != 3:
    print(code, out, err)
    sys.exit(2)
print(
    f"rank 2 called exit(3), and was {'still up' if int(out) == 200 else 'down'} after {int(out) / 10} s"
)
sys.exit(int(out) == 200)
