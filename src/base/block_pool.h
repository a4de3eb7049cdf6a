#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <mutex>
#include <optional>

#include "base/extent_set.h"

namespace holdfast::core {

constexpr size_t round_up(size_t number, size_t unit) { return (number + unit - 1) / unit * unit; }

// Large blocks of memory, mapped apart from the application's heap so that freeing them really
// frees them and malloc's settings stay the application's own. Thread-safe.
class BlockPool {
 public:
  enum class Use : uint8_t {
    kDense,   // Blocks are filled at once: keep freed ones for reuse.
    kSparse,  // Blocks fill slowly: only the pages that are touched may take memory.
  };

  static constexpr size_t kGranuleBytes = 64;
  static constexpr size_t kLeastBlockBytes = 2049;  // Smaller values are packed into their table.
  // Freed memory that a dense pool keeps while busy, unless its largest block, or 1/32 of what is
  // in use, is more.
  static constexpr size_t kSpareBytes = size_t{40} << 20;

  // The process's pool for `use`. It is never destroyed, and stays usable in a forked child.
  static BlockPool& shared(Use use);
  static size_t page_bytes();
  // Gives back the memory behind the whole pages in a part of a block.
  static void discard(char* begin, size_t size);
  // The same, even if the pages are locked, so that writing there can no longer change what the
  // kernel holds of them. Returns whether that worked.
  [[nodiscard]] static bool replace_pages(char* begin, size_t size);

  explicit BlockPool(Use use) : use_(use) {}
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool();  // Every block must have been freed.

  char* allocate(size_t size);  // Throws std::bad_alloc.
  void free(char* block, size_t size);

  // Only whole pages of a gap between blocks can be given back. This says whether the rest has
  // become enough to be worth moving blocks for.
  [[nodiscard]] bool is_fragmented() const { return fragmented_.load(std::memory_order_relaxed); }
  // If the block keeps much of such a rest, calls `move`, which allocates another and frees it.
  void move_if_wasteful(const char* block, size_t size, absl::FunctionRef<void()> move);

  // Giving back a gigabyte takes a quarter of a second, in which a rank would answer nothing. So
  // while one of these exists, `free` and `release_idle` leave that work to its owner.
  class Drain {
   public:
    explicit Drain(BlockPool& pool);
    Drain(const Drain&) = delete;
    Drain& operator=(const Drain&) = delete;
    ~Drain();

    [[nodiscard]] bool has_work() const {
      return pool_.has_excess_.load(std::memory_order_relaxed);
    }
    void step();  // Gives back about 256 KiB.

   private:
    BlockPool& pool_;
  };

  // Gives back the spare memory that nothing has needed since the last call.
  void release_idle();
  void release_spare();  // All of it.
  // A frugal pool maps only what it needs at once, for a process whose addresses are limited.
  void set_frugal(bool frugal);
  [[nodiscard]] size_t spare_bytes() const;
  [[nodiscard]] size_t free_bytes() const;  // All that is mapped and in no block.

 private:
  char* try_allocate(size_t size);
  std::optional<Extent> extend(size_t size);
  void take_back(Extent extent, size_t size);
  [[nodiscard]] size_t excess_bytes() const;
  void release_excess(size_t most_bytes);
  void shrink_to(size_t spare_bytes);
  void release(Extent extent);

  const Use use_;
  mutable std::mutex mutex_;
  ExtentSet warm_{page_bytes()};  // Free, with memory behind it.
  ExtentSet cold_{page_bytes()};  // Free, without: holes in frames that are partly in use.
  Extent untouched_;              // Mapped and never used.
  bool frugal_ = false;
  std::atomic<bool> fragmented_ = false;
  std::atomic<int> movers_ = 0;
  std::atomic<bool> has_excess_ = false;
  int drains_ = 0;
  size_t used_bytes_ = 0;
  size_t largest_bytes_ = 0;
  size_t least_warm_bytes_ = 0;  // Since release_idle.
  size_t idle_bytes_ = 0;        // What that found, and has yet to be given back.
};

// A process that handles large values calls this about once a second.
inline void release_idle_memory() { BlockPool::shared(BlockPool::Use::kDense).release_idle(); }

}  // namespace holdfast::core
