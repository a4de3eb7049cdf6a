#include "protocol/transfer/partial_value.h"

namespace holdfast::core {

PartialValue PartialValue::all_but_last_byte(Value whole) {
  PartialValue partial;
  partial.received_ = static_cast<uint32_t>(whole.size() - 1);
  partial.value_ = std::move(whole);
  return partial;
}

bool PartialValue::allocate(const BlockHandle& handle, Value place) {
  if (value_.size() > 0) return true;
  Value value = Value::or_refused(handle.size, [&] {
    if (place.bytes().size() != handle.size) {
      return Value::uninitialized(handle.size, handle.checksum, handle.kept);
    }
    place.set_digest(handle.checksum);
    return std::move(place);
  });
  if (value.is_refused()) return false;
  if (handle.digest != 0) value.set_digest(handle.digest);
  hash_ = std::make_unique<RunningHash>();
  value_ = std::move(value);
  return true;
}

bool PartialValue::is_continued_by(const Piece& piece) const {
  const uint64_t reach = piece.offset + piece.bytes.size();
  return piece.offset <= received_ && reach > received_ && reach <= value_.size();
}

Value PartialValue::room_for(const Piece& piece) const {
  return hash_ != nullptr ? value_.slice(piece.offset, piece.bytes.size()) : Value();
}

void PartialValue::add(const Piece& piece) {
  const auto reach = static_cast<uint32_t>(piece.offset + piece.bytes.size());
  if (hash_ != nullptr) {
    Value room = value_.slice(received_, reach - received_);
    const Value fresh = piece.bytes.slice(received_ - piece.offset, room.bytes().size());
    if (fresh.bytes().data() != room.bytes().data()) {
      fresh.bytes().copy(room.writable().data(), room.bytes().size());
    }
    hash_->add(room.bytes());
  }
  received_ = reach;
}

bool PartialValue::is_intact() const {
  if (hash_ == nullptr || value_.bytes().empty()) return true;
  return static_cast<uint32_t>(hash_->result()) == value_.checksum();
}

}  // namespace holdfast::core
