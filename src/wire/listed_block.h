#pragma once

#include "wire/codec.h"
#include "wire/head.h"

namespace holdfast::core {

// Stands for a block in a page of Op::kExport, so that one which is saved already is not gathered.
struct ListedBlock {
  uint32_t size = 0;
  uint32_t checksum = 0;  // These two are as in Value.
  uint64_t digest = 0;
  HOLDFAST_FIELDS(size, checksum, digest)
};

// What such a page has for a stored value. It is marked as a head, which no user's value can be.
inline Value as_listed(Value stored) {
  if (!stored.is_head() && !stored.is_block()) return stored;
  ListedBlock block{static_cast<uint32_t>(stored.size()), stored.checksum(), stored.digest()};
  if (const std::optional<Head> head = head_in(stored)) {
    block = {head->size, head->checksum, head->digest};
  }
  Value listed = encode_value(block);
  listed.mark_as_head();
  return listed;
}

inline std::optional<ListedBlock> listed_block_in(const Value& value) {
  return value.is_head() ? decode_value<ListedBlock>(value) : std::nullopt;
}

}  // namespace holdfast::core
