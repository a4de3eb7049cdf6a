#include "wire/memory_reserve.h"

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

// By Need: the slices that an allocation must leave.
std::array<int, 2> slices_to_leave{kReserveSlices / 4 * 3, 0};

// Holds a pointer into `slices_to_leave`. A thread_local would not do: in a library that was loaded
// at run time, a thread's first use of one allocates, and aborts if that fails.
pthread_key_t access_key() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    pthread_key_create(&made, nullptr);
    return made;
  }();
  return key;
}

bool draw_slice(const void* access) {
  if (access == nullptr || slices_held <= *static_cast<const int*>(access)) return false;
  for (std::atomic<void*>& slot : reserve_slices) {
    if (void* slice = slot.exchange(nullptr)) {
      --slices_held;
      munmap(slice, kReserveSliceBytes);
      return true;
    }
  }
  return false;
}

// For the application's own `new`, it does just what would have happened without it.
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
    const void* access = pthread_getspecific(access_key());
    if (draw_slice(access)) return;
    const std::new_handler next = access == nullptr ? earlier.load() : nullptr;
    if (next == nullptr) throw std::bad_alloc();
    next();
  }

  static inline std::atomic<std::new_handler> earlier = nullptr;
};

}  // namespace

ReserveAccess::ReserveAccess(Need need) : outer_(pthread_getspecific(access_key())) {
  pthread_setspecific(access_key(), &slices_to_leave[static_cast<size_t>(need)]);
}

ReserveAccess::~ReserveAccess() { pthread_setspecific(access_key(), outer_); }

bool ReserveAccess::draw_for_caller() const { return draw_slice(outer_); }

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
