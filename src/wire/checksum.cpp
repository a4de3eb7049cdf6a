#include "wire/checksum.h"

#include <xxhash.h>

#include <new>

#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // Renames the XXH3 calls below.
#endif

namespace holdfast::core {

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

RunningHash::RunningHash() : state_(XXH3_createState()) {
  if (!state_) throw std::bad_alloc();
  XXH3_64bits_reset(state_.get());
}

void RunningHash::add(std::string_view bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
}

uint64_t RunningHash::result() const { return XXH3_64bits_digest(state_.get()); }

void RunningHash::Free::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace holdfast::core
