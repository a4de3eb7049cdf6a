#pragma once

#include <span>

#include "wire/packet.h"

// Lets one process copy bytes straight from the memory of another on its machine.
namespace holdfast::core {

// A random word in this process's memory. A reader that finds it has the right process, although
// IDs differ between containers, and knows that the mark still existed after its read.
class MemoryMark {
 public:
  MemoryMark();
  MemoryMark(const MemoryMark&) = delete;
  MemoryMark& operator=(const MemoryMark&) = delete;
  ~MemoryMark() { word_ = ~word_; }

  [[nodiscard]] MemoryPlace place_of(const char* bytes) const;

 private:
  int process_;
  volatile uint64_t word_;
};

// Returns false if the system forbids that, or the mark is gone. `out` may have been written then.
// The other process may free the bytes at any time, so the caller must still check them.
bool read_memory(const MemoryPlace& place, std::span<char> out);

}  // namespace holdfast::core
