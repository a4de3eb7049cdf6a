#include "node/runtime/process_memory.h"

#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "node/runtime/handshake.h"

namespace holdfast::core {

MemoryMark::MemoryMark() : process_(getpid()), word_(random_number()) {}

MemoryPlace MemoryMark::place_of(const char* bytes) const {
  return {static_cast<uint32_t>(process_), reinterpret_cast<uintptr_t>(bytes),
          reinterpret_cast<uintptr_t>(&word_), word_};
}

bool read_memory(const MemoryPlace& place, std::span<char> out) {
  const auto there = [](uint64_t address, size_t size) {
    return iovec{reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
  };
  uint64_t mark = 0;
  const std::array to{iovec{out.data(), out.size()}, iovec{&mark, sizeof mark}};
  const std::array from{there(place.address, out.size()), there(place.mark_address, sizeof mark)};
  const ssize_t result = process_vm_readv(static_cast<pid_t>(place.process), to.data(), to.size(),
                                          from.data(), from.size(), 0);
  return std::cmp_equal(result, out.size() + sizeof mark) && mark == place.mark;
}

}  // namespace holdfast::core
