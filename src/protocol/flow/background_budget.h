#pragma once

#include "base/types.h"
#include "protocol/flow/timing.h"

namespace holdfast::core {

// Says when a rank may begin work that can wait: an inventory, a poll, a link check, a copy or a
// rewrite.
//
// One failure or return gives every rank such work at once, and the links between domains carry it
// all. So the budget is a share of the job's ranks. Each rank has a place on a wheel, and may begin
// work while that is in the open sector. The sector is narrow for work that has just come up, and
// whenever the rank sees a queue. It doubles again and again while the rank sees none.
// All ranks see about the same queues, so this needs no message. See journal/repair.md.
//
// A queue may last for good, and must not keep a block in danger. So such a block gives way only
// while another range of its crew is being repaired, and not to a delay that lasts without repair.
class BackgroundBudget {
 public:
  enum class Work : uint8_t { kMessages, kBlocks, kBlocksInDanger };
  // Messages have a turn at least so often, whatever the queues.
  static constexpr Duration kRound = seconds(16);

  struct Asker {
    Rank rank;
    uint32_t job_size = 0;
    bool sees_queue = false;
  };

  // For work that has been due `since`. Returns `now` if it may begin, or else when to ask again.
  [[nodiscard]] Time turn_at(Asker asker, Work work, Time since, Time now);
  // Another primary has sent this rank a fragment of a rewrite.
  void on_rewrite_of_other(Time now) { others_rewrote_at_ = now; }

 private:
  Time queued_at_ = Time::min();
  Time queued_by_repair_at_ = Time::min();
  Time others_rewrote_at_ = Time::min();
};

}  // namespace holdfast::core
