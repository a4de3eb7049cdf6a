#include "node/runtime/memory_gauge.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <string_view>

#include "base/block_pool.h"
#include "node/runtime/clock.h"

namespace holdfast::core {
namespace {

// A reading takes microseconds. Without a limit, it only has to notice a new one.
constexpr Duration kLimitedInterval = 1ms;
constexpr Duration kUnlimitedInterval = 100ms;
// The reserve and the store leave this much, which is about the least by which a heap can grow.
constexpr uint64_t kApplicationBytes = uint64_t{2} << 20;
constexpr int kStrictOvercommit = 2;

using FileText = std::array<char, 4096>;

Descriptor open_for_reading(const std::filesystem::path& path) {
  return Descriptor([&] { return open(path.c_str(), O_RDONLY | O_CLOEXEC); });
}

std::string_view read_afresh(int file, FileText& text) {
  const ssize_t bytes = pread(file, text.data(), text.size(), 0);
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(bytes, 0))};
}

// Removes the text up to the end of its first number. 0 if there is none.
uint64_t take_number(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_of("0123456789"), text.size()));
  uint64_t number = 0;
  text = {std::from_chars(text.begin(), text.end(), number).ptr, text.end()};
  return number;
}

uint64_t kib_after(std::string_view label, std::string_view text) {
  text.remove_prefix(std::min(text.find(label), text.size()));
  return take_number(text) << 10;
}

uint64_t rest_of(uint64_t limit, uint64_t used) {
  return limit == RLIM_INFINITY ? limit : limit - std::min(limit, used);
}

// glibc gives each new thread a heap of its own, which takes 128 MiB of addresses to set up. If
// they are not there, it maps a whole page for each allocation, and a step of the rank on that
// thread would use up any reserve. Told to make no more heaps, it shares those that it has.
void share_heaps_if_few([[maybe_unused]] uint64_t addresses_left) {
#ifdef M_ARENA_MAX
  if (addresses_left >= uint64_t{128} << 20) return;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): it takes malloc's lock.
  [[maybe_unused]] static const int once = mallopt(M_ARENA_MAX, 1);
#endif
}

}  // namespace

void share_heaps_if_short() {
  rlimit addresses{};
  getrlimit(RLIMIT_AS, &addresses);
  if (addresses.rlim_cur == RLIM_INFINITY) return;
  FileText text;
  // A Descriptor may allocate, which would give this thread its heap.
  const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::string_view usage = read_afresh(file, text);
  if (file >= 0) close(file);
  share_heaps_if_few(rest_of(addresses.rlim_cur, take_number(usage) * BlockPool::page_bytes()));
}

MemoryGauge::MemoryGauge(const std::filesystem::path& root)
    : usage_(open_for_reading(root / "proc/self/statm")) {
  int mode = 0;
  std::ifstream(root / "proc/sys/vm/overcommit_memory") >> mode;
  if (mode == kStrictOvercommit) commitment_ = open_for_reading(root / "proc/meminfo");
  review(read_clock());
}

void MemoryGauge::review(Time now) {
  const bool limited = spare().bytes != UINT64_MAX;
  if (now < reviewed_ + (limited ? kLimitedInterval : kUnlimitedInterval)) return;
  reviewed_ = now;
  const std::array pools{&BlockPool::shared(BlockPool::Use::kDense),
                         &BlockPool::shared(BlockPool::Use::kSparse)};
  if (!reserve::is_whole()) {
    for (BlockPool* pool : pools) pool->release_spare();
    reserve::refill(rest_of(mappable_bytes(), reserve::is_critical() ? 0 : kApplicationBytes));
  }
  spare_bytes_ = rest_of(mappable_bytes(), kApplicationBytes);
  for (BlockPool* pool : pools) pool->set_frugal(spare_bytes_ != UINT64_MAX);
  if (spare_bytes_ == UINT64_MAX) return;
  for (const BlockPool* pool : pools) spare_bytes_ += pool->free_bytes();
}

uint64_t MemoryGauge::mappable_bytes() const {
  rlimit addresses{};
  rlimit data{};
  getrlimit(RLIMIT_AS, &addresses);
  getrlimit(RLIMIT_DATA, &data);
  uint64_t left = RLIM_INFINITY;
  FileText text;
  if (std::min(addresses.rlim_cur, data.rlim_cur) != RLIM_INFINITY) {
    std::string_view usage = read_afresh(usage_.get(), text);
    std::array<uint64_t, 6> bytes{};  // The first is all that is mapped, and the last is data.
    for (uint64_t& field : bytes) field = take_number(usage) * BlockPool::page_bytes();
    left = rest_of(addresses.rlim_cur, bytes.front());
    share_heaps_if_few(left);
    left = std::min(left, rest_of(data.rlim_cur, bytes.back()));
  }
  if (commitment_) {
    const std::string_view info = read_afresh(commitment_.get(), text);
    left =
        std::min(left, rest_of(kib_after("CommitLimit:", info), kib_after("Committed_AS:", info)));
  }
  return left;
}

}  // namespace holdfast::core
