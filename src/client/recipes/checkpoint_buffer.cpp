#include "client/recipes/checkpoint_buffer.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>
#include <memory>
#include <stdexcept>

namespace holdfast::core {
namespace {

constexpr uint64_t kSmallPartUnit = uint64_t{64} << 10;
constexpr uint64_t kHugePartUnit = uint64_t{2} << 20;
constexpr uint64_t kMostSpareCapacity = uint64_t{40} << 20;

struct PartMapping {
  char* data;
  uint64_t capacity;
  ~PartMapping() {
    if (data != nullptr) munmap(data, capacity);
  }
};

// The last large buffer, for the next one: on a virtual machine, new pages can take 40 times as
// long as the copy. The system takes its pages back if it needs them, but they count against
// the limits of the process, so a larger one is not kept.
std::atomic<PartMapping*> spare_part_mapping;

}  // namespace

PartBuffer::~PartBuffer() {
  PartMapping own{data_, capacity_};
  if (capacity_ < kHugePartUnit || capacity_ > kMostSpareCapacity) return;
  if (madvise(data_, capacity_, MADV_FREE) != 0) return;
  auto* spare = new (std::nothrow) PartMapping{data_, capacity_};
  if (spare != nullptr) own.data = nullptr;
  delete spare_part_mapping.exchange(spare);
}

void PartBuffer::move_to_spare() {
  const std::unique_ptr<PartMapping> spare(spare_part_mapping.exchange(nullptr));
  if (!spare) return;
  bytes().copy(spare->data, size_);
  std::swap(data_, spare->data);
  std::swap(capacity_, spare->capacity);
}

char* PartBuffer::extend(uint64_t bytes) {
  const uint64_t size = size_ + bytes;
  if (size >= kHugePartUnit / 2 && capacity_ < kHugePartUnit) move_to_spare();
  if (data_ == nullptr || size > capacity_) {
    const uint64_t unit = size < kHugePartUnit / 2 ? kSmallPartUnit : kHugePartUnit;
    const uint64_t capacity = (size + size / 8) / unit * unit + unit;
    void* room =
        mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // The pages move into a mapping from mmap, as sanitizers do not see one that mremap makes.
    if (room != MAP_FAILED && data_ != nullptr) {
      room = mremap(data_, capacity_, capacity, MREMAP_MAYMOVE | MREMAP_FIXED, room);
    }
    if (room == MAP_FAILED) {
      throw std::runtime_error(
          fmt::format("the system refused {} bytes for a copy of the checkpoint's part", capacity));
    }
    if (unit == kHugePartUnit) madvise(room, capacity, MADV_HUGEPAGE);
    data_ = static_cast<char*>(room);
    capacity_ = capacity;
  }
  return data_ + std::exchange(size_, size);
}

}  // namespace holdfast::core
