#pragma once

#include "protocol/membership/context.h"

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
    if (accept.ballot < promised_ || !allows(accept.change)) return Outbid{promised_};
    promised_ = accept.ballot;
    accepted_ = accept;
    return Accepted{promised_};
  }

  // Whether to take ballots and views from `sender`. A recovery may be deciding without the
  // council, whose dead majority may have decided otherwise. Once this rank has accepted such a
  // recovery, it ignores the ranks that were declared dead, and restarts that it does not know. It
  // still follows a fellow voter, whose later view shows that the recovery failed.
  [[nodiscard]] bool listens_to(Member sender, const View& view) const {
    return (!accepted_.change.fork || view.is_current(sender)) &&
           std::ranges::count(accepted_.excluded, sender.rank) == 0;
  }
  // Once this rank has accepted the start of a new era, it accepts no change of the old one.
  [[nodiscard]] bool allows(const Change& change) const {
    return change.fork || !accepted_.change.fork;
  }
  [[nodiscard]] bool has_accepted_recovery() const { return !accepted_.change.recoveries.empty(); }
  [[nodiscard]] const Ballot& promised() const { return promised_; }

  void on_view() { *this = {}; }

 private:
  Ballot promised_;
  Accept accepted_;
};

}  // namespace holdfast::core
