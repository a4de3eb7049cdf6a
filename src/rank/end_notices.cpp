#include "rank/end_notices.h"

#include <algorithm>

#include "runtime/socket.h"

namespace holdfast::core {
namespace {

// More than one, as a sender may die or leave during the cut.
constexpr size_t kRanksNotified = 2;
constexpr size_t kMostNoticeConnections = 16;  // In each direction.
constexpr Duration kNoticeLifetime = std::chrono::hours(24);

// Any cut between hosts parts two ranks that follow each other on the ring.
Members notified_by(const View& view, Rank self) {
  Members next;
  for (uint32_t steps = 1; steps < view.layout().size() && next.size() < kRanksNotified; ++steps) {
    const Rank rank = view.ring().after(self, steps);
    if (view.is_up(rank)) next.push_back(view.member(rank));
  }
  return next;
}

}  // namespace

void EndNotices::maintain(const View& view) {
  const Rank self = net_.identity.self.rank;
  const Members next = notified_by(view, self);
  std::erase_if(to_, [&](const auto& entry) {
    const auto& [who, channel] = entry;
    return channel->ended() || view.is_gone(who) || (view.is_up(who) && !contains(next, who));
  });
  for (const Member who : next) {
    const Address& address = view.state(who.rank).address;
    if (address.ip == view.state(self).address.ip) continue;
    if (to_.contains(who) || to_.size() == kMostNoticeConnections) continue;
    ConnectionPtr connection =
        Connection::dial(net_.reactor, net_.identity, Purpose::kEndNotice, who, address);
    // Not only at the end, as a cut may come before the handshake has been acknowledged.
    connection->on.opened = [&socket = connection->socket()] {
      keep_sending_for(socket, kNoticeLifetime);
    };
    to_.emplace(who, std::make_unique<Channel>(std::move(connection)));
  }
  if (!has_heard()) std::erase_if(from_, [](const ChannelPtr& each) { return each->ended(); });
}

void EndNotices::adopt(ConnectionPtr connection) {
  // Or a cut just now would have the sender's TCP back off long before the notice.
  acknowledge_now(connection->socket());
  // A sender that has lost power never hangs up. One that runs dials again if it is dropped here.
  if (from_.size() == kMostNoticeConnections) from_.pop_front();
  from_.push_back(std::make_unique<Channel>(std::move(connection)));
}

void EndNotices::announce() {
  for (const auto& [who, channel] : to_) channel->send(EndNotice{});
}

bool EndNotices::awaits_sender(const View& view) const {
  const Rank self = net_.identity.self.rank;
  return from_.empty() && view.epoch() == Epoch{} &&
         view.state(view.ring().before(self, 1)).address.ip != view.state(self).address.ip;
}

bool EndNotices::has_heard() {
  const auto has_notice = [](const ChannelPtr& each) {
    return each->take<EndNotice>().has_value();
  };
  has_heard_ = has_heard_ || std::ranges::any_of(from_, has_notice);
  return has_heard_;
}

}  // namespace holdfast::core
