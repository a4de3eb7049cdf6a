#pragma once

#include "node/runtime/address.h"
#include "node/runtime/links.h"
#include "node/runtime/networking.h"
#include "node/runtime/socket.h"
#include "tests/support/test_job.h"

namespace holdfast::core {

// A rank's links with no protocol behind them. It runs only when the test gives it a turn.
class LinkEnd : public Links::Receiver {
 public:
  static constexpr uint64_t kNoRequest = UINT64_MAX;  // In place of another message's number.

  LinkEnd(Member self, const Secret& secret, size_t budget = 384) {
    net.identity = {.secret = secret, .self = self, .serving = true};
    net.listener.emplace(net.reactor, net.identity, listen_socket(address, {}, 0));
    address.port = net.listener->port();
    links.emplace(net.reactor, net.identity, budget, *this);
    net.listener->on_connection = [this](ConnectionPtr got) { links->adopt(std::move(got)); };
  }

  [[nodiscard]] Member self() const { return net.identity.self; }
  [[nodiscard]] size_t connections() const { return net.reactor.socket_count() - 1; }

  void send(Member to, const Address& at, uint64_t number, const Value& value = {}) {
    net.reactor.tick();
    links->send(to, at, {{}, Request{.value = value, .argument = number}});
  }
  void send(const LinkEnd& to, uint64_t number, const Value& value = {}) {
    send(to.self(), to.address, number, value);
  }
  // One view suspends `peer`, and the next takes it back.
  void hear_of_return(Member peer) {
    const auto member_of = [peer](Rank /*rank*/) { return peer; };
    links->on_view({peer.rank}, member_of);
    links->on_view({}, member_of);
  }
  void turn() {
    net.reactor.run_until([] { return false; }, net.reactor.tick());
  }

  void receive(Member from, Envelope&& envelope) override {
    const auto* request = std::get_if<Request>(&envelope.message);
    received[from].push_back(request != nullptr ? request->argument : kNoRequest);
  }
  [[nodiscard]] Value room_for(Member /*from*/, const Piece& /*piece*/) const override {
    return {};
  }
  void link_lost(Member /*peer*/, LinkLoss loss) override { losses.push_back(loss); }

  Networking net;
  Address address = *parse_ip("127.0.0.1");
  std::optional<Links> links;
  std::map<Member, std::vector<uint64_t>> received;
  std::vector<LinkLoss> losses;
};

// Gives the ends turns until `holds`.
inline bool run(const std::vector<LinkEnd*>& ends, const std::function<bool()>& holds) {
  const auto turn_and_check = [&] {
    for (LinkEnd* end : ends) end->turn();
    return holds();
  };
  return eventually(turn_and_check, kLong, 50us);
}

inline void run_for(const std::vector<LinkEnd*>& ends, Duration length) {
  run(ends, [end = read_clock() + length] { return read_clock() >= end; });
}

}  // namespace holdfast::core
