"""C++: `put_many` over a view whose elements point into a reused buffer stores only the last.

With --control each element owns its key and value.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = """
#include <holdfast/store.h>
#include <iostream>
#include <ranges>
int main() {
  auto store = holdfast::Store::open().value();
  std::string key, value;
  const auto pair_of = [&](int i) {
    key = std::to_string(i);
    value = std::to_string(i + 5);
    return std::pair<TEXT, TEXT>(key, value);
  };
  for (const auto& put : store.put_many(std::views::iota(0, 3) | std::views::transform(pair_of))) {
    put.check();
  }
  for (const auto& got : store.get_many({"0", "1", "2"})) std::cout << (got ? got.value() : "-");
}
""".replace("TEXT", "std::string" if CONTROL else "std::string_view")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "pairs.cpp", PROGRAM))
if code:
    give_up(err)
verdict(out != "567" and f"5, 6 and 7 were put, and read as {out}")
