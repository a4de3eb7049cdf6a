"""C++: `put_many` over a view of 200,000 pairs refuses the first 165,000 as too many, and stores the rest.

With --control the values have 600 bytes, not 400, so that 64 MiB are fewer than 131,072 calls.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = """
#include <holdfast/store.h>
#include <iostream>
#include <ranges>
int main() {
  auto store = holdfast::Store::open({.retry_for = std::chrono::seconds(60)}).value();
  const auto row = [](int i) { return std::pair(std::to_string(i), std::string(BYTES, 'x')); };
  int stored = 0;
  for (const auto& put : store.put_many(std::views::iota(0, 200000) | std::views::transform(row))) {
    stored += put.ok();
  }
  std::cout << stored;
}
""".replace("BYTES", "600" if CONTROL else "400")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "rows.cpp", PROGRAM))
if code:
    give_up(err)
print("stored", out)
verdict(out != "200000" and f"{out} of 200000 were stored")
