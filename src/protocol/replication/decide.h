#pragma once

#include "base/counter.h"
#include "wire/replication_messages.h"
#include "wire/request_messages.h"

namespace holdfast::core {

// A key as the writes ordered so far leave it.
struct KeyState {
  Version version = 0;
  size_t size = 0;
  int64_t count = 0;        // If it has a counter's size.
  Version guard = 0;        // The version of its guard. Only kPutGuarded needs it.
  bool is_damaged = false;  // The count does not match its checksum.
};

// The length of a user's log after an entry with Effect::kStoreRecord.
Value length_after(const Entry& entry);

// What a write does to a key in state `current`, if ordered with version `version`.
// Fills the entry's result, effect and value.
void decide(const Request& request, const KeyState& current, Version version, Entry& entry);

}  // namespace holdfast::core
