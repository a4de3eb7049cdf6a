#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "client/recipes/array_head.h"
#include "protocol/flow/answer_sizes.h"

namespace holdfast::core {

// The heads that this process last found under like keys, such as "member/7" and "member/8". With
// one, a slice can be asked for without first asking for the shape. The answer has the real head
// too, so a wrong guess costs only a round trip. Thread-safe.
class RecentHeads {
 public:
  // Nothing if the last two shapes differed, as a wrong guess may ask for many bytes.
  std::optional<ArrayHead> guess(std::string_view key) {
    const std::scoped_lock lock(mutex_);
    const auto found = last_.find(hash_without_digits(key));
    if (found == last_.end() || !found->second.is_steady) return std::nullopt;
    return found->second.head;
  }

  void note(std::string_view key, const ArrayHead& head) {
    const std::scoped_lock lock(mutex_);
    if (last_.size() >= kMostKinds) last_.clear();
    const auto [place, is_new] = last_.try_emplace(hash_without_digits(key));
    place->second = {head, is_new || place->second.head.shape == head.shape};
  }

 private:
  static constexpr size_t kMostKinds = 1024;

  struct Seen {
    ArrayHead head;
    bool is_steady = false;
  };

  std::mutex mutex_;
  absl::flat_hash_map<size_t, Seen> last_;
};

}  // namespace holdfast::core
