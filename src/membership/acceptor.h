#pragma once

#include "membership/context.h"

namespace holdfast::core {

// One rank's vote on the successor of its current view. A restarted rank is another member, so
// nothing here has to outlive the process.
class Acceptor {
 public:
  MembershipMessage answer(const Prepare& prepare) {
    if (prepare.ballot < promised_) return Outbid{promised_};
    promised_ = prepare.ballot;
    return Promise{promised_, accepted_.ballot, accepted_.change};
  }

  MembershipMessage answer(const Accept& accept) {
    if (accept.ballot < promised_) return Outbid{promised_};
    promised_ = accept.ballot;
    accepted_ = accept;
    return Accepted{promised_};
  }

  // Whether views from `rank` must be ignored. A recovery may be deciding without the council,
  // whose dead majority may have decided otherwise in a message that is still on its way.
  [[nodiscard]] bool excludes(Rank rank) const {
    return std::ranges::find(accepted_.excluded, rank) != accepted_.excluded.end();
  }
  [[nodiscard]] const Ballot& promised() const { return promised_; }

  void on_view() { *this = {}; }

 private:
  Ballot promised_;
  Accept accepted_;
};

}  // namespace holdfast::core
