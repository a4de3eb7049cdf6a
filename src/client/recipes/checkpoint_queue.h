#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <list>
#include <mutex>
#include <set>

#include "client/recipes/checkpoint_buffer.h"
#include "client/recipes/checkpoints.h"

namespace holdfast::core {

// One handle's background puts, which one worker makes in order. Each belongs to the life in which
// it was started, however late it runs. Thread-safe.
class PutQueue {
 public:
  struct Place {
    int64_t step = 0;
    int64_t part = 0;
    auto operator<=>(const Place&) const = default;
  };
  struct Failed {
    Place place;
    std::exception_ptr cause;
    size_t others = 0;  // Later puts that were given up, or have failed too.
  };

  explicit PutQueue(Checkpoints& saved) : saved_(saved) {}

  // Takes `elements`, unless it throws. If no worker is running, `start_worker` must arrange for
  // another thread to call work().
  void add(Place place, ArrayShape shape, PartBuffer& elements,
           absl::FunctionRef<void()> start_worker);
  // Until no put is left. One that fails takes along those of its life that wait behind it, as
  // their step cannot become whole.
  void work(absl::FunctionRef<void()> after_each = [] {});

  // Whether a put may begin. Only other parts of its step may be queued, which keeps a part's puts
  // in order, and the copies to those of one step.
  [[nodiscard]] bool is_turn_of(Place place);
  // The handle puts again after a resume, so it carries on from the step that was saved. The puts
  // that were refused only because their life was over then no longer count as failures.
  void excuse_earlier_lives();
  // Hands over the first failure since the last call.
  std::optional<Failed> take_failure();
  // These two take no lock. A put's failure shows before its end does.
  [[nodiscard]] bool is_under_way() const { return is_under_way_; }
  [[nodiscard]] bool has_failure() const { return has_failure_; }

 private:
  struct Put {
    Place place;
    std::shared_ptr<CheckpointWriter> writer;
    ArrayShape shape;
    PartBuffer elements;
    bool is_excused = false;
  };

  void put_patiently(const Put& put);

  Checkpoints& saved_;
  std::atomic<bool> is_under_way_ = false;
  std::atomic<bool> has_failure_ = false;
  std::mutex mutex_;     // For the rest. It is never held across a call.
  std::list<Put> puts_;  // The first is under way.
  std::multiset<Place> places_;
  std::optional<Failed> failed_;
  std::optional<uint64_t> refused_life_;  // If failed_ says only that this life was over.
};

}  // namespace holdfast::core
