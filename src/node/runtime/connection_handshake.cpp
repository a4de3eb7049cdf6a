#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "node/runtime/connection.h"
#include "node/runtime/socket.h"
#include "node/runtime/socket_table.h"

namespace holdfast::core {
namespace {

// The listener skips these before the proof. A dialer sends at most five.
constexpr Signature kKeepAlive{};
constexpr uint32_t kMostKeepAlives = 8;
constexpr Address kAnyIpv4{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};

Ending ending_of(int error) { return error == ECONNREFUSED ? Ending::kRefused : Ending::kBroken; }

// Every machine has the loopback addresses, and many have those of container bridges.
Ends ends_of_dial(const Address& dialer, Address listener) {
  if (!has_ip(listener) || listener.ip == kAnyIpv4.ip)
    listener.ip = dialer.ip;  // As the kernel does.
  const bool is_local = dialer.ip == listener.ip || is_loopback(listener);
  return {dialer, listener, is_local ? network_stack() : 0};
}

}  // namespace

Connection::Connection(Reactor& reactor, const Identity& identity, Descriptor socket, Stage stage)
    : reactor_(reactor),
      socket_(std::move(socket)),
      stage_(stage),
      introduction_(std::make_unique<Introduction>(Introduction{Handshake(identity.secret)})) {
  if (socket_ && reactor_.watch(socket_, *this)) {
    deadline_.set_after(stage == Stage::kConnecting ? kConnectTimeout : kHandshakeTimeout);
  } else {
    deadline_.set(reactor_.now());
  }
}

ConnectionPtr Connection::dial(Reactor& reactor, const Identity& identity, Purpose purpose,
                               Member to, const Address& address) {
  Descriptor socket = dial_socket(address, identity.source);
  const Ending ending = socket ? Ending::kBroken : ending_of(errno);
  if (!socket) reactor.note_failure(errno);
  ConnectionPtr made(new Connection(reactor, identity, std::move(socket), Stage::kConnecting));
  made->at_deadline_ = ending;
  made->introduction_->handshake.make_hello(purpose, identity.self, to,
                                            ends_of_dial(local_address(made->socket_), address));
  return made;
}

ConnectionPtr Connection::accept(Reactor& reactor, const Identity& identity, Descriptor socket) {
  ConnectionPtr made(new Connection(reactor, identity, std::move(socket), Stage::kAwaitingHello));
  made->listener_ = &identity;
  return made;
}

void Connection::greet() {
  switch (stage_) {
    case Stage::kConnecting:
      return send_hello();
    case Stage::kAwaitingAnswer:
      return hear_answer();
    case Stage::kAwaitingHello:
      return hear_hello();
    case Stage::kAwaitingProof:
      return hear_proof();
    default:
      return;
  }
}

// Reads no byte beyond `message`, so that nothing is parsed before the proof.
template <class T>
bool Connection::hear(T& message) {
  Introduction& state = *introduction_;
  while (readable_ && state.heard_bytes < sizeof message) {
    const size_t wanted = sizeof message - state.heard_bytes;
    const ssize_t result = recv(socket_.get(), &state.heard[state.heard_bytes], wanted, 0);
    if (result > 0) {
      state.heard_bytes += result;
    } else {
      readable_ = false;
      if (result == 0 || errno != EAGAIN) end(Ending::kBroken);
    }
  }
  if (state.heard_bytes < sizeof message) return false;
  std::memcpy(&message, state.heard.data(), sizeof message);
  state.heard_bytes = 0;
  return true;
}

// A new socket has room for the whole handshake, so EAGAIN means that it is still connecting.
template <class T>
bool Connection::tell(const T& message, int flags) {
  const ssize_t result = ::send(socket_.get(), &message, sizeof message, MSG_NOSIGNAL | flags);
  if (result == sizeof message) {
    delay_acks(socket_);  // Each message of the handshake has an answer.
    return true;
  }
  if (result >= 0 || errno != EAGAIN) end(result < 0 ? ending_of(errno) : Ending::kBroken);
  return false;
}

void Connection::send_hello() {
  if (!tell(introduction_->handshake.hello())) return;
  stage_ = Stage::kAwaitingAnswer;
  introduction_->hello_sent = reactor_.now();
  deadline_.set_after(kFirstKeepAlive);
  hear_answer();
}

void Connection::keep_dial_alive() {
  const Time began = introduction_->hello_sent;
  const Duration waited = reactor_.now() - began;
  if (waited >= kHandshakeTimeout) return end(Ending::kBroken);
  deadline_.set(began + std::min(2 * waited, kHandshakeTimeout));
  // A failure is left for the reading side to report, as a refusal may be waiting there.
  if (!has_unacknowledged_data(socket_)) {
    ::send(socket_.get(), &kKeepAlive, sizeof kKeepAlive, MSG_NOSIGNAL);
  }
}

void Connection::hear_hello() {
  Greeting hello;
  if (!hear(hello)) return;
  Handshake& handshake = introduction_->handshake = Handshake(listener_->secret);
  const bool may_be_meeting = hello.purpose == Purpose::kStart || hello.purpose == Purpose::kProbe;
  if (listener_->meeting && may_be_meeting && !handshake.take_hello(hello)) {
    handshake = Handshake(*listener_->meeting);
  }
  const Ends ends{remote_address(socket_), local_address(socket_), network_stack()};
  if (!handshake.take_hello(hello) || !handshake.was_dialed(ends)) {
    // An unsigned answer tells a rank of another job that the process it wants is not here.
    if (hello.speaks_protocol()) tell(Greeting{});
    return end(Ending::kRefused);
  }
  const bool for_us = hello.is_for(listener_->self);
  if (for_us && !listener_->serving && hello.purpose <= Purpose::kGuest) {
    return end(Ending::kBroken);
  }
  handshake.make_answer(listener_->self, ends.dialer);
  if (!tell(handshake.answer())) return;
  if (!for_us || handshake.asks_for_name()) return end(Ending::kRefused);
  stage_ = Stage::kAwaitingProof;
  readable_ = hung_up_;
  deadline_.set_after(kHandshakeTimeout);
  hear_proof();
}

void Connection::hear_answer() {
  Greeting answer;
  if (!hear(answer)) return;
  Handshake& handshake = introduction_->handshake;
  if (!handshake.take_answer(answer)) return end(Ending::kRefused);
  if (handshake.asks_for_name()) return dial_by_name(answer.from);
  readable_ = hung_up_;
  // A lane is dialed only for a message, which can then share the proof's packet.
  const bool more = handshake.hello().purpose <= Purpose::kBulkLane || !writer_.empty();
  if (tell(handshake.proof(), more ? MSG_MORE : 0)) open(answer.from);
}

void Connection::dial_by_name(Member to) {
  Handshake& handshake = introduction_->handshake;
  const Greeting first = handshake.hello();
  reactor_.forget(socket_);
  socket_ = first.to != to ? dial_socket(first.listener, first.dialer) : Descriptor();
  if (!socket_ || !reactor_.watch(socket_, *this)) return end(Ending::kBroken);
  handshake.make_hello(first.purpose, first.from, to,
                       ends_of_dial(local_address(socket_), first.listener));
  stage_ = Stage::kConnecting;
  readable_ = hung_up_ = false;
  deadline_.set_after(kConnectTimeout);
}

void Connection::hear_proof() {
  Signature proof;
  do {
    if (!hear(proof)) return;
  } while (proof == kKeepAlive && ++introduction_->keep_alives_heard <= kMostKeepAlives);
  if (!introduction_->handshake.take_proof(proof)) return end(Ending::kRefused);
  open(introduction_->handshake.hello().from);
}

void Connection::open(Member peer) {
  stage_ = Stage::kOpen;
  peer_ = peer;
  purpose_ = introduction_->handshake.hello().purpose;
  last_moved_ = last_heard_ = reactor_.now();
  reactor_.note_round_trip(remote_round_trip(socket_));
  if (!is_bulk()) keep_little_unsent(socket_);
  introduction_.reset();
  deadline_.cancel();
  if (const auto opened = std::exchange(on.opened, nullptr)) opened();
}

}  // namespace holdfast::core
