"""C++: under -std=c++20, an array of complex<__int128> is read as complex<long double> with OK.

With --control it is compiled with -std=gnu++20.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = r"""
#include <holdfast/store.h>

#include <cstdio>

int main() {
  holdfast::Store store = holdfast::Store::open().value();
  std::vector<std::complex<__int128>> whole(2);
  std::vector<std::complex<long double>> other(2);
  store.put_array("z", holdfast::ArrayView(whole)).check();
  store.get_array("z", holdfast::ArrayView(whole)).check();
  std::puts(store.get_array("z", holdfast::ArrayView(other)).ok() ? "read" : "refused");
}
"""
STANDARD = "-std=gnu++20" if CONTROL else "-std=c++20"
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "wide.cpp", PROGRAM, STANDARD))
if code:
    give_up(err)
verdict("refused" not in out and "integers were read as floating-point numbers")
