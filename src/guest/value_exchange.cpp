#include "guest/value_exchange.h"

namespace holdfast::core {
namespace {

// Parts of a value are copies, so only a few are under way however fast the link is.
constexpr size_t kMostCopiedBytes = 8 * kCacheStepBytes;

}  // namespace

ValueOffer ValueExchange::offer(uint64_t number, Value value) {
  const ValueOffer offer{value.size(), value.checksum()};
  outgoing_[number] = {std::move(value)};
  return offer;
}

void ValueExchange::fetch(uint64_t number, ValueOffer offer) {
  incoming_[number] = {offer};
  to_pull_.push_back(number);
  pull();
}

void ValueExchange::drop(uint64_t number) {
  outgoing_.erase(number);
  incoming_.erase(number);
}

// A value that the credit covers comes whole, and is not copied.
void ValueExchange::pull() {
  while (!to_pull_.empty()) {
    const auto found = incoming_.find(to_pull_.front());
    if (found == incoming_.end() || found->second.pulled == found->second.offer.size) {
      to_pull_.pop_front();
      continue;
    }
    Incoming& incoming = found->second;
    const uint64_t room = credit_.room(reactor_.now());
    uint64_t bytes = incoming.offer.size - incoming.pulled;
    if (incoming.pulled > 0 || bytes > room) {
      if (room < RateWindow::kLeastBytes / 2 || credit_.taken() >= kMostCopiedBytes) return;
      bytes = std::min({bytes, room, uint64_t{kCacheStepBytes}});
    }
    incoming.pulled += bytes;
    credit_.take(bytes, reactor_.now());
    connection_.send(GuestPull{found->first, bytes});
  }
}

// Every pull is answered, as that returns its credit.
void ValueExchange::on(const GuestPull& pull) {
  GuestPiece piece{pull.number};
  if (const auto found = outgoing_.find(pull.number); found != outgoing_.end()) {
    auto& [value, sent] = found->second;
    const std::string_view bytes = value.bytes().substr(sent, pull.bytes);
    piece.bytes = bytes.size() == value.size() ? value : Value::copy_of(bytes);
    sent += bytes.size();
    if (sent == value.size()) outgoing_.erase(found);
  }
  connection_.send(std::move(piece));
}

std::optional<Value> ValueExchange::on(GuestPiece&& piece) {
  credit_.give_back(reactor_.now());
  std::optional<Value> whole;
  if (const auto found = incoming_.find(piece.number); found != incoming_.end()) {
    whole = add(found->second, std::move(piece.bytes));
    if (whole) incoming_.erase(found);
  }
  pull();
  return whole;
}

std::optional<Value> ValueExchange::add(Incoming& incoming, Value&& piece) {
  const ValueOffer offer = incoming.offer;
  const std::string_view bytes = piece.bytes();
  if (bytes.empty() || bytes.size() > offer.size - incoming.filled) {
    return Value::refused(offer.size);
  }
  if (bytes.size() == offer.size) return std::move(piece);
  if (incoming.filled == 0) {
    incoming.value = Value::or_refused(
        offer.size, [&] { return Value::uninitialized(offer.size, offer.checksum); });
    if (incoming.value.is_refused()) return incoming.value;
    incoming.hash = std::make_unique<RunningHash>();
  }
  bytes.copy(incoming.value.writable().subspan(incoming.filled).data(), bytes.size());
  incoming.hash->add(bytes);
  incoming.filled += bytes.size();
  if (incoming.filled < offer.size) return std::nullopt;
  const bool intact = static_cast<uint32_t>(incoming.hash->result()) == offer.checksum;
  return intact ? std::move(incoming.value) : Value::refused(offer.size);
}

}  // namespace holdfast::core
