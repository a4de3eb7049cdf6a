#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

namespace holdfast::core {

// The positions that a log's handle has given to its program. A position does not say which log of
// that name it is of, so one of an erased log could trim the next. Thread-safe.
class GivenPositions {
 public:
  // With `read_from`, the records from there to `end` were read.
  void note(int64_t tag, int64_t end, int64_t read_from = INT64_MAX) {
    if (end == 0 || end == read_from) return;
    const std::scoped_lock lock(mutex_);
    if (tag != tag_) {
      erased_end_ = std::max(erased_end_, end_);
      end_ = read_to_ = 0;
    }
    tag_ = tag;
    end_ = std::max(end_, end);
    if (read_from <= read_to_) read_to_ = std::max(read_to_, end);
  }

  [[nodiscard]] bool may_trim(int64_t tag, int64_t before) {
    const std::scoped_lock lock(mutex_);
    if (before == 0 || end_ == 0) return true;
    return tag == tag_ && read_to_ >= std::min(before, erased_end_);
  }

 private:
  std::mutex mutex_;
  int64_t tag_ = 0;         // Of the last log that was used,
  int64_t end_ = 0;         // the highest position of it,
  int64_t read_to_ = 0;     // and how far it has been read from 0.
  int64_t erased_end_ = 0;  // The highest position of any earlier one.
};

}  // namespace holdfast::core
