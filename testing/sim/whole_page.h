#pragma once

#include <absl/functional/function_ref.h>

#include "wire/call.h"
#include "wire/listed_block.h"

namespace holdfast::core {

// Makes the calls by which a snapshot's writer reads the page after `before`, and its blocks.
// Returns the first failure, or else the page with each block in its place. `ask` gets the
// operation, its argument and its value.
inline Outcome read_whole_page(absl::FunctionRef<Outcome(Op, uint64_t, const Value&)> ask,
                               const Page& before = {}) {
  Outcome outcome = ask(Op::kExport, before.next, Value::copy_of(before.next_key));
  std::optional<Page> page = decode_value<Page>(outcome.value);
  if (!page) return outcome;
  for (Item& item : page->items) {
    if (!listed_block_in(item.value)) continue;
    Outcome block = ask(Op::kExportBlock, 0, Value::copy_of(item.key));
    if (block.status != Status::kOk) return block;
    item.value = std::move(block.value);
  }
  outcome.value = encode_value(*page);
  return outcome;
}

}  // namespace holdfast::core
