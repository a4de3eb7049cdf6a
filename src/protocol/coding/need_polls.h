#pragma once

#include <map>

#include "protocol/coding/keeper.h"

namespace holdfast::core {

// Asks primaries whether their blocks still need a keeper, which the view cannot tell. It is for
// this rank while it is leaving, and for a suspended process that a restart is to replace.
// Disputes over links ask too, about both ends.
class NeedPolls {
 public:
  NeedPolls(CodingParts& parts, const Keeper& keeper) : parts_(parts), keeper_(keeper) {}

  // The greatest need of any range. Asking begins a poll, or keeps it going.
  [[nodiscard]] KeeperNeed need_for(Member keeper);
  // Whether a range has said that some block is out of reach unless that node is up. Asking begins
  // a poll too, so ask ahead of need.
  [[nodiscard]] bool is_vital(NodeId node);

  void on(const NeedAnswer& answer);
  Time tick();

 private:
  struct Poll {
    Epoch since;  // This view, and every later one so far, has the keeper leaving or suspended.
    std::map<RangeId, KeeperNeed> answers;
    Time ask_at;
    Time wanted_until;
    uint32_t rounds = 0;  // Of questions, since the last answer.
  };

  [[nodiscard]] bool is_valid(Member keeper, Epoch since) const;
  [[nodiscard]] std::vector<RangeId> ranges_to_ask(Member keeper) const;
  Time ask(std::map<Member, Poll>& polls, bool is_for_dispute);

  CodingParts& parts_;
  const Keeper& keeper_;
  std::map<Member, Poll> polls_;
  std::map<Member, Poll> dispute_polls_;  // Each range answers once in a view.
};

}  // namespace holdfast::core
