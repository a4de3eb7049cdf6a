"""C++: `finish` over a view whose elements lie in a reused buffer gives every child the last payload.

The view makes the payloads "5", "6" and "7" in one string, and returns a reference to it. `finish`
succeeds, and adds three tasks with the payload "7". If the string grows meanwhile, the earlier
payloads are read from freed memory. `put_many` takes the same kind of view, and copies each element.

With --control the payloads are in a vector.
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
  auto search = store.growing_ledger("search", 1).value();
  search.seal().check();
  std::string text;
  const auto payload_of = [&](int i) -> const std::string& { return text = std::to_string(i); };
  const auto view = std::views::iota(5, 8) | std::views::transform(payload_of);
  const std::vector<std::string> list(view.begin(), view.end());
  for (auto& task : search) {
    std::cout << task.payload().value();
    (task.index() == 0 ? task.finish("", MORE) : task.finish("")).value();
  }
}
"""
with tempfile.TemporaryDirectory() as folder:
    program = build(folder, "search.cpp", PROGRAM.replace("MORE", "list" if CONTROL else "view"))
    code, out, err = job(1, program)
if code:
    give_up(err)
verdict(sorted(out) != list("567") and f"the children 5, 6 and 7 were added, and read as {out}")
