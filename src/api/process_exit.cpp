#include "api/process_exit.h"

namespace holdfast::core {
namespace {

// The list is never freed and has no lock, so it is whole at exit and in a forked child.
struct Opened {
  std::weak_ptr<Session> session;
  const Opened* earlier;
};
std::atomic<const Opened*> last_opened;
thread_local int depth_inside = 0;

// Unlike an atexit handler, this runs after all of the program's own, which may still make calls.
[[gnu::destructor]] void hand_over_all() {
  if (depth_inside > 0) return;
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

InsideLibrary::InsideLibrary() { ++depth_inside; }
InsideLibrary::~InsideLibrary() { --depth_inside; }

}  // namespace holdfast::core
