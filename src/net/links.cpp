#include "net/links.h"

#include <algorithm>

#include "net/listener.h"
#include "net/socket.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstBackoff = 10ms;
constexpr Duration kLongestBackoff = 320ms;
// Beyond the budget, a link is closed once it has been unused for this long.
constexpr Duration kIdleAfter = 2s;
// The other end keeps a connection for longer than this, even across a cut.
constexpr Duration kSurelyShared = 1s;
constexpr size_t kLowestCeiling = 8;
constexpr Duration kSqueezeInterval = 50ms;
constexpr Duration kSqueezeLength = 10s;
constexpr Duration kUrgentShedInterval = 5ms;

}  // namespace

struct Links::Link {
  Link(Links& links, const Key& key)
      : key(key), timer(links.reactor_, [&links, this] { links.on_timer(*this); }) {}

  // Only `current` is sent on, and `spare` takes over once it has ended. That keeps the order.
  ConnectionPtr current;
  ConnectionPtr spare;  // Dialed by the peer while we had a connection already.
  FrameWriter waiting;  // For the next connection.
  Key key;
  Address address;
  bool opened = false;  // Whether `current` got through its handshake.
  bool overflowed = false;
  Duration backoff = kFirstBackoff;
  Time next_dial;
  Timer timer;
};

size_t Links::ceiling() { return socket_allowance() * 3 / 4; }

Links::Links(Reactor& reactor, const Identity& identity, size_t budget, Receiver& receiver)
    : reactor_(reactor), identity_(identity), receiver_(receiver), budget_(budget) {
  reactor_.on_out_of_descriptors = [this] { squeeze(); };
}

Links::~Links() { reactor_.on_out_of_descriptors = nullptr; }

Links::Link& Links::link_for(const Key& key) {
  std::unique_ptr<Link>& link = links_[key];
  if (link) return *link;
  link = std::make_unique<Link>(*this, key);
  if (links_.size() > ceiling_) {
    shedding_.set(reactor_.now());
  } else if (links_.size() > budget_ && !shedding_.is_set()) {
    shedding_.set_after(kIdleAfter);
  }
  return *link;
}

void Links::send(Member to, const Address& address, Envelope&& envelope) {
  const Lane lane = lane_of(envelope.message);
  Link& link = link_for({to, lane});
  link.address = address;
  const bool direct = link.current && !link.current->is_leaving();
  const size_t queued = direct ? link.current->queued_bytes() : link.waiting.queued_bytes();
  const Packet packet(std::move(envelope));
  const size_t small_bytes = reserve::is_critical() ? kCriticalQueueBytes : kSmallQueueBytes;
  if (queued >= (lane == Lane::kBulk ? kBulkQueueBytes : small_bytes) ||
      !(direct ? link.current->send(packet) : link.waiting.push(packet))) {
    link.overflowed = true;
    link.timer.set(reactor_.now());
  } else if (!link.current && reactor_.now() >= link.next_dial) {
    dial(link);
  } else if (!link.current && queued == 0 && !link.overflowed) {
    link.timer.set(link.next_dial);
  }
}

void Links::attend(Link& link, Connection& connection) {
  connection.on.packet = [this, from = link.key.first](Packet&& packet) {
    if (auto* envelope = std::get_if<Envelope>(&packet)) {
      receiver_.receive(from, std::move(*envelope));
    }
  };
  connection.on.ended = [this, &link, &connection](Ending how) { on_ended(link, connection, how); };
}

void Links::use(Link& link, ConnectionPtr connection) {
  link.current = std::move(connection);
  link.opened = link.current->is_open();
  if (!link.current->is_leaving()) link.current->swap_queue(link.waiting);
}

void Links::dial(Link& link) {
  // The gap to the allowance is kept for those that dial us, or full ranks could never meet.
  if (links_.size() > ceiling_ && reactor_.socket_count() >= ceiling_ + ceiling_ / 8) {
    link.next_dial = reactor_.now() + kUrgentShedInterval;
    return link.timer.set(link.next_dial);
  }
  if (reactor_.now() < dials_.next_at()) return link.timer.set(dials_.next_at());
  dials_.on_dial(reactor_.now());
  link.next_dial = reactor_.now() + link.backoff;
  link.backoff = std::min(2 * link.backoff, kLongestBackoff);
  const auto [peer, lane] = link.key;
  const Purpose purpose = lane == Lane::kBulk ? Purpose::kBulkLane : Purpose::kSmallLane;
  use(link, Connection::dial(reactor_, identity_, purpose, peer, link.address));
  link.current->on.opened = [this, &link] {
    link.opened = true;
    on_dial_answered();
  };
  attend(link, *link.current);
}

void Links::on_dial_answered() {
  if (!dials_.on_answered()) return;
  for (const auto& [key, link] : links_) {
    if (!link->current) link->timer.set(reactor_.now());
  }
}

void Links::adopt(ConnectionPtr connection) {
  const Member peer = connection->peer();
  const Lane lane = connection->purpose() == Purpose::kBulkLane ? Lane::kBulk : Lane::kSmall;
  Link& link = link_for({peer, lane});
  attend(link, *connection);
  bool lost = false;
  if (!link.current) {
    use(link, std::move(connection));
  } else if (!link.opened) {
    // Our own dial has carried nothing yet, and the peer cannot have taken it up.
    link.current->swap_queue(link.waiting);
    use(link, std::move(connection));
  } else if (!link.current->dialed()) {
    // A peer dials again only when it is done with its last connection.
    lost = !link.current->has_parted();
    use(link, std::move(connection));
  } else {
    // If both ends dialed at once, the lower rank's connection stays. But the peer may also have
    // dialed because it has dropped ours.
    lost = link.spare && !link.spare->has_parted();
    link.spare = std::move(connection);
    if (peer < identity_.self) link.current->say_goodbye();
    renew(link);
  }
  if (lost) receiver_.link_lost(peer, LinkLoss::kBroken);
}

void Links::renew(Member peer) {
  for (const auto& [key, link] : links_) {
    if (peer == kAnyone || key.first == peer) renew(*link);
  }
}

void Links::renew(Link& link) {
  link.backoff = kFirstBackoff;
  link.next_dial = reactor_.now();
  if (link.current && link.opened) {
    if (is_backing_off(link.current->socket())) {
      link.current->give_up();
    } else if (reactor_.now() - link.current->last_heard() > kSurelyShared) {
      link.current->say_goodbye();
    }
    return;
  }
  if (link.current) link.current->swap_queue(link.waiting);
  link.current.reset();
  link.timer.set(reactor_.now());
}

void Links::on_ended(Link& link, const Connection& connection, Ending ending) {
  if (&connection == link.spare.get()) {
    link.spare.reset();
  } else {
    link.current.reset();
    if (ending == Ending::kRefused) on_dial_answered();
    if (ending == Ending::kBroken && !link.opened) dials_.on_unanswered();
    // A dying process closes its listener last, which resets the dials that wait there. The next
    // one is refused, and that is the proof of death that everyone is waiting for.
    const bool first_dial_broke = ending == Ending::kBroken && link.backoff == 2 * kFirstBackoff;
    if (link.opened) link.backoff = kFirstBackoff;
    if (link.opened || first_dial_broke) link.next_dial = reactor_.now();
    if (link.spare) {
      use(link, std::move(link.spare));
    } else {
      link.timer.set(link.next_dial);
    }
  }
  if (ending == Ending::kOrderly) return;
  receiver_.link_lost(link.key.first,
                      ending == Ending::kRefused ? LinkLoss::kRefused : LinkLoss::kBroken);
}

void Links::on_timer(Link& link) {
  if (std::exchange(link.overflowed, false)) receiver_.link_lost(link.key.first, LinkLoss::kBroken);
  if (link.current) return;
  if (reactor_.now() < link.next_dial) {
    link.timer.set(link.next_dial);
  } else if (!link.waiting.empty()) {
    dial(link);
  } else if (link.backoff > kFirstBackoff && reactor_.now() < link.next_dial + kLongestBackoff) {
    link.timer.set(link.next_dial +
                   kLongestBackoff);  // The backoff must outlast a pause in sending.
  } else {
    links_.erase(Key(link.key));
  }
}

// The application has taken more descriptors than we left it. Make do with fewer for a while.
void Links::squeeze() {
  if (reactor_.now() < squeezed_ + kSqueezeInterval) return;
  squeezed_ = reactor_.now();
  ceiling_ = std::max(std::min(ceiling_, reactor_.socket_count() * 3 / 4), kLowestCeiling);
  relaxing_.set_after(kSqueezeLength);
  shedding_.set(reactor_.now());
}

// Closes the links that were used longest ago: idle ones down to the budget, and any that has
// nothing under way to get below the ceiling.
void Links::shed() {
  if (links_.size() <= std::min(budget_, ceiling_)) return;
  std::vector<Connection*> quiet;
  size_t staying = 0;
  for (const auto& [key, link] : links_) {
    Connection* connection = link->current.get();
    if (connection != nullptr ? connection->is_leaving() : link->waiting.empty()) continue;
    ++staying;
    if (connection != nullptr && connection->is_open() && connection->is_quiet()) {
      quiet.push_back(connection);
    }
  }
  std::ranges::sort(quiet, {}, &Connection::last_moved);
  const size_t target = staying > ceiling_ ? ceiling_ - ceiling_ / 16 : staying;
  for (Connection* connection : quiet) {
    const bool idle = reactor_.now() - connection->last_moved() >= kIdleAfter;
    if (staying <= (idle ? std::min(budget_, target) : target)) break;
    connection->say_goodbye();
    --staying;
  }
  shedding_.set_after(links_.size() > ceiling_ ? kUrgentShedInterval : kIdleAfter);
}

bool Links::wind_down() {
  bool done = true;
  for (const auto& [key, link] : links_) {
    if (!link->current) continue;
    if (link->current->is_open()) link->current->say_goodbye();
    done = false;
  }
  return done;
}

}  // namespace holdfast::core
