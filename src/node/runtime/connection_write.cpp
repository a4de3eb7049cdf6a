// How a connection's queued frames get into its socket.
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "node/runtime/connection.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

// Larger than a slice of reading, as lending pages costs a fraction of copying them.
constexpr size_t kWriteSliceBytes = size_t{1} << 20;
constexpr size_t kMaxPieces = 32;

// One slice of writing. Short runs of bytes are gathered, and share a system call.
class SliceWriter {
 public:
  explicit SliceWriter(const Descriptor& socket) : socket_(socket) {}

  void add(std::string_view bytes) {
    if (bytes.empty()) return;
    pieces_[count_++] = {const_cast<char*>(bytes.data()), bytes.size()};
    gathered_ += bytes.size();
  }

  // Returns whether the socket took all that was gathered.
  bool flush(int flags) {
    if (count_ == 0) return true;
    const msghdr message{.msg_iov = pieces_.data(), .msg_iovlen = count_};
    flags |= MSG_NOSIGNAL;
    const ssize_t result =
        std::exchange(count_, 0) == 1
            ? ::send(socket_.get(), pieces_[0].iov_base, pieces_[0].iov_len, flags)
            : sendmsg(socket_.get(), &message, flags);
    has_failed = result < 0 && errno != EAGAIN;
    sent += static_cast<size_t>(std::max<ssize_t>(result, 0));
    return result == static_cast<ssize_t>(std::exchange(gathered_, 0));
  }

  size_t sent = 0;
  bool has_failed = false;

 private:
  const Descriptor& socket_;
  std::array<iovec, kMaxPieces + 1> pieces_;
  size_t count_ = 0;
  size_t gathered_ = 0;
};

}  // namespace

size_t Connection::write_some() {
  if (!is_open() || !writable_ || writer_.empty()) return 0;
  send_receipt();
  std::array<iovec, kMaxPieces> pieces;
  const size_t count = writer_.gather(pieces);
  PageLender& lender = reactor_.lender();
  SliceWriter out(socket_);
  size_t wanted = 0;
  for (size_t index = 0; index < count && wanted < kWriteSliceBytes && writable_; ++index) {
    std::string_view bytes(static_cast<const char*>(pieces[index].iov_base),
                           std::min(pieces[index].iov_len, kWriteSliceBytes));
    wanted += bytes.size();
    const Value& value = writer_.attachment(index);
    if (const auto pages = value.large() ? lender.lendable(bytes) : ""; !pages.empty()) {
      const auto head = static_cast<size_t>(pages.data() - bytes.data());
      out.add(bytes.substr(0, head));
      writable_ = out.flush(MSG_MORE);
      if (!writable_) break;
      loans_.add(value, written_ + wanted);
      const bool more_follows =
          head + pages.size() < bytes.size() || (index + 1 < count && wanted < kWriteSliceBytes);
      const size_t lent = lender.send(socket_, pages, more_follows, reactor_.scratch());
      out.sent += lent;
      bytes.remove_prefix(head + lent);
    }
    out.add(bytes);
  }
  writable_ = writable_ && out.flush(0);
  if (out.has_failed) {
    note_error(errno);
    // What the peer sent before it went is still to be read. The reading side ends it.
    readable_ = hung_up_ = true;
    plan_work();
  }
  if (out.sent == 0) return 0;
  last_moved_ = reactor_.now();
  written_ += out.sent;
  writer_.consume(out.sent);
  // On the bulk lane an offer, a pull or a piece follows nearly every message.
  is_bulk() ? delay_acks(socket_) : acks_.on_sent();
  // The end of the stream tells the peer that all of its packets have been read.
  if (has_parted()) shutdown(socket_.get(), SHUT_WR);
  if (writable_ && !writer_.empty()) plan_work();
  return out.sent;
}

void Connection::send_receipt() {
  if (receipted_ == reader_.attached_bytes() || said_goodbye_) return;
  receipted_ = reader_.attached_bytes();
  writer_.push(Packet(ReadReceipt{read_}));
}

}  // namespace holdfast::core
