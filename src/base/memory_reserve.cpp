#include "base/memory_reserve.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <exception>
#include <new>

#include "base/thread_slot.h"

namespace holdfast::core {
namespace {

// Small, because another thread may take what one allocation leaves of a slice.
constexpr size_t kReserveSliceBytes = size_t{256} << 10;
constexpr int kReserveSlices = reserve::kBytes / kReserveSliceBytes;

// No lock guards these, so they are safe in a forked child and within any allocation.
std::array<std::atomic<void*>, kReserveSlices> reserve_slices;
std::atomic<int> slices_held = 0;
std::atomic<bool> ever_filled = false;

ThreadSlot<const ReserveAccess>& innermost_access() {
  static ThreadSlot<const ReserveAccess> slot;
  return slot;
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

// The shared library's own allocations need no handler (api/shared_library.cpp). This one is for
// programs that link the library's objects, and for what the C++ runtime allocates on our behalf.
// Any other allocation goes to the handler that was installed before, or throws.
std::atomic<std::new_handler> earlier_handler = nullptr;

void handle_failed_new() {
  if (ReserveAccess::make_room()) return;
  const std::new_handler next = earlier_handler;
  if (next == nullptr) throw std::bad_alloc();
  next();
}

}  // namespace

ReserveAccess::ReserveAccess(Need need, const std::function<bool()>* wait)
    : need_(need), wait_(wait), outer_(innermost_access().get()) {
  innermost_access().set(this);
}

ReserveAccess::~ReserveAccess() { innermost_access().set(outer_); }

bool ReserveAccess::make_room() {
  const auto* access = innermost_access().get();
  if (access == nullptr) return false;
  if (access->need_ == Need::kOptional && slices_held <= kReserveSlices / 4 * 3) return false;
  return give_up_slice() || (access->wait_ != nullptr && (*access->wait_)());
}

bool prepare_to_throw() noexcept {
  static ThreadSlot<const void> prepared;
  if (prepared.get() != nullptr) return true;
  // The runtime calls malloc, which no handler can help, so room is made and freed just before.
  constexpr size_t kRoomBytes = size_t{16} << 10;
  void* volatile room = std::malloc(kRoomBytes);
  while (room == nullptr) {
    if (!give_up_slice()) return false;
    room = std::malloc(kRoomBytes);
  }
  std::free(room);
  [[maybe_unused]] const volatile int pending = std::uncaught_exceptions();
  prepared.set(&prepared);
  return true;
}

void reserve::refill(uint64_t bytes) {
  [[maybe_unused]] static const std::new_handler once = earlier_handler =
      std::set_new_handler(handle_failed_new);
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
bool reserve::is_drawn_on() { return !is_whole() && ever_filled; }
bool reserve::is_critical() { return slices_held < kReserveSlices / 2 && ever_filled; }
bool reserve::is_exhausted() { return slices_held < kReserveSlices / 4 && ever_filled; }

}  // namespace holdfast::core
