#include "rank/record_keeper.h"

namespace holdfast::core {
namespace {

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
  post(std::move(record), false);
}

void RecordKeeper::post(JobRecord record, bool first) {
  record.identity = {config_.batch_job, config_.snapshot_id};
  background_.post([directory = Directory(config_.dir), log = config_.log, record, first] {
    try {
      directory.revise_job([&](const auto& old) { return successor_of(old, record, first); });
    } catch (const StartError& error) {
      if (log) log(error.what());
    }
  });
}

}  // namespace holdfast::core
