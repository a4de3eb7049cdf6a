#include "node/runtime/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/memory_reserve.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

// The most that one connection reads before small messages have their turn.
constexpr size_t kReadSliceBytes = size_t{256} << 10;
// A receipt rides on any other packet. After so many bytes of large values it goes by itself.
constexpr size_t kReceiptBytes = size_t{1} << 20;
// What is read with a frame's head is copied twice, if it is part of a large value. So heads are
// read in short steps, until so many in a row have had no such value.
constexpr size_t kShortReadBytes = size_t{1} << 10;
constexpr uint8_t kShortReads = 8;
// Values that arrive one after the other can use the same memory, which then stays in the cache.
constexpr uint8_t kMostSlicesInARow = 4;

}  // namespace

void Connection::drop() {
  close();
  reactor_.retire(std::unique_ptr<Watcher>(this));
}

bool Connection::send(const Packet& packet) {
  if (!writer_.push(packet)) return false;
  plan_send();
  return true;
}

bool Connection::push(Envelope&& envelope) {
  if (writable_ || !passes_calls(envelope.message)) return send(std::move(envelope));
  return writer_.push_ahead(Packet(std::move(envelope)));
}

void Connection::send_last(const Packet& packet) {
  if (send(packet)) write_some();
}

Descriptor Connection::part_with(const Packet& packet) {
  send_last(packet);
  Descriptor kept;
  if (writer_.empty()) {
    shutdown(socket_.get(), SHUT_WR);
    reactor_.forget(socket_);
    kept = std::exchange(socket_, {});
  } else {
    reset_on_close(socket_);
  }
  close();
  return kept;
}

void Connection::say_goodbye() {
  if (std::exchange(said_goodbye_, true)) return;
  send(Goodbye{});
  deadline_.set_after(kGoodbyeSilence);
}

void Connection::give_up() {
  said_goodbye_ = given_up_ = true;
  deadline_.set(reactor_.now());
}

void Connection::allow_for(Duration slack) {
  if (is_open()) {
    keep_sending_for(socket_, kStallLimit + kSlacksToStall * slack);
  } else if (stage_ == Stage::kConnecting && socket_) {
    deadline_.set_after(kConnectTimeout + kSlacksToConnect * slack);
  }
}

bool Connection::is_retransmitting() const { return is_backing_off(socket_); }
SentPackets Connection::sent_packets() const { return core::sent_packets(socket_); }

uint64_t Connection::acknowledged_bytes() const {
  return written_ - std::min(written_, unacknowledged_bytes(socket_));
}

void Connection::on_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) hung_up_ = true;
  if ((events & EPOLLIN) != 0 || hung_up_) readable_ = true;
  if ((events & EPOLLOUT) != 0) writable_ = true;
  if (!is_open()) greet();
  if (!is_open()) return;
  if (!is_bulk()) read_some(reactor_.scratch().size());
  if (readable_) plan_work();
  plan_send();
}

void Connection::plan_send() {
  if (!is_open() || !writable_ || writer_.empty()) return;
  if (is_bulk() && purpose_ != Purpose::kStart) {
    plan_work();
  } else if (!std::exchange(send_planned_, true)) {
    reactor_.send_later(socket_);
  }
}

void Connection::plan_work() {
  if (is_open() && !std::exchange(work_planned_, true)) reactor_.work_later(socket_);
}

void Connection::on_send() {
  send_planned_ = false;
  write_some();
}

size_t Connection::on_work() {
  work_planned_ = true;  // Until it is known where in the line.
  size_t bytes = read_some(kReadSliceBytes);
  bytes += write_some();
  work_planned_ = false;
  if (!readable_ && (!writable_ || writer_.empty())) {
    slices_in_a_row_ = 0;
  } else if (is_open() && readable_ && ++slices_in_a_row_ % kMostSlicesInARow != 0) {
    work_planned_ = true;
    reactor_.work_next(socket_);
  } else {
    plan_work();
  }
  return bytes;
}

size_t Connection::read_some(size_t enough) {
  size_t bytes = 0;
  while (is_open() && readable_ && bytes < enough) {
    const size_t more = read_once();
    bytes += more;
    if (more == 0 || hung_up_) break;
  }
  if (reader_.attached_bytes() >= receipted_ + kReceiptBytes) {
    send_receipt();
    plan_send();
  }
  return bytes;
}

size_t Connection::read_once() {
  const bool peeks = !is_bulk() && !reader_.mid_frame() && !hung_up_ && short_reads_ == 0;
  if (!(peeks ? acks_.consume_if_due() : acks_.consume())) {
    end(Ending::kBroken);
    return 0;
  }
  const uint64_t attached = reader_.attached_bytes();
  const std::span<char> scratch = reactor_.scratch();
  std::span<char> buffer = reader_.next_buffer(
      short_reads_ > 0 && !reader_.mid_frame() ? scratch.first(kShortReadBytes) : scratch);
  if (peeks && !std::exchange(send_planned_, true)) reactor_.send_later(socket_);
  const ssize_t result =
      peeks ? acks_.peek(buffer) : recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (result < 0 && errno == EAGAIN) {
    readable_ = hung_up_ = false;
    return 0;
  }
  if (result <= 0) {
    if (result < 0) note_error(errno);
    end(result == 0 && has_parted() ? Ending::kOrderly : Ending::kBroken);
    return 0;
  }
  const auto bytes = static_cast<size_t>(result);
  // A short read has drained the socket, and the next byte brings a new edge.
  readable_ = hung_up_ || bytes == buffer.size();
  last_moved_ = last_heard_ = reactor_.now();
  read_ += bytes;
  if (short_reads_ > 0) --short_reads_;
  if (!reader_.received(
          buffer.first(bytes), [&](Packet&& got) { deliver(std::move(got)); },
          [&](Packet& got, Value& attachment) { place(got, attachment); })) {
    end(Ending::kBroken);
  }
  if (reader_.attached_bytes() > attached) short_reads_ = kShortReads;
  return bytes;
}

void Connection::place(Packet& packet, Value& attachment) const {
  auto* envelope = std::get_if<Envelope>(&packet);
  auto* piece = std::get_if<Piece>(
      envelope != nullptr ? std::get_if<TransferMessage>(&envelope->message) : nullptr);
  if (piece == nullptr || !on.room_for) return;
  const Value room = on.room_for(*piece);
  if (room.bytes().size() == attachment.size()) piece->bytes = attachment = room;
}

void Connection::deliver(Packet&& packet) {
  if (!is_open()) return;
  acks_.on_frame();
  // A guest's caller may keep its values for ever, so they must not use up the reserve.
  if (auto* answer = std::get_if<GuestOutcome>(&packet)) {
    const Value& value = answer->outcome.value;
    if (value.is_refused() || (value.size() > 0 && reserve::is_critical())) {
      answer->outcome = {Status::kUnavailable};
    }
  }
  if (const auto* roster = std::get_if<EncodedRoster>(&packet);
      roster != nullptr && roster->bytes.is_refused()) {
    end(Ending::kBroken);
  } else if (const auto* receipt = std::get_if<ReadReceipt>(&packet)) {
    loans_.on_receipt(receipt->position);
  } else if (std::holds_alternative<Goodbye>(packet)) {
    heard_goodbye_ = true;
    say_goodbye();
    if (has_parted()) shutdown(socket_.get(), SHUT_WR);
  } else if (on.packet) {
    on.packet(std::move(packet));
  }
}

void Connection::on_deadline() {
  if (stage_ == Stage::kAwaitingAnswer && !given_up_) {
    keep_dial_alive();
  } else if (is_open() && !given_up_ && reactor_.now() < last_moved_ + kGoodbyeSilence) {
    deadline_.set(last_moved_ + kGoodbyeSilence);
  } else {
    end(at_deadline_);
  }
}

void Connection::note_error(int error) {
  (error == ECONNRESET || error == EPIPE ? was_reset_ : was_cut_) = true;
}

void Connection::end(Ending ending) {
  if (stage_ == Stage::kClosed) return;
  close();
  if (on.ended) on.ended(ending);
}

void Connection::close() {
  stage_ = Stage::kClosed;
  deadline_.cancel();
  acks_.consume();  // Unread bytes would turn the close into a reset.
  reactor_.forget(socket_);
  socket_.reset();
  loans_.write_off_all();
}

}  // namespace holdfast::core
