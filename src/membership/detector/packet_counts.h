#pragma once

#include "membership/context.h"

namespace holdfast::core {

// TCP's running totals of what this rank's small lanes have sent, and have had to send again. No
// delay tells a lost packet from a queue or from a stopped process, but these do.
class PacketCounts {
 public:
  explicit PacketCounts(const Context& context) : context_(context) {}

  SentPackets to(Member peer) {
    if (context_.now >= read_at_ + kStayFresh) {
      read_at_ = context_.now;
      for (const auto& [each, fresh] : context_.host.take_sent_packets()) {
        totals_[each.rank].all += fresh.all;
        totals_[each.rank].lost += fresh.lost;
      }
    }
    return totals_[peer.rank];
  }

 private:
  static constexpr Duration kStayFresh = milliseconds(250);  // A reading visits every link.

  const Context& context_;
  std::map<Rank, SentPackets> totals_;
  Time read_at_ = Time::min();
};

}  // namespace holdfast::core
