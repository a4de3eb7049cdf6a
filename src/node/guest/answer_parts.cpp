#include "node/guest/answer_parts.h"

#include "base/checksum.h"

namespace holdfast::core {

bool OfferedParts::is_worth_offering(const AnswerPart& part) {
  return part.whole_size > 2 * kCacheStepBytes && part.whole_digest != 0 && part.bytes.large();
}

// A read that is tried again may find another value, or the same one cut into other rows. It may
// also receive a part again, in other memory.
std::optional<BlockHandle> OfferedParts::advance(GuestLink& link, const AnswerPart& part) {
  if (!has_begun()) {
    size_ = part.whole_size;
    digest_ = part.whole_digest;
    part_size_ = part.bytes.size();
  }
  if (part.whole_size != size_ || part.whole_digest != digest_ || part.bytes.size() != part_size_) {
    return std::nullopt;
  }
  std::optional<BlockHandle> handle;
  const auto [entry, is_new] = parts_.try_emplace(part.offset);
  Offered& offered = entry->second;
  if (is_new) {
    handle = link.offer_filling(part.bytes);
    offered = {handle->block, part.bytes};
  }
  if (offered.filling.bytes().data() != part.bytes.bytes().data()) return std::nullopt;
  link.on_filled(offered.block, part.received);
  if (part.received == part.bytes.size()) {
    finished_bytes_ += std::exchange(offered.filling, {}).size();
  }
  if (handle) handle->ready = part.received;
  return handle;
}

bool OfferedParts::finish(GuestLink& link, const Value& answer) {
  for (const auto& [offset, offered] : std::exchange(parts_, {})) {
    if (offered.filling.size() > 0) link.on_abandoned(offered.block);
  }
  return has_begun() && finished_bytes_ >= size_ && answer.size() == size_ &&
         answer.digest() == digest_;
}

bool JoinedParts::allocate() {
  if (whole_.size() == 0) {
    whole_ = Value::or_refused(size_, [&] { return Value::uninitialized(size_, 0); });
  }
  return !has_failed();
}

// A part that is all of the answer keeps its own memory.
Value JoinedParts::place_for(uint32_t offset, uint32_t bytes) {
  const bool fits = bytes < size_ && uint64_t{offset} + bytes <= size_;
  return fits && allocate() ? whole_.slice(offset, bytes) : Value();
}

void JoinedParts::add(uint32_t offset, const Value& part) {
  arrived_bytes_ += part.size();
  if (part.is_refused() || offset >= size_) {
    whole_ = Value::refused(size_);
  } else if (part.size() == size_) {
    whole_ = part;
  } else if (allocate()) {
    const std::span<char> rest = whole_.writable().subspan(offset);
    if (part.bytes().data() != rest.data()) part.bytes().copy(rest.data(), rest.size());
  }
}

// Each part has been checked against its own checksum, so the whole needs no second pass.
Value JoinedParts::take(uint64_t digest) {
  if (!has_failed()) whole_.set_digest(digest);
  return std::move(whole_);
}

}  // namespace holdfast::core
