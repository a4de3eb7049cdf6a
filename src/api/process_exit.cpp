#include "api/process_exit.h"

#include "base/thread_slot.h"

namespace holdfast::core {
namespace {

// The list is never freed and has no lock, so it is whole at exit and in a forked child.
struct Opened {
  std::weak_ptr<Session> session;
  const Opened* earlier;
};
std::atomic<const Opened*> last_opened;

ThreadSlot<const InsideLibrary>& innermost_call() {
  static ThreadSlot<const InsideLibrary> slot;
  return slot;
}

// Unlike an atexit handler, this runs after all of the program's own, which may still make calls.
[[gnu::destructor]] void hand_over_all() {
  if (innermost_call().get() != nullptr) return;
  for (const Opened* opened = last_opened; opened != nullptr; opened = opened->earlier) {
    const std::shared_ptr<Session> session = opened->session.lock();
    if (session && !session->forked()) session->hand_over(/*interruptible=*/false);
  }
}

}  // namespace

void hand_over_at_exit(const std::shared_ptr<Session>& session) {
  auto* opened = new Opened{session, last_opened};
  while (!last_opened.compare_exchange_weak(opened->earlier, opened)) continue;
}

InsideLibrary::InsideLibrary() : outer_(innermost_call().get()) { innermost_call().set(this); }
InsideLibrary::~InsideLibrary() { innermost_call().set(outer_); }

}  // namespace holdfast::core
