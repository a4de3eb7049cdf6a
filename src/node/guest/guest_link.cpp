#include "node/guest/guest_link.h"

#include "node/runtime/socket.h"

namespace holdfast::core {

GuestLink::GuestLink(const Reactor& reactor, Connection& connection, End end)
    : reactor_(reactor),
      connection_(connection),
      self_{Rank{end == End::kGuest ? 0U : 1U}},
      peer_{Rank{end == End::kGuest ? 1U : 0U}},
      round_trip_(remote_round_trip(connection.socket())) {
  connection.on.room_for = [this](const Piece& piece) { return receiver_.room_for(peer_, piece); };
}

bool GuestLink::fetch(const BlockHandle& handle, BlockReceiver::Claim claim) {
  if (handle.source != peer_ || handle.block.first_sender != peer_ || handle.is_referral() ||
      handle.size < kLargeValueBytes || handle.size > kMaxValueBytes ||
      handle.kept != handle.size || handle.ready > handle.size) {
    return false;
  }
  receiver_.fetch(handle, std::move(claim));
  return true;
}

void GuestLink::on(Envelope&& envelope) {
  const auto* message = std::get_if<TransferMessage>(&envelope.message);
  if (const auto* pull = std::get_if<Pull>(message)) {
    sender_.on(peer_, *pull);
  } else if (const auto* release = std::get_if<Release>(message)) {
    sender_.on(peer_, *release);
  } else if (const auto* piece = std::get_if<Piece>(message)) {
    receiver_.on(peer_, *piece);
  } else if (const auto* ready = std::get_if<Ready>(message)) {
    receiver_.on(peer_, *ready);
  }
}

void GuestLink::ask_to_read(const std::string& node) {
  if (!node.empty() && round_trip_ == Duration{}) connection_.send(GuestReads{node});
}

void GuestLink::on(const PieceAt& located) {
  if (located.bytes > kMaxValueBytes) return;
  Piece piece{located.block, located.offset, Value::hollow({}, located.bytes)};
  piece.bytes = receiver_.room_for(peer_, piece);
  if (piece.bytes.size() != located.bytes) {
    piece.bytes =
        Value::or_refused(located.bytes, [&] { return Value::uninitialized(located.bytes, 0); });
  }
  if (read_memory(located.place, piece.bytes.writable())) return receiver_.on(peer_, piece);
  connection_.send(GuestReads{});
  send(peer_, Pull{piece.block});  // The answer makes the receiver pull the missing pieces again.
}

void GuestLink::send(Member /*to*/, Message&& message) {
  const auto* piece = std::get_if<Piece>(std::get_if<TransferMessage>(&message));
  if (piece != nullptr && may_read_) {
    const std::string_view bytes = piece->bytes.bytes();
    connection_.send(PieceAt{piece->block, piece->offset, static_cast<uint32_t>(bytes.size()),
                             mark_.place_of(bytes.data())});
  } else {
    connection_.send(Envelope{{}, std::move(message)});
  }
}

}  // namespace holdfast::core
