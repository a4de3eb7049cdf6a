"""C++ stores a `char buffer[n]`, or a flexible member `char data[]`, only up to its first zero
byte, with no error, though `char buffer[4096]` is stored whole.

Either all of it or a refusal by the compiler would be right. With --control the size is constant.
"""

import tempfile

import compiled
from place import CONTROL, give_up, verdict

PROGRAM = """
#include <cstdio>
#include <cstring>
#include "holdfast/store.h"
int main(int count, char**) {
  auto store = holdfast::Store::open().value();
  char packed[%s];
  std::memset(packed, 7, sizeof packed);
  packed[2] = 0;
  if (!store.put("packed", packed)) return 1;
  std::printf("%%zu", store.get("packed").size());
}
"""


def stored(size):
    with tempfile.TemporaryDirectory() as folder:
        code, out, error = compiled.job(1, compiled.build(folder, "packed.cpp", PROGRAM % size))
    if code != 0:
        give_up(error)
    return int(out)


assert stored("4096") == 4096
try:
    size = stored("4096" if CONTROL else "4096 * count")
except SystemExit:  # The compiler has refused it.
    size = 4096
verdict(size != 4096 and f"{size} of 4096 bytes were stored")
