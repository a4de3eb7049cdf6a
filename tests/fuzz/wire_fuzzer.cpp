// A libFuzzer target for the decoder and the frame reader. Run it with tests/fuzz/run.

#include <cstdlib>

#include "../wire/any_input.h"
#include "../wire/random_item.h"

using namespace holdfast::core;

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

// Mixes in well-formed streams, whose checksums no mutation would find.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned int seed) {
  if (seed % 64 != 0) return LLVMFuzzerMutate(data, size, max_size);
  RandomItems random(seed);
  FrameWriter writer;
  for (size_t frames = 1 + random.below(2); frames > 0; --frames) {
    writer.push(random.make<Envelope>());
  }
  return drain(writer).copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (!wire_holds_for({reinterpret_cast<const char*>(data), size})) std::abort();
  return 0;
}
