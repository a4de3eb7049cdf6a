"""C++: a second loop over a cursor, after a `break`, silently skips the rest of the page."""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
#include <set>
#include <string>
int main(int count, char**) {
  auto store = std::move(holdfast::Store::open().value());
  if (store.rank() != 0) return 0;
  for (int i = 0; i < 5000; ++i) store.put("cell/" + std::to_string(i), "x").check();
  auto cursor = std::move(store.scan("cell/").value());
  std::set<std::string> seen;
  for (bool more = true; more;) {  // Takes the keys 100 at a time.
    more = false;
    int taken = 0;
    for (std::string_view key : cursor) {
      seen.emplace(key);
      if (++taken == 100 && count == 1) { more = true; break; }
    }
  }
  std::printf("%zu\n", seen.size());
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, errors = job(
        3, build(folder, "scan.cpp", PROGRAM), *["no-break"] * ("--control" in sys.argv)
    )
if code != 0:
    print(errors)
    sys.exit(2)
print(f"the scan listed {int(out)} of 5000 keys, with no error")
sys.exit(int(int(out) != 5000))
