#include "command/launcher/job_stop.h"

#include <thread>

#include "command/launcher/job_view.h"
#include "command/system/say.h"
#include "node/runtime/hanging_look.h"

namespace holdfast::tools {
namespace {

constexpr std::chrono::seconds kTimeToStop{5};
constexpr std::chrono::seconds kLookAtLastSnapshot{1};
constexpr std::chrono::milliseconds kLookAtStoppingRanks{20};

bool is_saving_last_snapshot(const Job& job) {
  const auto is_saving = std::make_shared<bool>();
  const auto look = [is_saving, directory = job.directory()] {
    const core::ViewPtr view = view_of_job(directory);
    *is_saving = view && view->awaits_last_save();
  };
  return core::look_unless_it_hangs(look) && *is_saving;
}

// The exit code tells only of the signal.
void say_if_unsaved(const OwnStores& own, uint32_t size) {
  const auto why = std::make_shared<std::string>();
  const auto look = [why, own, size] {
    try {
      *why = own.why_any_unsaved(size);
    } catch (const std::runtime_error& error) {
      *why = error.what();
    }
  };
  if (core::look_unless_it_hangs(look) && !why->empty()) say("holdfast: {}\n", *why);
}

}  // namespace

// No rank is reaped meanwhile, as that would kill what its wrapper has left.
void stop_job(Job& job, const OwnStores& own, Interrupts& interrupts, int signal) {
  using Clock = std::chrono::steady_clock;
  job.signal_all(signal);
  job.signal_all(SIGCONT);
  bool was_saving = false;
  for (auto deadline = Clock::now() + kTimeToStop; job.has_any_process();
       std::this_thread::sleep_for(kLookAtStoppingRanks)) {
    if (interrupts.take() != 0) return;
    own.inbox().take_mail();
    if (Clock::now() < deadline) continue;
    if (!is_saving_last_snapshot(job)) break;
    if (!std::exchange(was_saving, true))
      say("holdfast: waiting for the last snapshot; another signal kills the ranks\n");
    deadline = Clock::now() + kLookAtLastSnapshot;
  }
  say_if_unsaved(own, job.shape().ranks());
}

}  // namespace holdfast::tools
