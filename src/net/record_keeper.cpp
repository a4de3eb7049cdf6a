#include "net/record_keeper.h"

namespace holdfast::core {

bool RecordKeeper::is_keeper(const View& view) const {
  const Rank self = identity_.self.rank;
  const std::vector<Site>& sites = view.layout().sites();
  const bool shared = config_.rendezvous.empty();
  for (Rank rank; rank < self; rank = rank.next()) {
    if (!view.is_up(rank)) continue;
    if (shared || sites[rank.value].node == sites[self.value].node) return false;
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
  const bool launching = view.epoch() == Epoch{};
  errands_.post([directory = Directory(config_.dir), log = config_.log, record, launching] {
    try {
      // A rank that wakes from a long pause must not overwrite the record of a later job.
      const auto old = directory.read_job();
      const bool ours = old && old->secret == record.secret;
      if (ours ? !old->finished && *old != record : launching) directory.write(record);
    } catch (const StartError& error) {
      if (log) log(error.what());
    }
  });
}

}  // namespace holdfast::core
