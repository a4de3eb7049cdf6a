#pragma once

#include "base/memory_reserve.h"
#include "node/runtime/connection.h"
#include "node/runtime/listener.h"
#include "protocol/flow/link_policy.h"

namespace holdfast::core {

// Drives a rank's LinkPolicy with TCP connections and the reactor's clock.
class Links : Transport {
 public:
  // None is called from within send().
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void receive(Member from, Envelope&& envelope) = 0;
    [[nodiscard]] virtual Value room_for(Member from, const Piece& piece) const = 0;
    virtual void link_lost(Member peer, LinkLoss loss) = 0;
  };

  // It leaves `kept_sockets` of the process's to others.
  Links(Reactor& reactor, const Identity& identity, size_t budget, Receiver& receiver,
        size_t kept_sockets = 0);
  ~Links() override { reactor_.on_out_of_descriptors = nullptr; }

  // Takes a connection that a peer has dialed.
  void adopt(ConnectionPtr connection);

  // As in LinkPolicy.
  void send(Member to, const Address& address, Envelope&& envelope);
  void on_view(const std::vector<Rank>& suspended, LinkPolicy::MemberOf member_of);
  void set_slack(Duration slack) {
    policy_.set_time(reactor_.now());
    policy_.set_slack(slack);
  }
  void expedite(Member peer) { policy_.expedite(peer); }
  [[nodiscard]] LinkState state_of(Member peer) const { return policy_.state_of(peer); }
  [[nodiscard]] Time last_heard(Member peer) const { return policy_.last_heard(peer); }
  SentByPeer take_sent_packets() { return policy_.take_sent_packets(); }
  bool wind_down() { return policy_.wind_down(); }

 private:
  StreamPtr dial(LinkId link, const Address& address) override;
  [[nodiscard]] size_t sockets_open() const override { return reactor_.socket_count(); }
  [[nodiscard]] size_t sockets_allowed() const override {
    return socket_allowance() - std::min(kept_sockets_, socket_allowance() / 2);
  }
  [[nodiscard]] bool is_short_of_memory() const override { return reserve::is_critical(); }

  void attend(LinkId link, Connection& connection);
  template <class Event>
  void step(Event event);

  Reactor& reactor_;
  const Identity& identity_;
  Receiver& receiver_;
  size_t kept_sockets_;
  LinkPolicy policy_;
  Time timer_at_;
  Timer timer_;
};

}  // namespace holdfast::core
