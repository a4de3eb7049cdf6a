#pragma once

#include <cstddef>
#include <cstdint>

namespace holdfast::core {

// XXH3 as built for one instruction set. All builds give the same hashes. xxHash's own dispatcher
// is in its shared library only, which compute nodes need not have.
struct HashKernel {
  uint64_t (*hash)(const char* bytes, size_t size);
  void (*update)(void* state, const char* bytes, size_t size);
};

#if defined(__x86_64__)
// Not AVX-512: on some processors it lowers the clock of the core that the application runs on.
extern const HashKernel kAvx2Kernel;
#endif

}  // namespace holdfast::core
