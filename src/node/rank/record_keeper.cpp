#include "node/rank/record_keeper.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "node/directory/answering_ranks.h"
#include "node/directory/launcher_marks.h"
#include "node/directory/rivals.h"
#include "node/runtime/clock.h"

namespace holdfast::core {
namespace {

constexpr Duration kKeeperPoll = std::chrono::milliseconds(10);
constexpr int kKeeperPolls = 100;
constexpr Duration kMissingFor = std::chrono::milliseconds(500);

// Others write only if the keeper does not, as its program may go on to remove the directory.
void await_keeper(const Directory& directory, const Secret& secret) {
  for (int polls = 0; polls < kKeeperPolls; ++polls) {
    const std::optional<JobRecord> job = directory.read_job();
    if (!job || job->secret != secret || job->finished) return;
    std::this_thread::sleep_for(kKeeperPoll);
  }
}

bool does_council_answer(const Secret& secret, const View& view) {
  std::vector<Rank> seats;
  for (const Member& seat : view.council()) seats.push_back(seat.rank);
  return answering_ranks(secret, view, seats).size() > seats.size() / 2;
}

}  // namespace

// The part that may block on the file system. The rank's thread calls only want() and is_running().
class RecordKeeper::Writer {
 public:
  struct Draft {
    JobRecord record;
    std::vector<Incarnation> next_incarnations;  // By rank, in the view that it was made from.
    bool may_displace = false;                   // The record of another launch.
  };

  explicit Writer(const RankConfig& config)
      : directory_(config.dir), log_(config.log), on_record_lost_(config.on_record_lost) {}

  // On a slow file system the last record must not wait behind those that it outdates.
  void want(Draft draft) {
    const std::lock_guard lock(mutex_);
    draft.may_displace = draft.may_displace || (wanted_ && wanted_->may_displace);
    wanted_ = std::move(draft);
  }

  // So that a stalled file system does not fill the queue of tasks.
  [[nodiscard]] bool is_running() const { return running_; }

  // Without a `view`, it does not begin a rivalry.
  void run(const ViewPtr& view = nullptr) {
    running_ = true;
    const absl::Cleanup done = [&] { running_ = false; };
    take_wanted();
    try {
      if (draft_) {
        const std::optional<JobRecord> found = directory_.read_job();
        const bool displaces = draft_->may_displace;
        write(!found);
        if (found && !displaces) write_as_rival(*found, view);
      }
      has_failed_ = false;
    } catch (const StartError& error) {
      if (!std::exchange(has_failed_, true) && log_) log_(error.what());
    }
  }

 private:
  void take_wanted() {
    const std::lock_guard lock(mutex_);
    if (!wanted_) return;
    wanted_->may_displace = wanted_->may_displace || (draft_ && draft_->may_displace);
    draft_ = std::exchange(wanted_, std::nullopt);
    is_written_ = false;
  }

  void write(bool is_missing) {
    missing_since_ = is_missing ? std::min(missing_since_, read_clock()) : kNever;
    // The directory may be in the middle of its removal, by a program that is about to end.
    const bool restores =
        is_missing && !draft_->record.finished && read_clock() - missing_since_ >= kMissingFor;
    if (is_written_ && !restores) return;
    if (restores) {
      directory_.create();
      if (on_record_lost_) on_record_lost_();
    }
    directory_.revise_job([&](const std::optional<JobRecord>& old) -> std::optional<JobRecord> {
      if (old) return successor_of(*old);
      return restores || draft_->may_displace ? std::optional(draft_->record) : std::nullopt;
    });
    is_written_ = true;
    draft_->may_displace = false;
  }

  // Only a job that has its council becomes a rival, or the remains of a dead job would block its
  // successor.
  void write_as_rival(const JobRecord& found, const ViewPtr& view) {
    const JobRecord& own = draft_->record;
    if (found.secret == own.secret ? !has_rival_folders(directory_) : found.has_outlived(own))
      return;
    const Directory folder = rival_folder(directory_, own.launch());
    if (!folder.read_job() && (own.finished || !view || !does_council_answer(own.secret, *view))) {
      return;
    }
    folder.revise_job([&](const std::optional<JobRecord>& old) {
      return old ? successor_of(*old) : std::optional(own);
    });
  }

  // A rank that was paused or cut off must not overwrite the record of a later view or launch.
  std::optional<JobRecord> successor_of(const JobRecord& old) {
    JobRecord& record = draft_->record;
    if (old.secret != record.secret) {
      const bool later = old.identity && record.superseded_by(old.identity->batch_job);
      return draft_->may_displace && !later ? std::optional(record) : std::nullopt;
    }
    record.identity = old.identity;
    const auto is_news = [&](const Contact& each) {
      const std::vector<Incarnation>& next = draft_->next_incarnations;
      return each.rank.value < next.size() && each.incarnation >= next[each.rank.value];
    };
    // A rank that only heard of the end may have recorded it first, without the last snapshot's
    // fate.
    const bool knows_more =
        record.finished && record.saving && old.saving && old.saving->epoch < record.saving->epoch;
    if ((old.finished && !knows_more) || std::ranges::any_of(old.contacts, is_news))
      return std::nullopt;
    return record;
  }

  const Directory directory_;
  const std::function<void(std::string_view)> log_;
  const std::function<void()> on_record_lost_;
  std::mutex mutex_;
  std::optional<Draft> wanted_;
  std::atomic<bool> running_ = false;
  std::optional<Draft> draft_;
  bool is_written_ = false;
  bool has_failed_ = false;
  Time missing_since_ = kNever;
};

RecordKeeper::RecordKeeper(const RankConfig& config, const Identity& identity,
                           BackgroundTasks& tasks)
    : config_(config),
      identity_(identity),
      background_(tasks),
      writer_(std::make_shared<Writer>(config)),
      job_name_(config.dir.empty() ? "" : LauncherMarks(config.dir).job_name()) {}

bool RecordKeeper::is_keeper(const View& view) const {
  return is_first(view, config_.rendezvous.empty());
}

bool RecordKeeper::is_first(const View& view, bool in_whole_job) const {
  const Rank self = identity_.self.rank;
  const Layout& layout = view.layout();
  for (Rank rank; rank < self; rank = rank.next()) {
    if (!view.is_up(rank)) continue;
    if (in_whole_job || layout.site_of(rank).node == layout.site_of(self).node) return false;
  }
  return view.is_up(identity_.self);
}

void RecordKeeper::review(const View& view) {
  if (config_.dir.empty()) return;
  if (view.is_gone(identity_.self) || view.state(identity_.self.rank).is_drained_out()) {
    presence_.reset();
  } else if (!has_left_host_ && !(presence_ && presence_->is_held()) &&
             is_first(view, /*in_whole_job=*/false)) {
    presence_.emplace(job_name_);
  }
  if (!is_keeper(view)) return posted_.reset();
  JobRecord record = record_of(identity_.secret, view);
  // A new epoch alone is not worth a write.
  if (posted_ && posted_->saving) posted_->saving->epoch = view.epoch();
  if (record == posted_) return;
  posted_ = record;
  post(std::move(record), view);
}

void RecordKeeper::maintain(const ViewPtr& view) {
  if (!posted_ || writer_->is_running()) return;
  background_.post([writer = writer_, view] { writer->run(view); });
}

void RecordKeeper::confirm_end(const View& view) {
  if (config_.dir.empty()) return;
  const bool is_witness = view.is_seated(identity_.self) || !config_.rendezvous.empty();
  if (view.closing() && !is_witness && !posted_) return;
  JobRecord record = record_of(identity_.secret, view);
  record.finished = true;
  if (!is_keeper(view)) {
    background_.post([directory = Directory(config_.dir), secret = identity_.secret] {
      await_keeper(directory, secret);
    });
  }
  post(std::move(record), view);
}

void RecordKeeper::post(JobRecord record, const View& view) {
  // A store that only stand-ins have outlived has died. It must not pass for finished, or the
  // launcher would not resume it.
  if (record.finished && config_.is_stand_in) return;
  record.identity = {config_.batch_job, view.plan().source.id};
  // With a rendezvous, rank 0 has recorded the launch only on its own host.
  const bool is_first = view.epoch() == Epoch{} && !config_.rendezvous.empty() && !record.finished;
  Writer::Draft draft{.record = std::move(record), .may_displace = is_first};
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    draft.next_incarnations.push_back(view.next_incarnation(rank));
  }
  writer_->want(std::move(draft));
  background_.post([writer = writer_] { writer->run(); });
}

}  // namespace holdfast::core
