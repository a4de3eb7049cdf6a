#include "api/process_exit.h"

#include <cxxabi.h>

#include <cstdlib>

#include "api/boundary.h"
#include "base/thread_slot.h"

namespace holdfast::core {
namespace {

// The list is never freed and has no lock, so it is whole at exit and in a forked child.
struct Opened {
  std::weak_ptr<Session> session;
  const Opened* earlier;
};
std::atomic<const Opened*> last_opened;
std::atomic<bool> exit_failed = false;

ThreadSlot<const InsideLibrary>& innermost_call() {
  static ThreadSlot<const InsideLibrary> slot;
  return slot;
}

void for_each_way_out(absl::FunctionRef<void(WayOut&)> visit) {
  for (const Opened* opened = last_opened; opened != nullptr; opened = opened->earlier) {
    const std::shared_ptr<Session> session = opened->session.lock();
    if (session && !session->forked()) visit(session->way_out());
  }
}

// Unlike an atexit handler, this runs after all of the program's own, which may still make calls.
// dlclose does not run it, as the library is linked so that it is never unloaded.
[[gnu::destructor]] void hand_over_all() {
  if (last_opened == nullptr || innermost_call().get() != nullptr) return;
  [[maybe_unused]] const bool can_throw = prepare_to_throw();  // It must go on regardless.
  const InsideLibrary inside;
  const Leaving how = exit_failed ? Leaving::kAfterError : Leaving::kInGoodOrder;
  for_each_way_out([&](WayOut& way_out) { way_out.ask_to_leave(how); });
  for_each_way_out([](WayOut& way_out) {
    while (!way_out.wait_for(Session::kSlice)) continue;
  });
}

// quick_exit does not tell its status, and its caller is in a hurry.
void hand_over_quickly() {
  exit_failed = true;
  hand_over_all();
}

void watch_exit_status(void* /*unused*/ = nullptr) {
#ifdef __GLIBC__
  on_exit([](int status, void* /*unused*/) { exit_failed = status != 0; }, nullptr);
#endif
}

}  // namespace

void hand_over_at_exit(const std::shared_ptr<Session>& session) {
  auto* opened = new Opened{session, last_opened};
  while (!last_opened.compare_exchange_weak(opened->earlier, opened)) continue;
  if (opened->earlier != nullptr) return;
  std::at_quick_exit(hand_over_quickly);
  watch_exit_status();
  // Exit handlers run latest first, and a later one may call close. But exit begins with the
  // destructors of its thread, and a handler that one of those adds is the latest of all.
  abi::__cxa_thread_atexit(watch_exit_status, nullptr, &exit_failed);
}

bool is_exiting_with_error() { return exit_failed; }

InsideLibrary::InsideLibrary(bool may_hold_locks) : outer_(innermost_call().get()) {
  innermost_call().set(may_hold_locks ? this : nullptr);
}
InsideLibrary::~InsideLibrary() { innermost_call().set(outer_); }

}  // namespace holdfast::core
