"""C++: Fields::add_bytes of a character array saves only the bytes before its first NUL, with OK.

`char seed[16]`, filled by memcpy or read(), is stored whole by put, append and finish. As a field of
a checkpoint it is cut short, so a restart gets 3 of its 16 bytes. An array with no NUL is read past
its end. So is a literal such as "ab\\0cd" cut.

Promise: result.h (an array gives all its bytes, or does not compile); checkpoints.h; call.h, "A
container gives all of its bytes".
The control passes std::string_view(seed, sizeof seed). A program that no longer compiles is no fault.
Needs: g++.
"""

import subprocess
import sys
import tempfile

from compiled import build, job
from place import CONTROL, verdict


def program(argument):
    return (
        r"""
#include <holdfast/store.h>

#include <cstdio>
#include <cstring>

int main() {
  holdfast::Store store = holdfast::Store::open().value();
  const unsigned state[4] = {0x00636261, 2, 3, 4};
  char seed[sizeof state];
  std::memcpy(seed, state, sizeof seed);
  store.put("seed", seed).check();

  holdfast::Checkpoints saved = store.checkpoints("model", 1).value();
  holdfast::Fields fields;
  fields.add_bytes("seed", """
        + argument
        + r""");
  saved.put_fields(1, 0, fields).check();
  std::printf("%zu %zu\n", store.get("seed").check().size(),
              saved.get_bytes(1, 0, "seed").check().size());
}
"""
    )


def compiles(text):
    command = ["g++", "-std=c++20", "-Iinclude", "-fsyntax-only", "-xc++", "-"]
    return subprocess.run(command, input=text, text=True, capture_output=True).returncode == 0


WITH_SIZE = program("std::string_view(seed, sizeof seed)")
text = WITH_SIZE if CONTROL else program("seed")
if not compiles(text):
    verdict(None) if compiles(WITH_SIZE) else sys.exit(2)
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "seed.cpp", text))
if code:
    sys.exit(2)
plain, field = map(int, out.split())
verdict(field != 16 and f"put stored {plain} bytes of the array, and its field has {field}")
