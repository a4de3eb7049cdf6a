"""C and C++: seeded bytes, in any container and by any call, read back as other bytes.

With --control no byte is NUL.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = r"""
#include <holdfast/store.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <random>

using namespace holdfast;

template <class Container>
void try_calls(Store& store, unsigned seed, const char* kind, Container& value) {
  std::mt19937 draw(seed);
  std::string right(std::size(value) * sizeof value[0], '\0');
  for (char& byte : right) byte = draw() % 4 < NULS ? 0 : 1 + draw() % 255;
  std::memcpy(std::data(value), right.data(), right.size());
  const std::string key = kind + std::to_string(seed);
  const auto expect = [&](const char* call, std::string_view got) {
    if (got != right) std::printf("wrong: %s of %s, seed %u\n", call, kind, seed);
  };
  const auto expect_stored = [&](const char* call) {
    expect(call, store.get(key).check().value());
    store.erase(key).check();
  };

  Result(holdfast_put(store.raw(), key.data(), key.size(), std::data(value), right.size())).check();
  expect_stored("holdfast_put");
  store.put(key, value).check();
  expect_stored("put");
  store.put_if(key, value, 0).check();
  expect_stored("put_if");
  store.put_many(std::vector<KeyValue>{{key, value}})[0].check();
  expect_stored("put_many");
  store.batch(std::vector{Call::put(key, value)})[0].check();
  expect_stored("batch");

  Checkpoints saved = store.checkpoints(key, 1).value();
  Fields fields;
  saved.put_fields(1, 0, fields.add_bytes("bytes", value).add("array", ArrayView(value))).check();
  expect("add_bytes", saved.get_bytes(1, 0, "bytes").check().value());
  const std::string_view in_place(reinterpret_cast<const char*>(std::data(value)), right.size());
  store.put_array(key, ArrayView(value)).check();
  std::memset(std::data(value), 7, right.size());
  saved.get_field(1, 0, "array", ArrayView(value)).check();
  expect("add", in_place);
  std::memset(std::data(value), 7, right.size());
  store.get_array(key, ArrayView(value)).check();
  expect("put_array", in_place);
}

int main() {
  Store store = Store::open().value();
  for (unsigned seed = 0; seed < 50; ++seed) {
    char letters[16];
    std::array<int, 5> ints;
    std::string text(1 + seed * seed, ' ');
    std::vector<double> doubles(1 + 100 * seed);
    try_calls(store, seed, "char[]", letters);
    try_calls(store, seed, "array", ints);
    try_calls(store, seed, "string", text);
    try_calls(store, seed, "vector", doubles);
  }
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "values.cpp", PROGRAM, f"-DNULS={int(not CONTROL)}"))
if code:
    give_up(err)
verdict("wrong" in out and out[:1000])
