#include "node/runtime/shared_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "node/runtime/signals_blocked.h"

namespace holdfast::core {
namespace {

// Older C libraries have neither these nor memfd_create.
constexpr unsigned kMemfdCloseOnExec = 1;
constexpr unsigned kMemfdAllowSealing = 2;
constexpr int kAddSeals = 1033;
constexpr int kSealShrink = 2;
constexpr int kSealGrow = 4;
constexpr int kSealFutureWrite = 16;

std::span<std::byte> map_shared(const Descriptor& file, size_t bytes, int protection) {
  void* const start = mmap(nullptr, bytes, protection, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return {};
  return {static_cast<std::byte*>(start), bytes};
}

}  // namespace

std::unique_ptr<SharedMemory> SharedMemory::create(size_t bytes) {
  // A file that exceeds `ulimit -f` raises SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < bytes) {
    return nullptr;
  }
  Descriptor file([] {
    return static_cast<int>(
        syscall(SYS_memfd_create, "holdfast", kMemfdCloseOnExec | kMemfdAllowSealing));
  });
  if (!file) return nullptr;
  const SignalsBlocked blocked;  // Any signal would undo the allocation.
  if (fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) return nullptr;
  const std::span<std::byte> mapped = map_shared(file, bytes, PROT_READ | PROT_WRITE);
  if (mapped.empty()) return nullptr;
  auto memory = std::make_unique<SharedMemory>(std::move(file), mapped);
  if (fcntl(memory->file().get(), kAddSeals, kSealShrink | kSealGrow | kSealFutureWrite) != 0)
    return nullptr;
  return memory;
}

std::unique_ptr<SharedMemory> SharedMemory::map_to_read(const Descriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return nullptr;
  const std::span<std::byte> mapped = map_shared(file, status.st_size, PROT_READ);
  return mapped.empty() ? nullptr : std::make_unique<SharedMemory>(Descriptor(), mapped);
}

SharedMemory::~SharedMemory() { munmap(bytes_.data(), bytes_.size()); }

// The thread's list of robust futexes, with the word as its one entry, and the list that it had.
struct LifeMark::Lists {
  robust_list entry{};
  robust_list_head own{};
  robust_list_head* before = nullptr;
};

LifeMark::LifeMark(std::atomic<uint32_t>& word) : word_(word), lists_(std::make_unique<Lists>()) {
  auto& [entry, own, before] = *lists_;
  entry.next = &own.list;
  own.list.next = &entry;
  own.futex_offset = reinterpret_cast<intptr_t>(&word) - reinterpret_cast<intptr_t>(&entry);
  size_t size = 0;
  if (syscall(SYS_get_robust_list, 0, &before, &size) == 0 &&
      syscall(SYS_set_robust_list, &own, sizeof own) == 0) {
    word = static_cast<uint32_t>(syscall(SYS_gettid));
  }
}

LifeMark::~LifeMark() {
  if (word_.exchange(0) != 0) syscall(SYS_set_robust_list, lists_->before, sizeof lists_->own);
}

}  // namespace holdfast::core
