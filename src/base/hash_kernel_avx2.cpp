#include "base/hash_kernel.h"

#if defined(__x86_64__)
#include <immintrin.h>

#include <cstdlib>
#include <cstring>

// Everything compiled below is local to this file, so no AVX2 code reaches other callers.
#if defined(__clang__)
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>

namespace holdfast::core {
namespace {

uint64_t hash(const char* bytes, size_t size) { return XXH3_64bits(bytes, size); }

void update(void* state, const char* bytes, size_t size) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state), bytes, size);
}

}  // namespace

const HashKernel kAvx2Kernel{hash, update};

}  // namespace holdfast::core

#if defined(__clang__)
#pragma clang attribute pop
#endif
#endif
