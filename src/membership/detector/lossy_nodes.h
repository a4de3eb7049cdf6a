#pragma once

#include <map>
#include <optional>

#include "membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Complains of a node that keeps losing so many packets that its ranges do not serve: each of their
// rounds waits for TCP's timer, which doubles with each loss in a row.
//
// The evidence is TCP's count of what it sent again, as no delay tells loss from a queue or from a
// starved process. This rank's other links are the control, as the loss may be at its own port.
class LossyNodes {
 public:
  LossyNodes(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  // Heartbeats wake it often enough.
  void tick();

 private:
  // The packets to one node. Older ones count less.
  struct Tally {
    double all = 0;
    double lost = 0;
    uint32_t bad_periods = 0;  // Since it was last not lossy.
    Member last_losing;
    bool is_losing = false;  // In the last period.
    std::optional<Member> reported;

    [[nodiscard]] bool is_lossy() const;
    [[nodiscard]] bool is_clean() const;
  };

  void count_period();

  const Context& context_;
  CouncilClient& council_client_;
  std::map<NodeId, Tally> tallies_;
  Time period_ends_;
};

}  // namespace holdfast::core
