"""C++ stores the final NUL of a u8"..." literal, though not that of a plain one.

With --control the literal has no prefix.
"""

import compiled
from place import CONTROL, Place

PROGRAM = """
#include <cstdio>
#include "holdfast/store.h"
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  store.put("k", %s"done").check();
  std::printf("%%zu", store.get("k").size());
}
""" % ("" if CONTROL else "u8")


def scenario(place):
    code, size, errors = compiled.job(1, compiled.build(place.root, "main.cpp", PROGRAM))
    assert code == 0, errors
    return size.strip() != "4" and f"{size} bytes are stored of 4"


Place.play(scenario)
