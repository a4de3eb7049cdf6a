#include "node/runtime/links.h"

namespace holdfast::core {

// Tells the policy the time before an event, and follows its next timer afterwards.
template <class Event>
void Links::step(Event event) {
  policy_.set_time(reactor_.now());
  event();
  const Time due = policy_.next_due();
  if (due == kNever) {
    timer_.cancel();
  } else if (std::exchange(timer_at_, due) != due || !timer_.is_set()) {
    timer_.set(due);
  }
}

Links::Links(Reactor& reactor, const Identity& identity, size_t budget, Receiver& receiver,
             size_t kept_sockets)
    : reactor_(reactor),
      identity_(identity),
      receiver_(receiver),
      kept_sockets_(kept_sockets),
      policy_(identity.self, budget, *this,
              [this](Member peer, LinkLoss loss) { receiver_.link_lost(peer, loss); }),
      timer_(reactor, [this] { step([&] { policy_.run_timers(); }); }) {
  reactor_.on_out_of_descriptors = [this] { step([&] { policy_.on_out_of_sockets(); }); };
}

void Links::send(Member to, const Address& address, Envelope&& envelope) {
  step([&] { policy_.send(to, address, std::move(envelope)); });
}

void Links::on_view(const std::vector<Rank>& suspended, LinkPolicy::MemberOf member_of) {
  step([&] { policy_.on_view(suspended, member_of); });
}

StreamPtr Links::dial(LinkId link, const Address& address) {
  const Purpose purpose = link.lane == Lane::kBulk ? Purpose::kBulkLane : Purpose::kSmallLane;
  ConnectionPtr connection = Connection::dial(reactor_, identity_, purpose, link.peer, address);
  connection->on.opened = [this, link] { step([&] { policy_.on_opened(link); }); };
  attend(link, *connection);
  return connection;
}

void Links::adopt(ConnectionPtr connection) {
  const Lane lane = connection->purpose() == Purpose::kBulkLane ? Lane::kBulk : Lane::kSmall;
  const LinkId link{connection->peer(), lane};
  attend(link, *connection);
  step([&] { policy_.on_accepted(link, std::move(connection)); });
}

void Links::attend(LinkId link, Connection& connection) {
  connection.on.packet = [this, from = link.peer](Packet&& packet) {
    if (auto* envelope = std::get_if<Envelope>(&packet)) {
      receiver_.receive(from, std::move(*envelope));
    }
  };
  connection.on.room_for = [this, from = link.peer](const Piece& piece) {
    return receiver_.room_for(from, piece);
  };
  connection.on.ended = [this, link, &connection](Ending ending) {
    step([&] { policy_.on_ended(link, connection, ending); });
  };
}

}  // namespace holdfast::core
