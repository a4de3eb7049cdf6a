"""C++: after a `break`, the next loop over a log's or a ledger's `RecordStream` gives the last record
again. A follower that takes records in rounds handles one of each round twice, and one that takes a
single record in each round never gets past the first.

Promise: log.h (every reader sees the same records, in one order) and docs/api.md (one contract in
all languages). Python's `follow` and `results`, and C++'s `Cursor`, go on with the next item after
a `break`. log_handle.h promises to carry on "where the last one stopped" after an Error, and is
silent on `break`.

With --control each stream is read by one loop. Needs g++.
"""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
void print(holdfast::RecordStream stream, bool takes_rounds) {
  for (bool is_over = false; !is_over;) {
    int taken = 0;
    for (auto [index, value] : stream) {
      std::printf("%d ", static_cast<int>(index));
      is_over = index == 9;
      if (is_over || (takes_rounds && ++taken == 4)) break;
    }
  }
  std::puts("");
}
int main(int count, char**) {
  auto store = std::move(holdfast::Store::open().value());
  if (store.rank() != 0) return 0;
  auto log = std::move(store.log("outputs").value());
  for (int i = 0; i < 10; ++i) log.append("record").check();
  auto ledger = std::move(store.ledger("tasks", 10).value());
  for (holdfast::Claim& task : ledger) task.finish("result").value();
  print(log.follow(), count == 1);
  print(ledger.results(), count == 1);
}
"""
with tempfile.TemporaryDirectory() as folder:
    program = build(folder, "follow.cpp", PROGRAM)
    code, out, errors = job(3, program, *["one-loop"] * ("--control" in sys.argv))
streams = [[int(word) for word in line.split()] for line in out.splitlines()]
if code != 0 or len(streams) != 2:
    print(out, errors)
    sys.exit(2)
print(f"the log gave {streams[0]}\nthe ledger gave {streams[1]}")
sys.exit(int(streams != [list(range(10))] * 2))
