#pragma once

#include <absl/container/flat_hash_map.h>

#include "membership/membership.h"
#include "net/connection.h"
#include "net/dial_budget.h"

namespace holdfast::core {

// A rank's links to other ranks: one connection for each peer and lane, opened when there is
// something to send and closed when the budget needs its place.
class Links {
 public:
  // Neither is called from within send().
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void receive(Member from, Envelope&& envelope) = 0;
    virtual void link_lost(Member peer, LinkLoss loss) = 0;
  };

  static constexpr size_t kSmallQueueBytes = size_t{32} << 20;
  static constexpr size_t kCriticalQueueBytes = size_t{256} << 10;  // See SpareMemory.
  static constexpr size_t kBulkQueueBytes = size_t{1} << 30;  // Its values are shared, not copied.

  // The most links that the descriptor limit allows for.
  static size_t ceiling();

  Links(Reactor& reactor, const Identity& identity, size_t budget, Receiver& receiver);
  ~Links();

  void send(Member to, const Address& address, Envelope&& envelope);
  // Takes a connection that a peer has dialed.
  void adopt(ConnectionPtr connection);

  // Replaces the connections to `peer`, or to all if that is kAnyone, after the path was cut. One
  // that the other end has dropped meanwhile would swallow the next message.
  void renew(Member peer);

  // Says goodbye on each link once its queue is on the way. True when none is left.
  bool wind_down();

 private:
  using Key = std::pair<Member, Lane>;
  struct Link;

  Link& link_for(const Key& key);
  void attend(Link& link, Connection& connection);
  void use(Link& link, ConnectionPtr connection);
  void dial(Link& link);
  void on_dial_answered();
  void renew(Link& link);
  void on_ended(Link& link, const Connection& connection, Ending ending);
  void on_timer(Link& link);
  void squeeze();
  void shed();

  Reactor& reactor_;
  const Identity& identity_;
  Receiver& receiver_;
  size_t ceiling_ = ceiling();
  Time squeezed_;
  size_t budget_;
  DialBudget dials_;
  absl::flat_hash_map<Key, std::unique_ptr<Link>> links_;
  Timer shedding_{reactor_, [this] { shed(); }};
  Timer relaxing_{reactor_, [this] { ceiling_ = ceiling(); }};
};

}  // namespace holdfast::core
