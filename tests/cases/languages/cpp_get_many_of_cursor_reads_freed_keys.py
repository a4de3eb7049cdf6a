"""C++: `get_many` over a view of a cursor reads keys that the cursor has freed, and answers wrongly.

With --control the view makes a std::string of each key.
"""

import sys
import tempfile

from compiled import build, job
from place import CONTROL, verdict

OWNING = "| std::views::transform([](auto key) { return std::string(key); })"
PROGRAM = """
#include <holdfast/store.h>
#include <iostream>
#include <ranges>
#include <set>
int main() {
  auto store = holdfast::Store::open().value();
  if (store.rank() != 0) return 0;
  for (int i = 0; i < 300; ++i) {
    const std::string key = "forecast/cycle/member/" + std::to_string(i);
    store.put(key, key).check();
  }
  auto cursor = store.scan("forecast/").value();
  std::set<std::string> values;
  for (const auto& got : store.get_many(cursor | std::views::take(1000) OWNING)) {
    if (got) values.emplace(got.value());
  }
  std::cout << values.size();
}
""".replace("OWNING", OWNING if CONTROL else "")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(6, build(folder, "scan.cpp", PROGRAM))
if code:
    sys.exit(2)
verdict(int(out) != 300 and f"get_many gave the values of {out} of the 300 keys")
