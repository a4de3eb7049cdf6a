#include "base/block_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <new>

#if __has_include(<sanitizer/asan_interface.h>)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(begin, size)
#define ASAN_UNPOISON_MEMORY_REGION(begin, size)
#endif

#include "base/memory_reserve.h"
#include "base/value.h"

namespace holdfast::core {
namespace {

constexpr size_t kFrameBytes = size_t{2} << 20;   // The unit of mapping.
constexpr size_t kStepBytes = size_t{256} << 10;  // The unit of giving back.
constexpr size_t kMappingBytes = size_t{128} << 20;
// The ragged ends of gaps may keep this share of what is in use, and one frame.
constexpr size_t kWasteShare = 16;

// NOLINTNEXTLINE(performance-no-int-to-ptr): extents are addresses.
char* pointer(uintptr_t address) { return reinterpret_cast<char*>(address); }

Extent extent_of(const char* begin, size_t size) {
  const auto address = reinterpret_cast<uintptr_t>(begin);
  return {address, address + size};
}

// The whole units within `extent`; perhaps none.
Extent inner(Extent extent, size_t unit) {
  const uintptr_t begin = std::min(round_up(extent.begin, unit), extent.end);
  return {begin, std::max(begin, extent.end / unit * unit)};
}

Extent outer(Extent extent, size_t unit) {
  return {extent.begin / unit * unit, round_up(extent.end, unit)};
}

// Advice may be refused, as by a kernel without huge pages. That costs only time or memory.
void advise(Extent extent, int advice) {
  if (extent.size() > 0) madvise(pointer(extent.begin), extent.size(), advice);
}

void unmap(Extent extent) {
  if (extent.size() == 0) return;
  ASAN_UNPOISON_MEMORY_REGION(pointer(extent.begin), extent.size());
  munmap(pointer(extent.begin), extent.size());
}

// Empty if the system refuses.
Extent map_frames(size_t size) {
  void* memory = mmap(nullptr, size + kFrameBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return {};
  const Extent mapped = extent_of(static_cast<char*>(memory), size + kFrameBytes);
  const Extent frames = inner(mapped, kFrameBytes);
  unmap({mapped.begin, frames.begin});
  unmap({frames.end, mapped.end});
  return frames;
}

}  // namespace

BlockPool& BlockPool::shared(Use use) {
  // Never destroyed, as values may outlive main.
  static auto& pools = *new std::array{BlockPool(Use::kDense), BlockPool(Use::kSparse)};
  // Otherwise a child could inherit a lock held by a thread that it does not have.
  static constexpr auto kUnlock = [] {
    for (BlockPool& pool : pools) pool.mutex_.unlock();
  };
  static constexpr auto kLock = [] {
    for (BlockPool& pool : pools) pool.mutex_.lock();
  };
  // Nor does it have the threads that would drain its pools.
  static constexpr auto kInChild = [] {
    for (BlockPool& pool : pools) pool.drains_ = 0;
    kUnlock();
  };
  [[maybe_unused]] static const int registered = pthread_atfork(kLock, kUnlock, kInChild);
  return pools[static_cast<size_t>(use)];
}

size_t BlockPool::page_bytes() {
  static const auto bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  return bytes;
}

void BlockPool::discard(char* begin, size_t size) {
  advise(inner(extent_of(begin, size), page_bytes()), MADV_DONTNEED);
}

// The kernel refuses to drop locked pages, as under mlockall. They are locked again afterwards.
bool BlockPool::replace_pages(char* begin, size_t size) {
  const Extent pages = inner(extent_of(begin, size), page_bytes());
  char* const first = pointer(pages.begin);
  if (madvise(first, pages.size(), MADV_DONTNEED) == 0) return true;
  munlock(first, pages.size());
  const bool is_replaced = madvise(first, pages.size(), MADV_DONTNEED) == 0;
  mlock(first, pages.size());
  return is_replaced;
}

BlockPool::~BlockPool() {
  shrink_to(0);
  unmap(untouched_);
}

char* BlockPool::allocate(size_t size) {
  do {
    try {
      if (char* block = try_allocate(size)) return block;
    } catch (const std::bad_alloc&) {
      // The caller may be one that waits for memory, which it must not do with the pool locked.
    }
  } while (ReserveAccess::make_room());
  throw std::bad_alloc();
}

char* BlockPool::try_allocate(size_t size) {
  const size_t rounded = round_up(size, kGranuleBytes);
  const ReserveAccess access(Need::kVital);  // For the sets of extents.
  const std::scoped_lock lock(mutex_);
  ExtentSet* source = &warm_;
  std::optional<Extent> room = warm_.best_fit(rounded);
  if (!room && (room = cold_.best_fit(rounded))) source = &cold_;
  if (!room) room = extend(rounded);
  if (!room) return nullptr;
  const uintptr_t begin = room->begin;
  source->remove({begin, begin + rounded});
  largest_bytes_ = std::max(largest_bytes_, rounded);
  used_bytes_ += rounded;
  least_warm_bytes_ = std::min(least_warm_bytes_, warm_.bytes());
  ASAN_UNPOISON_MEMORY_REGION(pointer(begin), size);
  return pointer(begin);
}

void BlockPool::free(char* block, size_t size) {
  const Extent extent = extent_of(block, round_up(size, kGranuleBytes));
  ASAN_POISON_MEMORY_REGION(block, extent.size());
  const ReserveAccess access(Need::kVital);
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= extent.size();
  try {
    take_back(extent, size);
  } catch (const std::bad_alloc&) {
    // The sets have lost track of some free addresses. That beats ending the process.
  }
}

void BlockPool::take_back(Extent extent, size_t size) {
  // A cold sliver fits no block, and would keep its warm neighbours apart.
  for (const auto& sliver : {cold_.ending_at(extent.begin), cold_.starting_at(extent.end)}) {
    if (!sliver || sliver->size() >= std::min(size, kLargeValueBytes)) continue;
    cold_.remove(*sliver);
    warm_.add(*sliver);
  }
  warm_.add(extent);
  // A block that is moved must not be put where the last one was.
  if (use_ == Use::kSparse || movers_ > 0) return shrink_to(0);
  release_excess(drains_ > 0 && !frugal_ ? 0 : SIZE_MAX);
}

size_t BlockPool::excess_bytes() const {
  const size_t warm = warm_.bytes();
  const size_t spare = std::max({kSpareBytes, used_bytes_ / 32, largest_bytes_});
  return std::max(warm - std::min(warm, spare), std::min(idle_bytes_, least_warm_bytes_));
}

void BlockPool::release_excess(size_t most_bytes) {
  const size_t before = warm_.bytes();
  shrink_to(before - std::min(excess_bytes(), most_bytes));
  idle_bytes_ -= std::min(idle_bytes_, before - warm_.bytes());
  has_excess_.store(excess_bytes() > 0, std::memory_order_relaxed);
}

BlockPool::Drain::Drain(BlockPool& pool) : pool_(pool) {
  const std::scoped_lock lock(pool_.mutex_);
  ++pool_.drains_;
}

// What is left goes with the next block that is freed.
BlockPool::Drain::~Drain() {
  const std::scoped_lock lock(pool_.mutex_);
  if (pool_.drains_ > 0) --pool_.drains_;
}

void BlockPool::Drain::step() {
  const std::scoped_lock lock(pool_.mutex_);
  pool_.release_excess(kStepBytes);
}

void BlockPool::move_if_wasteful(const char* block, size_t size, absl::FunctionRef<void()> move) {
  {
    const Extent extent = extent_of(block, round_up(size, kGranuleBytes));
    const std::scoped_lock lock(mutex_);
    const size_t waste = cold_.ragged_bytes(cold_.ending_at(extent.begin).value_or(Extent{})) +
                         cold_.ragged_bytes(cold_.starting_at(extent.end).value_or(Extent{}));
    if (waste * kWasteShare <= size) return;
  }
  ++movers_;
  const absl::Cleanup done = [this] { --movers_; };
  move();
}

void BlockPool::release_idle() {
  const std::scoped_lock lock(mutex_);
  idle_bytes_ = std::exchange(least_warm_bytes_, warm_.bytes());
  release_excess(drains_ > 0 && !frugal_ ? 0 : SIZE_MAX);
}

void BlockPool::release_spare() {
  const std::scoped_lock lock(mutex_);
  shrink_to(0);
  unmap(std::exchange(untouched_, {}));
}

void BlockPool::set_frugal(bool frugal) {
  const std::scoped_lock lock(mutex_);
  frugal_ = frugal;
  if (frugal) unmap(std::exchange(untouched_, {}));
}

size_t BlockPool::free_bytes() const {
  const std::scoped_lock lock(mutex_);
  return warm_.bytes() + cold_.bytes() + untouched_.size();
}

size_t BlockPool::spare_bytes() const {
  const std::scoped_lock lock(mutex_);
  return warm_.bytes();
}

// Adds fresh frames to the warm set until they make an extent of `size` bytes, and returns it.
std::optional<Extent> BlockPool::extend(size_t size) {
  const size_t adjoining = warm_.ending_at(untouched_.begin).value_or(Extent{}).size();
  size_t needed = round_up(size - adjoining, kFrameBytes);
  if (needed > untouched_.size()) {
    needed = round_up(size, kFrameBytes);
    unmap(std::exchange(untouched_, {}));
    untouched_ = map_frames(frugal_ ? needed : std::max(needed, kMappingBytes));
    if (untouched_.size() == 0) {
      shrink_to(0);
      untouched_ = map_frames(needed);
    }
    if (untouched_.size() == 0) return std::nullopt;
    // The kernel would fill holes again to make huge pages, and their first touch can stall a rank.
    advise(untouched_, MADV_NOHUGEPAGE);
  }
  untouched_.begin += needed;
  return warm_.add({untouched_.begin - needed, untouched_.begin});
}

// Small extents go first, as they are the least likely to fit a block.
void BlockPool::shrink_to(size_t spare_bytes) {
  while (warm_.bytes() > spare_bytes) {
    Extent extent = warm_.best_fit(0).value_or(Extent{});
    const size_t excess = std::min(warm_.bytes() - spare_bytes, extent.size());
    extent.begin = std::max(extent.begin, (extent.end - excess) / kStepBytes * kStepBytes);
    release(extent);
  }
  least_warm_bytes_ = std::min(least_warm_bytes_, warm_.bytes());
  fragmented_.store(cold_.ragged_bytes() > kFrameBytes + used_bytes_ / kWasteShare,
                    std::memory_order_relaxed);
}

// Only whole frames are unmapped: a hole for each block could use up the process's mappings.
void BlockPool::release(Extent extent) {
  warm_.remove(extent);
  const Extent hole = cold_.add(extent);
  const Extent frames = inner(hole, kFrameBytes);
  const Extent pages = outer(extent, page_bytes());
  const uintptr_t begin = std::max(pages.begin, hole.begin);
  discard(pointer(begin), std::min(pages.end, hole.end) - begin);
  if (frames.size() == 0) return;
  cold_.remove(frames);
  unmap(frames);
}

}  // namespace holdfast::core
