#include "storage/row.h"

#include <xxhash.h>

#include <cstring>

#include "wire/encoder.h"

namespace holdfast::core {
namespace {

// Placement hashes keys too. With the same hash, a range's keys would crowd into few positions.
constexpr uint64_t kPositionSeed = 0x706F736974696F6E;

// A leaf can close the gaps between its records, but a shared value cannot move, and among freed
// ones it keeps about a page more than its size. From here on that is at most a quarter, for which
// the budget has room. Packing larger ones would only add copying.
constexpr size_t kLeastSharedBytes = size_t{16} << 10;

// Records are this process's own, so unlike the wire decoder this checks nothing.
uint64_t read_varint(const char*& next) {
  uint64_t number = 0;
  for (int shift = 0;; shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(*next++);
    number |= (byte & 0x7FU) << shift;
    if (byte < 0x80) return number;
  }
}

}  // namespace

uint64_t position_of(std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), kPositionSeed);
}

Row::Record Row::record_of(std::string_view key, Version version, const Value& value) {
  const bool packed = value.size() < kLeastSharedBytes && value.bytes().size() == value.size();
  const Generation generation = generation_of(version);
  const std::array<uint64_t, 4> numbers{2 * key.size() + (packed ? 1 : 0), value.size(),
                                        generation.value, version - make_version(generation, 0)};
  const uint32_t word = value.checksum();

  Measurer measurer;
  put(measurer, numbers);
  Record record{.packed = packed ? value.bytes() : ""};
  record.head.resize(sizeof word + measurer.total + key.size());
  std::memcpy(record.head.data(), &word, sizeof word);
  Writer writer{record.head.data() + sizeof word};
  put(writer, numbers);
  writer.raw(key);
  return record;
}

Row::Row(const char* record, const Value* shared_values)
    : record_(record), shared_values_(shared_values) {
  std::memcpy(&word_, record, sizeof word_);
  const char* next = record + sizeof word_;
  const size_t key_field = read_varint(next);
  packed_ = key_field % 2 == 1;
  value_size_ = read_varint(next);
  const Generation generation{static_cast<uint32_t>(read_varint(next))};
  version_ = make_version(generation, read_varint(next));
  key_ = {next, key_field / 2};
}

Value Row::value() const {
  if (!packed()) return shared_values_[word_];
  Value value = Value::uninitialized(value_size_, word_);
  std::copy_n(key_.data() + key_.size(), value_size_, value.writable().data());
  return value;
}

}  // namespace holdfast::core
