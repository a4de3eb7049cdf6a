#include "command/launcher/start_watch.h"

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
  if (has_started_ || !exited_.insert(exit.rank).second) return;
  if (exits_.empty()) tell_at_ = Clock::now() + kGrace;
  exits_.emplace_back(
      exit.rank,
      to_text(exit) + " before it opened the store, and a job starts only with all its ranks");
}

void StartWatch::review(const std::filesystem::path& directory) {
  if (Clock::now() < tell_at_) return;
  const core::Directory files(directory);
  const auto meeting = files.read_meeting();  // First, as it goes only after the record has come.
  const auto job = files.read_job();
  if (job && (!earlier_ || job->secret != earlier_->secret)) {
    tell_at_ = Clock::time_point::max();
    has_started_ = true;
    return;
  }
  // Only the rank that gathers knows who has arrived, and the job may start without those. In a
  // large job its heir takes seconds to notice that it is needed.
  const auto is_gathered = [&] {
    return !exited_.contains(meeting->root) ||
           (meeting->heir != core::Rank{0} && !exited_.contains(meeting->heir));
  };
  if (meeting && meeting->failure.empty() && is_gathered()) {
    core::LauncherMarks(directory).note_exits(exits_);
  } else {
    files.write(core::Meeting{.secret = core::random_secret(), .failure = exits_.front().second});
  }
  tell_at_ = Clock::now() + kTellAgain;
}

}  // namespace holdfast::tools
