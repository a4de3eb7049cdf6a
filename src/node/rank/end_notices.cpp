#include "node/rank/end_notices.h"

#include <algorithm>

#include "node/runtime/socket.h"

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
  if (has_heard(view)) return;
  std::erase_if(from_, [](const ChannelPtr& each) { return each->ended(); });
}

void EndNotices::adopt(ConnectionPtr connection) {
  // Or a cut just now would have the sender's TCP back off long before the notice.
  acknowledge_now(connection->socket());
  // A sender that has lost power never hangs up. One that runs dials again if it is dropped here.
  if (from_.size() == kMostNoticeConnections) from_.pop_front();
  from_.push_back(std::make_unique<Channel>(std::move(connection)));
}

void EndNotices::announce(const View& view) {
  if (!view.closing() && !has_heard(view)) return;
  const EndNotice notice{view.closing() ? view.epoch() : *closed_in_};
  for (const auto& [who, channel] : to_) channel->send(notice);
}

bool EndNotices::awaits_sender(const View& view) const {
  if (!from_.empty()) return false;
  const Rank self = net_.identity.self.rank;
  for (uint32_t steps = 1; steps < view.layout().size(); ++steps) {
    const Rank rank = view.ring().before(self, steps);
    if (view.is_up(rank)) return view.state(rank).address.ip != view.state(self).address.ip;
  }
  return false;
}

bool EndNotices::has_heard(const View& view) {
  for (const ChannelPtr& channel : from_) {
    const std::optional<EndNotice> notice = channel->take<EndNotice>();
    if (notice && notice->closed_in.era == view.epoch().era) closed_in_ = notice->closed_in;
  }
  return closed_in_ && closed_in_->era == view.epoch().era;
}

}  // namespace holdfast::core
