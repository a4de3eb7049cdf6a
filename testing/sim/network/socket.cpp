#include "testing/sim/network/socket.h"

#include "testing/sim/cluster.h"
#include "wire/frame.h"

namespace holdfast::sim {

bool Socket::dialed() const { return this == connection_->ends.data(); }
Socket& Socket::other() const { return connection_->ends[dialed() ? 1 : 0]; }
TcpFlow& Socket::flow() const { return connection_->flows[dialed() ? 0 : 1]; }
uint32_t Socket::number() const { return connection_->index * 2 + (dialed() ? 0 : 1); }
bool Socket::is_gone() const { return stage_ == Stage::kClosed || process_->dead(); }

LinkId Socket::link() const {
  if (dialed()) return connection_->dialed;
  return {other().process().member(), connection_->dialed.lane};
}

bool Socket::is_quiet() const { return queued_bytes() == 0 && !other().flow().is_half_received(); }
bool Socket::is_retransmitting() const { return flow().timeouts_in_a_row() >= 2; }
SentPackets Socket::sent_packets() const { return flow().sent_packets(); }
size_t Socket::queued_bytes() const { return flow().queued_bytes(); }

// Both processes would wake for such bytes. Here they only note that the connection moves.
void Socket::on_part_received() {
  last_moved_ = last_heard_ = process_->now();
  if (other().queued_bytes() > 0) other().last_moved_ = other().process().now();
}

void Socket::send(Signal signal) {
  process_->charge(number() * 2 + 1, 0);
  process_->network().send(*this, signal);
}

void Socket::take_hold(Stage stage) {
  stage_ = stage;
  ++connection_->holders;
  process_->count_sockets(1);
}

void Socket::dial() {
  take_hold(Stage::kDialing);
  if (process_->network().draw_shortage()) {
    process_->links().on_out_of_sockets();
    return give_up();
  }
  process_->set_deadline(*this, process_->now() + kConnectTimeout);
  send(Signal::kSyn);
}

void Socket::allow_for(Duration slack) {
  if (stage_ == Stage::kOpen) {
    slack_ = slack;
  } else if (stage_ == Stage::kDialing && !said_goodbye_) {
    process_->set_deadline(*this, process_->now() + kConnectTimeout + kSlacksToConnect * slack);
  }
}

Span Socket::stall_limit() const {
  return process_->network().model().stall_limit + kSlacksToStall * slack_;
}

void Socket::open() {
  last_moved_ = last_heard_ = process_->now();
  if (dialed()) {
    stage_ = Stage::kOpen;
    process_->set_deadline(*this, kNever);
    process_->links().on_opened(link());
  } else {
    take_hold(Stage::kOpen);
    process_->links().on_accepted(link(), StreamPtr(this));
  }
}

void Socket::read(Signal signal, size_t bytes) {
  last_moved_ = last_heard_ = process_->now();
  switch (signal) {
    case Signal::kSyn:
    case Signal::kKeepAlive:
      return;  // The kernel has answered it.
    case Signal::kSynAck:
      hello_sent_ = process_->now();
      process_->set_deadline(*this, hello_sent_ + kFirstKeepAlive);
      return send(Signal::kHello);
    case Signal::kHello:
      return send(connection_->dialed.peer == process_->member() ? Signal::kAnswer
                                                                 : Signal::kRefusal);
    case Signal::kAnswer:
      send(Signal::kProof);
      return open();
    case Signal::kProof:
      return open();
    case Signal::kRefusal:
      return end(Ending::kRefused);
    case Signal::kMessage:
      return other().flow().on_read(bytes);
    case Signal::kGoodbye:
      heard_goodbye_ = true;
      say_goodbye();
      return send(Signal::kFin);
    case Signal::kFin:
      return end(Ending::kOrderly);
    case Signal::kReset:
      return end(Ending::kBroken);
  }
}

bool Socket::push(Envelope&& envelope) {
  if (stage_ != Stage::kOpen || said_goodbye_) {
    throw Violation("links", "a message was sent on a connection that is not open");
  }
  const size_t bytes = encoded_size(envelope) + sizeof(FrameHeader);
  last_moved_ = process_->now();
  process_->charge(number() * 2 + 1, bytes);
  process_->network().send(*this, std::move(envelope), bytes);
  return true;
}

void Socket::say_goodbye() {
  if (std::exchange(said_goodbye_, true)) return;
  last_moved_ = process_->now();
  process_->set_deadline(*this, last_moved_ + kGoodbyeSilence);
  send(Signal::kGoodbye);
}

void Socket::give_up() {
  said_goodbye_ = true;
  process_->network().reset(*this);
}

void Socket::on_deadline() {
  if (stage_ == Stage::kDialing && hello_sent_ != kNever) {
    const Duration waited = process_->now() - hello_sent_;
    if (waited >= kHandshakeTimeout) return end(Ending::kBroken);
    process_->set_deadline(*this, hello_sent_ + std::min(2 * waited, kHandshakeTimeout));
    if (flow().is_all_delivered()) send(Signal::kKeepAlive);
    return;
  }
  if (stage_ == Stage::kOpen && process_->now() < last_moved_ + kGoodbyeSilence) {
    return process_->set_deadline(*this, last_moved_ + kGoodbyeSilence);
  }
  end(Ending::kBroken);
}

void Socket::end(Ending ending) {
  const bool unaccepted = stage_ == Stage::kUnaccepted;
  // After an orderly end or a refusal the other end needs no telling.
  if (unaccepted || ending != Ending::kBroken) stage_ = Stage::kClosed;
  if (!unaccepted) process_->links().on_ended(link(), *this, ending);
}

void Socket::drop() {
  const bool abrupt = std::exchange(stage_, Stage::kClosed) != Stage::kClosed;
  flow().close(process_->powered());
  if (abrupt && process_->powered() && !other().is_gone()) send(Signal::kReset);
  process_->set_deadline(*this, kNever);
  process_->count_sockets(-1);
  process_->network().release(*connection_);
}

}  // namespace holdfast::sim
