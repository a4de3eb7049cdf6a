#include "rank/record_keeper.h"

#include <thread>

namespace holdfast::core {
namespace {

constexpr Duration kKeeperPoll = std::chrono::milliseconds(10);
constexpr int kKeeperPolls = 100;

// Others write only if the keeper does not, as its program may go on to remove the directory.
void await_keeper(const Directory& directory, const Secret& secret) {
  for (int polls = 0; polls < kKeeperPolls; ++polls) {
    const std::optional<JobRecord> job = directory.read_job();
    if (!job || job->secret != secret || job->finished) return;
    std::this_thread::sleep_for(kKeeperPoll);
  }
}

// A rank that outlives its job, paused or cut off, must not overwrite the record of a later one.
std::optional<JobRecord> successor_of(const std::optional<JobRecord>& old, JobRecord record,
                                      bool first) {
  if (old && old->secret == record.secret) {
    record.identity = old->identity;
    return old->finished ? std::nullopt : std::optional(std::move(record));
  }
  const bool later = old && old->identity && record.superseded_by(old->identity->batch_job);
  return first && !later ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace

bool RecordKeeper::is_keeper(const View& view) const {
  const Rank self = identity_.self.rank;
  const Layout& layout = view.layout();
  const bool shared = config_.rendezvous.empty();
  for (Rank rank; rank < self; rank = rank.next()) {
    if (!view.is_up(rank)) continue;
    if (shared || layout.site_of(rank).node == layout.site_of(self).node) return false;
  }
  return view.is_up(identity_.self);
}

void RecordKeeper::review(const View& view) {
  if (config_.dir.empty() || !is_keeper(view)) {
    written_ = {};
    return;
  }
  JobRecord record = record_of(identity_.secret, view);
  if (record == written_) return;
  written_ = record;
  // With a rendezvous, rank 0 has recorded the launch only on its own host.
  post(std::move(record), view.epoch() == Epoch{} && !config_.rendezvous.empty());
}

void RecordKeeper::confirm_end(const View& view) {
  if (config_.dir.empty() || written_.finished) return;
  if (view.closing() && !view.is_seated(identity_.self) && config_.rendezvous.empty()) return;
  JobRecord record = record_of(identity_.secret, view);
  record.finished = true;
  if (!is_keeper(view)) {
    background_.post([directory = Directory(config_.dir), secret = identity_.secret] {
      await_keeper(directory, secret);
    });
  }
  post(std::move(record), false);
}

void RecordKeeper::post(JobRecord record, bool first) {
  record.identity = {config_.batch_job, config_.snapshot_id};
  background_.post([directory = Directory(config_.dir), log = config_.log, record, first,
                    posted = posted_, number = ++*posted_] {
    // On a slow file system the last record must not wait behind those that it outdates.
    if (!first && number != *posted) return;
    try {
      directory.revise_job([&](const auto& old) { return successor_of(old, record, first); });
    } catch (const StartError& error) {
      if (log) log(error.what());
    }
  });
}

}  // namespace holdfast::core
