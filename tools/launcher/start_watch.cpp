#include "tools/launcher/start_watch.h"

namespace holdfast::tools {
namespace {

// A launch that the rank had already agreed to is on record by then.
constexpr auto kGrace = std::chrono::seconds(1);
// A rank ignores the failure that it finds on arrival, as that may be an earlier job's.
constexpr auto kTellAgain = std::chrono::milliseconds(500);

}  // namespace

StartWatch::StartWatch(const std::filesystem::path& directory)
    : earlier_(core::Directory(directory).read_job()) {}

void StartWatch::note(const Exit& exit) {
  if (!failure_.empty()) return;
  failure_ =
      to_text(exit) + " before it opened the store, and a job starts only with all its ranks";
  tell_at_ = Clock::now() + kGrace;
}

void StartWatch::review(const std::filesystem::path& directory) {
  if (Clock::now() < tell_at_) return;
  const core::Directory files(directory);
  const auto job = files.read_job();
  if (job && (!earlier_ || job->secret != earlier_->secret)) {
    tell_at_ = Clock::time_point::max();
    has_started_ = true;
    return;
  }
  files.write(core::Meeting{.secret = core::random_secret(), .failure = failure_});
  tell_at_ = Clock::now() + kTellAgain;
}

}  // namespace holdfast::tools
