#include "base/memory_reserve.h"

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <new>

namespace holdfast::core {
namespace {

// Small, because another thread may take what one allocation leaves of a slice.
constexpr size_t kReserveSliceBytes = size_t{256} << 10;
constexpr int kReserveSlices = reserve::kBytes / kReserveSliceBytes;

// No lock guards these, so they are safe in a forked child and within any allocation.
std::array<std::atomic<void*>, kReserveSlices> reserve_slices;
std::atomic<int> slices_held = 0;
std::atomic<bool> ever_filled = false;

// Holds the thread's innermost ReserveAccess. A thread_local would not do: in a library that was
// loaded at run time, a thread's first use of a thread_local allocates, and aborts if that fails.
pthread_key_t access_key() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    pthread_key_create(&made, nullptr);
    return made;
  }();
  return key;
}

bool give_up_slice() {
  for (std::atomic<void*>& slot : reserve_slices) {
    if (void* slice = slot.exchange(nullptr)) {
      --slices_held;
      munmap(slice, kReserveSliceBytes);
      return true;
    }
  }
  return false;
}

// Makes room for the library's allocations. Any other goes to the handler that was installed
// before, or throws.
class NewHandler {
 public:
  NewHandler() { earlier = std::set_new_handler(handle); }
  NewHandler(const NewHandler&) = delete;
  NewHandler& operator=(const NewHandler&) = delete;
  // The library may be unloaded.
  ~NewHandler() {
    if (std::get_new_handler() == handle) std::set_new_handler(earlier);
  }

 private:
  static void handle() {
    if (ReserveAccess::make_room()) return;
    const std::new_handler next = earlier;
    if (next == nullptr) throw std::bad_alloc();
    next();
  }

  static inline std::atomic<std::new_handler> earlier = nullptr;
};

}  // namespace

ReserveAccess::ReserveAccess(Need need, const std::function<bool()>* wait)
    : need_(need), wait_(wait), outer_(pthread_getspecific(access_key())) {
  pthread_setspecific(access_key(), this);
}

ReserveAccess::~ReserveAccess() { pthread_setspecific(access_key(), outer_); }

bool ReserveAccess::make_room() {
  const auto* access = static_cast<const ReserveAccess*>(pthread_getspecific(access_key()));
  if (access == nullptr) return false;
  if (access->need_ == Need::kOptional && slices_held <= kReserveSlices / 4 * 3) return false;
  return give_up_slice() || (access->wait_ != nullptr && (*access->wait_)());
}

void reserve::refill(uint64_t bytes) {
  static const NewHandler handler;
  for (std::atomic<void*>& slot : reserve_slices) {
    if (slot != nullptr) continue;
    if (bytes < kReserveSliceBytes) break;
    // Writable, so that it counts against the limits on data and on commitment too.
    void* slice = mmap(nullptr, kReserveSliceBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (slice == MAP_FAILED) break;
    if (void* none = nullptr; slot.compare_exchange_strong(none, slice)) {
      ++slices_held;
      bytes -= kReserveSliceBytes;
    } else {
      munmap(slice, kReserveSliceBytes);
    }
  }
  ever_filled = true;
}

bool reserve::is_whole() { return slices_held == kReserveSlices; }
bool reserve::is_critical() { return slices_held < kReserveSlices / 2 && ever_filled; }

}  // namespace holdfast::core
