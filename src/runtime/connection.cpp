#include "runtime/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/memory_reserve.h"
#include "runtime/socket.h"

namespace holdfast::core {
namespace {

// The most that one connection sends before the others have their turn.
constexpr size_t kSliceBytes = size_t{256} << 10;
constexpr size_t kMaxPieces = 32;

// Shortens `pieces` to one slice, and returns its length.
size_t cut_slice(std::span<iovec>& pieces) {
  size_t bytes = 0;
  size_t count = 0;
  for (; count < pieces.size() && bytes < kSliceBytes; ++count) {
    pieces[count].iov_len = std::min(pieces[count].iov_len, kSliceBytes);
    bytes += pieces[count].iov_len;
  }
  pieces = pieces.first(count);
  return bytes;
}

ssize_t send_pieces(const Descriptor& socket, std::span<iovec> pieces) {
  if (pieces.size() == 1) {
    return ::send(socket.get(), pieces[0].iov_base, pieces[0].iov_len, MSG_NOSIGNAL);
  }
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return sendmsg(socket.get(), &message, MSG_NOSIGNAL);
}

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

void Connection::say_goodbye() {
  if (std::exchange(said_goodbye_, true)) return;
  send(Goodbye{});
  deadline_.set_after(kGoodbyeSilence);
}

void Connection::give_up() {
  said_goodbye_ = given_up_ = true;
  deadline_.set(reactor_.now());
}

bool Connection::is_retransmitting() const { return is_backing_off(socket_); }

void Connection::on_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) hung_up_ = true;
  if ((events & EPOLLIN) != 0 || hung_up_) readable_ = true;
  if ((events & EPOLLOUT) != 0) writable_ = true;
  if (!is_open()) greet();
  if (!is_open()) return;
  if (readable_ && !is_bulk()) read_some();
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
  work_planned_ = false;
  size_t bytes = read_some();
  bytes += write_some();
  if (readable_) plan_work();
  return bytes;
}

size_t Connection::read_some() {
  if (!is_open() || !readable_) return 0;
  if (!acks_.consume()) {
    end(Ending::kBroken);
    return 0;
  }
  const std::span<char> buffer = reader_.next_buffer(reactor_.scratch());
  const bool peeks = !is_bulk() && !reader_.mid_frame();
  if (peeks && !std::exchange(send_planned_, true)) reactor_.send_later(socket_);
  const ssize_t result =
      peeks ? acks_.peek(buffer) : recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (result < 0 && errno == EAGAIN) {
    readable_ = hung_up_ = false;
    return 0;
  }
  if (result <= 0) {
    end(result == 0 && has_parted() ? Ending::kOrderly : Ending::kBroken);
    return 0;
  }
  const auto bytes = static_cast<size_t>(result);
  // A short read has drained the socket, and the next byte brings a new edge.
  readable_ = hung_up_ || bytes == buffer.size();
  last_moved_ = last_heard_ = reactor_.now();
  if (!reader_.received(
          buffer.first(bytes), [&](Packet&& got) { deliver(std::move(got)); },
          [&](Packet& got, Value& attachment) { place(got, attachment); })) {
    end(Ending::kBroken);
  }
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
  } else if (std::holds_alternative<Goodbye>(packet)) {
    heard_goodbye_ = true;
    say_goodbye();
    if (has_parted()) shutdown(socket_.get(), SHUT_WR);
  } else if (on.packet) {
    on.packet(std::move(packet));
  }
}

size_t Connection::write_some() {
  if (!is_open() || !writable_ || writer_.empty()) return 0;
  std::array<iovec, kMaxPieces> room;
  std::span<iovec> pieces = std::span(room).first(writer_.gather(room));
  const size_t wanted = cut_slice(pieces);
  const ssize_t result = send_pieces(socket_, pieces);
  if (result < 0) {
    writable_ = false;
    if (errno != EAGAIN) {
      // What the peer sent before it went is still to be read. The reading side ends it.
      readable_ = hung_up_ = true;
      plan_work();
    }
    return 0;
  }
  const auto bytes = static_cast<size_t>(result);
  last_moved_ = reactor_.now();
  writer_.consume(bytes);
  if (!is_bulk()) acks_.on_sent();
  writable_ = bytes == wanted;
  // The end of the stream tells the peer that all of its packets have been read.
  if (has_parted()) shutdown(socket_.get(), SHUT_WR);
  if (writable_ && !writer_.empty()) plan_work();
  return bytes;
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
}

}  // namespace holdfast::core
