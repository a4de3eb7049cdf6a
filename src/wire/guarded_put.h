#pragma once

#include <optional>

#include "wire/call.h"
#include "wire/codec.h"

namespace holdfast::core {

// An Op::kPutGuarded of a small value may also depend on the version of the key itself. Its
// `argument` is then kMark, which is no version, and its `value` is this.
struct GuardedPutIf {
  static constexpr uint64_t kMark = UINT64_MAX;

  Version guard = 0;
  Version version = 0;
  std::string value;
  HOLDFAST_FIELDS(guard, version, value)

  static bool is_asked(Op op, uint64_t argument) {
    return op == Op::kPutGuarded && argument == kMark;
  }
};

inline Call guarded_put(std::string key, Value value, Version guard, std::optional<Version> own) {
  if (!own) return {Op::kPutGuarded, std::move(key), std::move(value), guard};
  return {Op::kPutGuarded, std::move(key),
          encode_value(GuardedPutIf{guard, *own, std::string(value.bytes())}), GuardedPutIf::kMark};
}

}  // namespace holdfast::core
