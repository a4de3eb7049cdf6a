#include "node/runtime/hanging_look.h"

#include <atomic>
#include <future>
#include <memory>

#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

// In slices, so that a pause of the process uses up only one.
constexpr std::chrono::milliseconds kLookSlice{100};
constexpr int kLookSlices = 20;

std::atomic<int> hanging_looks = 0;

// It lasts until both its thread and its caller are done with it.
struct Look {
  std::packaged_task<void()> task;
  bool is_given_up = false;

  ~Look() {
    if (is_given_up) --hanging_looks;
  }
};

}  // namespace

bool look_unless_it_hangs(std::function<void()> look) {
  if (hanging_looks > 0) return false;
  const auto own = std::make_shared<Look>();
  own->task = std::packaged_task<void()>(std::move(look));
  std::future<void> ended = own->task.get_future();
  Thread thread;
  try {
    thread = Thread("holdfast-look", [own] { own->task(); });
  } catch (const std::system_error&) {
    own->task();
  }
  for (int slice = 0; slice < kLookSlices; ++slice) {
    if (ended.wait_for(kLookSlice) != std::future_status::ready) continue;
    ended.get();
    return true;
  }
  own->is_given_up = true;
  ++hanging_looks;
  thread.detach();
  return false;
}

}  // namespace holdfast::core
