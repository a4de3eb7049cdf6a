#pragma once

#include "node/bootstrap/start_context.h"

namespace holdfast::core {

// Checks that this host can connect to the job's other hosts: to all of them in a small job, and
// to 16 that are spread over it in a large one. Their kernels answer, so a busy rank passes.
class ReachCheck {
 public:
  ReachCheck(StartContext& start, const Secret& secret, const View& view, const Address& own,
             std::span<const Rank> absent = {});

  // Dials the ranks that have not answered, unless a dial is under way.
  void dial();
  // Call at every turn of the reactor, as a connection that got through may soon end.
  bool passed();
  [[nodiscard]] bool most_have_answered() const { return 2 * targets_.size() < checked_; }
  // A rank that has not answered. There must be one.
  [[nodiscard]] Rank missing() const { return targets_.front().member.rank; }

 private:
  struct Target {
    Member member;
    Address address;
    ChannelPtr channel;
  };

  StartContext& start_;
  Secret secret_;
  std::vector<Target> targets_;  // Those that have yet to answer.
  size_t checked_ = 0;
};

}  // namespace holdfast::core
