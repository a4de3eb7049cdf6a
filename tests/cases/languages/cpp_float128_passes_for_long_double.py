"""C++ stores an array of `__float128` as one of `long double`, so readers get other numbers with no
error.

Under -std=gnu++20, which is CMake's default, both are "f16". Fortran marks its real128 "V16".
With --control the array is of `long double`.
"""

import tempfile

import compiled
from place import CONTROL, give_up, verdict

PROGRAM = """
#include <cstdio>
#include "holdfast/store.h"
int main() {
  auto store = holdfast::Store::open().value();
  const std::vector<%s> sums{1, 2.5, 1000};
  if (store.put_array("sums", holdfast::ArrayView(sums))) {
    if (auto read = store.get_array<long double>("sums")) {
      for (const long double sum : read->elements()) std::printf("%%Lg ", sum);
    }
  }
  std::printf("done");
}
""" % ("long double" if CONTROL else "__float128")

with tempfile.TemporaryDirectory() as folder:
    code, out, error = compiled.job(1, compiled.build(folder, "sums.cpp", PROGRAM, "-std=gnu++20"))
if code != 0:
    give_up(error)
verdict(out.strip() not in ("done", "1 2.5 1000 done") and f"1, 2.5 and 1000 were read as {out}")
