"""C++: `put_many` over a view that returns a reference to a reused pair stores only the last.

With --control the view returns the pair by value.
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
  std::pair<std::string, std::string> row;
  const auto row_of = [&](int i) -> RETURNED {
    row = {std::to_string(i), std::to_string(i + 5)};
    return row;
  };
  for (const auto& put : store.put_many(std::views::iota(0, 3) | std::views::transform(row_of))) {
    put.check();
  }
  for (const auto& got : store.get_many({"0", "1", "2"})) std::cout << (got ? got.value() : "-");
}
""".replace("RETURNED", "auto" if CONTROL else "const auto&")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "pairs.cpp", PROGRAM))
if code:
    give_up(err)
verdict(out != "567" and f"5, 6 and 7 were put, and read as {out}")
