"""C++ stores a constexpr char array without its last byte if that is 0, and padded constexpr
text with all its padding but one byte.
"""

import subprocess
import sys
import tempfile

from compiled import build, job

PROGRAM = """
#include <holdfast/store.h>
#include <cstdio>
constexpr char mask[4] = {1, 0, 1, 0};
constexpr char name[16] = "tide";
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  store.put("mask", MASK).check();
  store.put("name", NAME).check();
  std::printf("%zu %zu", store.get("mask").value().size(), store.get("name").value().size());
}
"""
flags = ["-DMASK=std::span(mask)", "-DNAME=std::string_view(name)"]
for index, plain in enumerate(() if "--control" in sys.argv else ("-DMASK=mask", "-DNAME=name")):
    # What the compiler refuses is written as it advises.
    check = [
        "g++",
        "-std=c++20",
        "-Iinclude",
        "-fsyntax-only",
        "-xc++",
        "-",
        flags[1 - index],
        plain,
    ]
    errors = subprocess.run(check, input=PROGRAM, text=True, stderr=subprocess.PIPE).stderr
    if "use_span_or_string_view" not in errors:
        flags[index] = plain
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "save.cpp", PROGRAM, *flags))
if code:
    sys.exit(2)
mask, name = map(int, out.split())
print(f"stored {mask} of the mask's 4 bytes, and {name} bytes for 4 characters in an array of 16")
sys.exit(mask != 4 or name not in (4, 16))
