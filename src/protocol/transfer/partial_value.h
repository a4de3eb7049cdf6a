#pragma once

#include <memory>

#include "base/checksum.h"
#include "wire/transfer_messages.h"

namespace holdfast::core {

// The first bytes of a value that arrives in pieces, and their hash. It has no memory at first.
class PartialValue {
 public:
  PartialValue() = default;
  // A value that has arrived before. Its last byte counts as missing, because an origin that never
  // sends that byte tells its caller that the write has not happened.
  static PartialValue all_but_last_byte(Value whole);

  // Returns false if there is no memory for the value. It uses `place` if that has the right size.
  bool allocate(const BlockHandle& handle, Value place = {});
  // Whether the piece has the next byte. It may overlap earlier ones.
  [[nodiscard]] bool is_continued_by(const Piece& piece) const;
  // Where a driver may receive that piece in place; else no bytes.
  [[nodiscard]] Value room_for(const Piece& piece) const;
  void add(const Piece& piece);

  [[nodiscard]] const Value& value() const { return value_; }
  [[nodiscard]] uint32_t received() const { return received_; }
  [[nodiscard]] bool is_whole() const { return received_ > 0 && received_ == value_.size(); }
  // Whether a whole value has the hash that its sender gave.
  [[nodiscard]] bool is_intact() const;

 private:
  Value value_;
  // Null if the bytes were checked before. Others may then share them, so they are not written.
  std::unique_ptr<RunningHash> hash_;
  uint32_t received_ = 0;
};

}  // namespace holdfast::core
