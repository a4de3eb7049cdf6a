#include "protocol/storage/prefix_tally.h"

namespace holdfast::core {

PrefixTally::PrefixTally(std::span<const PrefixLimit> limits, uint32_t copies) : copies_(copies) {
  for (const PrefixLimit& limit : limits) sums_.push_back({limit.prefix});
}

uint32_t PrefixTally::prefixes_of(std::string_view key) const {
  uint32_t mask = 0;
  for (size_t index = 0; index < sums_.size(); ++index) {
    if (key.starts_with(sums_[index].prefix)) mask |= 1U << index;
  }
  return mask;
}

int64_t PrefixTally::cost_of(size_t row_bytes, const std::optional<Head>& head) const {
  const size_t fragments = head ? head->rows.size() * head->fragment_bytes() : 0;
  return static_cast<int64_t>((row_bytes + kRowOverheadBytes) * copies_ + fragments);
}

int64_t PrefixTally::cost_of(std::string_view key, const Value& value) const {
  return cost_of(key.size() + value.size(), head_in(value));
}

int64_t PrefixTally::cost_of(const std::optional<Row>& row) const {
  return row ? cost_of(row->key().size() + row->value_size(), row->head()) : 0;
}

void PrefixTally::add(Change change) {
  for (size_t index = 0; index < sums_.size(); ++index) {
    if (change.concerns(index)) sums_[index].bytes += change.bytes;
  }
}

}  // namespace holdfast::core
