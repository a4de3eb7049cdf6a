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
//
// A node that loses what it sends has no control, and its peers lose only acknowledgements. So it
// tells them. They complain of it only if other nodes report that their packets do arrive, as the
// loss may be at their own ports. Where all links lose packets, nobody can report that.
class LossyNodes {
 public:
  LossyNodes(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_ask(Member from);
  void on_report(Member from, const LossReport& report);
  // Heartbeats wake it often enough.
  void tick();

 private:
  // The packets to one node. Older ones count less.
  struct Tally {
    double all = 0;
    double lost = 0;
    uint32_t bad_periods = 0;  // Since it was last not lossy.
    Member last_used;
    Member last_losing;
    bool is_losing = false;                  // In the last period.
    Time clean_inwards_until = Time::min();  // By the node's own word.
    Time lossy_inwards_until = Time::min();
    bool is_at_fault = false;  // Other nodes' packets were arriving when it last said so.
    std::optional<Member> reported;

    [[nodiscard]] bool is_lossy() const;
    [[nodiscard]] bool is_clean() const;
  };

  [[nodiscard]] Tally* find(Member peer);
  void count_period();
  void report_own_loss();
  void ask_for_controls();

  const Context& context_;
  CouncilClient& council_client_;
  std::map<NodeId, Tally> tallies_;
  uint32_t own_bad_periods_ = 0;
  Time period_ends_;
};

}  // namespace holdfast::core
