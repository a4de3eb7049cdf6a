#pragma once

#include <string>
#include <vector>

#include "node/runtime/endpoint.h"
#include "wire/cut_terms.h"

namespace holdfast::core {

// One instant of the store, which the primaries keep under `name` until their ranges are released
// or this is destroyed. replication/cuts.h says why it is one instant.
class StoreCut {
 public:
  // `on_step` runs between the tries of take(), and may throw.
  StoreCut(Endpoint& endpoint, std::string name, size_t ranges, std::function<void()> on_step = {})
      : endpoint_(endpoint),
        name_(std::move(name)),
        versions_(ranges),
        owners_(ranges),
        on_step_(std::move(on_step)) {}
  StoreCut(const StoreCut&) = delete;
  StoreCut& operator=(const StoreCut&) = delete;
  ~StoreCut();

  void release(std::span<const RangeId> ranges);  // Lets their primaries drop it.
  void forget() { attempt_ = 0; }                 // Every range has been released.
  // Throws SnapshotError. `cuts_lost` is how many this save has taken in vain. While other saves
  // have all of a range's cuts it waits, as each of those either advances or fails.
  void take(Duration patience, uint32_t cuts_lost);
  // The member that keeps the range's cut, as the value of an Op::kSnapshot.
  [[nodiscard]] const Value& owner_of(RangeId range) const { return owners_[range.value]; }
  [[nodiscard]] Version version_of(RangeId range) const { return versions_[range.value]; }

 private:
  enum class Attempt : uint8_t { kTaken, kFailed, kCrowdedOut };

  std::vector<Outcome> ask_all(Op op, const std::function<Value(uint32_t)>& value_for = {});
  void await_every_range(Duration patience);
  Attempt attempt(const CutTerms& terms);
  void drop_attempts();
  void make_way(uint32_t turns_missed);

  Endpoint& endpoint_;
  std::string name_;
  std::vector<Version> versions_;
  std::vector<Value> owners_;
  std::function<void()> on_step_;
  uint64_t attempt_ = 0;
};

// Throws SnapshotError if the outcome says that the job has closed.
void refuse_if_closed(const Outcome& outcome);

}  // namespace holdfast::core
