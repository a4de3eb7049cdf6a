#include "protocol/storage/arena.h"

#include <algorithm>

#include "base/block_pool.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxHeapBytes = size_t{16} << 10;

BlockPool& pool() { return BlockPool::shared(BlockPool::Use::kSparse); }

size_t capacity_for(size_t size) {
  if (size > kMaxHeapBytes) return round_up(size, BlockPool::page_bytes());
  return std::min(size + size / 8, kMaxHeapBytes);
}

}  // namespace

Arena::~Arena() { free(); }

bool Arena::paged() const { return capacity_ > kMaxHeapBytes; }

void Arena::reserve(size_t size) {
  if (size > capacity_) set_capacity(size);
}

void Arena::resize(size_t size) {
  const bool shrinks = size < size_;
  reserve(size);
  size_ = static_cast<uint32_t>(size);
  // The margin keeps a leaf that is overwritten and compacted in turn from trading pages.
  if (shrinks && capacity_for(size + size / (paged() ? 64 : 8)) < capacity_) set_capacity(size);
}

void Arena::set_capacity(size_t size) {
  const size_t capacity = capacity_for(size);
  const bool needs_pages = capacity > kMaxHeapBytes;
  if (!needs_pages || !paged()) {
    char* data = needs_pages ? pool().allocate(kMaxBytes) : new char[capacity];
    std::copy_n(data_, size_, data);
    free();
    data_ = data;
  } else if (capacity < capacity_) {
    BlockPool::discard(data_ + capacity, capacity_ - capacity);
  }
  capacity_ = static_cast<uint32_t>(capacity);
}

void Arena::free() {
  if (paged()) {
    pool().free(data_, kMaxBytes);
  } else {
    delete[] data_;
  }
}

}  // namespace holdfast::core
