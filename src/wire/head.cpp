#include "wire/head.h"

#include "wire/codec.h"

namespace holdfast::core {

Value value_of(const Head& head) {
  Value value = encode_value(head);
  value.mark_as_head();
  return value;
}

std::optional<Head> head_in(const Value& value) {
  std::optional<Head> head = value.is_head() ? decode_value<Head>(value) : std::nullopt;
  if (head && !head->is_well_formed()) head.reset();
  return head;
}

size_t whole_size_of(const Value& value) {
  const std::optional<Head> head = head_in(value);
  return head ? head->size : value.size();
}

}  // namespace holdfast::core
