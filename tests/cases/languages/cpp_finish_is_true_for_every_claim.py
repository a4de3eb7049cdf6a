"""In C++, `if (task.finish(...))` is true for every claim of a task, and `if (task.renew())` for
a lost one.
"""

import sys
import tempfile

from compiled import build, job

take = ".value()" * ("--control" in sys.argv)
PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  holdfast::Ledger ledger = store.ledger("cycle", 1, holdfast::Seconds(0.2)).value();
  holdfast::Claim slow = ledger.claim().value(), successor = ledger.claim().value();  // The lease runs out.
  int renewed = 0, won = 0;
  if (slow.renew()TAKE) ++renewed;
  if (successor.finish("first")TAKE) ++won;
  if (slow.finish("second")TAKE) ++won;
  std::printf("%d %d\n", renewed, won);
}
""".replace("TAKE", take)
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "twice.cpp", PROGRAM, "-Wall", "-Wextra", "-Werror"))
if code:
    print(err)
    sys.exit(2)
renewed, won = map(int, out.split())
print(
    f"renew of a claim that was taken over is {bool(renewed)}; finish is true for {won} claims of one task"
)
sys.exit((renewed, won) != (0, 1))
