"""C++ reads an array of `complex<int>` as one of `complex<float>`, with OK and other numbers.

With --control the array is of `complex<float>`.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = """
#include <holdfast/store.h>
#include <iostream>
int main() {
  auto store = holdfast::Store::open().value();
  const std::vector<std::complex<PART>> samples{{3, 4}};
  store.put_array("samples", holdfast::ArrayView(samples)).check();
  std::cout << store.get_array<std::complex<PART>>("samples").value().elements()[0];
  if (auto read = store.get_array<std::complex<float>>("samples")) std::cout << read->elements()[0];
}
""".replace("PART", "float" if CONTROL else "int")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "samples.cpp", PROGRAM))
if code:
    give_up(err)
verdict(out not in ("(3,4)", "(3,4)(3,4)") and f"(3,4) was read as {out}")
