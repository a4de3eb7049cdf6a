#include "base/checksum.h"

// Inlined here too, so that both kernels agree on the layout of a running hash's state.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/hash_kernel.h"

namespace holdfast::core {
namespace {

const HashKernel& best_kernel() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return kAvx2Kernel;
#endif
  static constexpr HashKernel kPlainKernel{
      [](const char* bytes, size_t size) -> uint64_t { return XXH3_64bits(bytes, size); },
      [](void* state, const char* bytes, size_t size) {
        XXH3_64bits_update(static_cast<XXH3_state_t*>(state), bytes, size);
      }};
  return kPlainKernel;
}

}  // namespace

uint64_t hash_of(std::string_view bytes) { return best_kernel().hash(bytes.data(), bytes.size()); }

struct RunningHash::State {
  XXH3_state_t xxh3{};
};

RunningHash::RunningHash() : state_(std::make_unique<State>()) { reset(); }
RunningHash::RunningHash(RunningHash&&) noexcept = default;
RunningHash& RunningHash::operator=(RunningHash&&) noexcept = default;
RunningHash::~RunningHash() = default;

void RunningHash::reset() { XXH3_64bits_reset(&state_->xxh3); }

void RunningHash::add(std::string_view bytes) {
  best_kernel().update(&state_->xxh3, bytes.data(), bytes.size());
}

uint64_t RunningHash::result() const { return XXH3_64bits_digest(&state_->xxh3); }

}  // namespace holdfast::core
