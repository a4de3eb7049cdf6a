#include "guest/guest_link.h"

#include "runtime/socket.h"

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
  if (handle.source != peer_ || handle.block.first_sender != peer_ || handle.is_referral ||
      handle.size < kLargeValueBytes || handle.size > kMaxValueBytes ||
      handle.kept != handle.size || handle.ready != handle.size) {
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

void GuestLink::send(Member /*to*/, Message&& message) {
  connection_.send(Envelope{{}, std::move(message)});
}

}  // namespace holdfast::core
