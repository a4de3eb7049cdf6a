#include "protocol/storage/row.h"

#include <xxhash.h>

#include <cstring>

#include "wire/encoder.h"

namespace holdfast::core {
namespace {

// Placement hashes keys too. With the same hash, a range's keys would crowd into few positions.
constexpr uint64_t kPositionSeed = 0x706F736974696F6E;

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
  const Generation generation = generation_of(version);
  const std::array<uint64_t, 4> numbers{key.size() + (value.is_head() ? kHeadFlag : 0),
                                        value.size(), generation.value,
                                        version - make_version(generation, 0)};
  const std::string_view packed = value.size() <= kMaxPackedBytes ? value.bytes() : "";
  const uint32_t word = value.checksum();

  Measurer measurer;
  put(measurer, numbers);
  Record record(sizeof word + measurer.total + key.size() + packed.size());
  std::memcpy(record.data(), &word, sizeof word);
  Writer writer{record.data() + sizeof word};
  put(writer, numbers);
  writer.raw(key);
  writer.raw(packed);
  return record;
}

Row::Row(const char* record, const Value* shared_values)
    : record_(record), shared_values_(shared_values) {
  std::memcpy(&word_, record, sizeof word_);
  const char* next = record + sizeof word_;
  const size_t key_size = read_varint(next);
  value_size_ = read_varint(next);
  const Generation generation{static_cast<uint32_t>(read_varint(next))};
  version_ = make_version(generation, read_varint(next));
  is_head_ = key_size >= kHeadFlag;
  key_ = {next, key_size % kHeadFlag};
}

std::optional<StripeName> Row::stripe() const {
  const std::optional<Head> found = head();
  return found ? std::optional(found->name) : std::nullopt;
}

Value Row::value() const {
  if (!packed()) return shared_values_[word_];
  Value value = Value::uninitialized(value_size_, word_);
  std::copy_n(key_.data() + key_.size(), value_size_, value.writable().data());
  if (is_head_) value.mark_as_head();
  return value;
}

}  // namespace holdfast::core
