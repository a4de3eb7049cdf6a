#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "wire/call.h"

namespace holdfast::core {

// The bytes of a value that a get or a wait asks for, if its `value` holds one of these: runs at
// regular strides, and then the value's last bytes. Runs are clipped to the bytes before that tail.
//
// Each byte is taken at most once, in rising order. So any contiguous piece of the value can be cut
// by itself, and the pieces' excerpts, joined in order, are the excerpt of the whole.
//
// In an answer that is cut, Outcome::number is the size of the whole value. A rank may always
// answer with the whole value instead, and leave that 0. The caller then cuts it.
struct Excerpt {
  struct Axis {
    int64_t count = 0;
    int64_t stride = 0;  // In bytes. At least what the axes after it span.
    HOLDFAST_FIELDS(count, stride)
  };

  int64_t start = 0;  // Of the first run. Negative if the value is a later chunk of an array.
  int64_t run_bytes = 0;
  absl::InlinedVector<Axis, 3> axes;  // Outermost first. With none, there is one run.
  uint32_t tail_bytes = 0;
  bool is_from_end = false;  // `start` counts from the value's end, and stops at its first byte.
  HOLDFAST_FIELDS(start, run_bytes, axes, tail_bytes, is_from_end)

  // Up to `size` bytes from `offset`, which counts from the end if it is negative.
  static Excerpt of_range(int64_t offset, uint64_t size);
  // Nothing if the read wants the whole value, or its excerpt is malformed.
  static std::optional<Excerpt> asked_by(const Value& encoded);

  [[nodiscard]] uint64_t most_bytes() const;  // That it takes of any value.
  // How many bytes it takes before `position`, of a value of `whole_bytes`.
  [[nodiscard]] uint64_t bytes_before(uint64_t position, uint64_t whole_bytes) const;
  // What it takes of `piece`, which lies at `offset` in a value of `whole_bytes`.
  [[nodiscard]] Value cut(std::string_view piece, uint64_t offset, uint64_t whole_bytes) const;
  // Whether what it takes of `stored` from `begin` to `end` is undamaged. That lies at `offset`.
  [[nodiscard]] bool is_intact_in(const Value& stored, uint64_t offset, uint64_t begin,
                                  uint64_t end, uint64_t whole_bytes) const;
  // Cuts a read's answer, unless that has been done. Without memory for it, that is kUnavailable.
  void apply_to(Outcome& answer) const;
};

// These two are for the answer to a get or a wait.
inline bool is_excerpt(const Outcome& answer) { return answer.number != 0; }
inline uint64_t whole_size(const Outcome& answer) {
  return is_excerpt(answer) ? answer.number : answer.value.size();
}

}  // namespace holdfast::core
