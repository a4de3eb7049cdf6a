"""C++: a `char` array that is reached through a const reference is stored only up to its first
zero byte. It must be stored whole, or refused by the compiler and then stored whole as a span.
"""

import subprocess
import sys
import tempfile

from compiled import build, job

PROGRAM = """
#include <holdfast/store.h>
#include <cstdio>
struct Block { BYTE bytes[4096] = {1, 2, 0, 4, 5}; };
void save(holdfast::Store& store, const Block& block) { store.put("const", VALUE).check(); }
int main() {
  holdfast::Store store = holdfast::Store::open().value();
  Block block;
  store.put("plain", block.bytes).check();
  save(store, block);
  std::printf("%zu %zu", store.get("plain").size(), store.get("const").size());
}
"""
with tempfile.TemporaryDirectory() as folder:
    byte = "unsigned char" if "--control" in sys.argv else "char"
    flags = ["-DBYTE=" + byte, "-DVALUE=block.bytes"]
    check = ["g++", "-std=c++20", "-Iinclude", "-fsyntax-only", "-xc++", "-", *flags]
    errors = subprocess.run(check, input=PROGRAM, text=True, stderr=subprocess.PIPE).stderr
    if byte == "char" and "error" in errors:
        print(errors)
        flags[1] = "-DVALUE=std::span(block.bytes)"
    code, out, err = job(1, build(folder, "save.cpp", PROGRAM, *flags))
print("bytes stored, directly and through a const reference:", out)
sys.exit(2 if code else 0 if out == "4096 4096" else 1)
