"""C++'s get_many over a single-pass range, such as the words of a file, reads the last key for all."""

import sys
import tempfile

from compiled import build, job

PROGRAM = r"""
#include <holdfast/store.h>
#include <iostream>
#include <ranges>
#include <sstream>
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  store.put("a", "1").check(), store.put("b", "2").check(), store.put("c", "3").check();
  std::istringstream file("a b c");
  using Word = std::istream_iterator<std::string>;
  KEYS;
  for (const holdfast::Result& item : store.get_many(keys)) std::cout << item.check().value();
}
""".replace(
    "KEYS",
    "std::vector<std::string> keys(Word{file}, Word{})"
    if "--control" in sys.argv
    else "std::ranges::subrange keys(Word{file}, Word{})",
)
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "words.cpp", PROGRAM))
print(code, out, err)
sys.exit(out != "123")
