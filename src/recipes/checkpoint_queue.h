#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <list>
#include <mutex>
#include <set>

#include "recipes/checkpoint_buffer.h"
#include "recipes/checkpoints.h"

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
  void work();

  // Whether a put may begin, after at most `timeout`. Only other parts of its step may be queued,
  // which keeps a part's puts in order, and the copies to those of one step.
  bool wait_for_turn(Place place, Duration timeout);
  bool wait_for_all(Duration timeout);
  // Hands over the first failure since the last call. Those of lives that the handle has left do
  // not count, as its resume has told it which step was saved.
  std::optional<Failed> take_failure();
  // Whether a put is under way, or has a failure to report.
  [[nodiscard]] bool is_pending();

 private:
  struct Put {
    Place place;
    std::shared_ptr<CheckpointWriter> writer;
    ArrayShape shape;
    PartBuffer elements;
  };

  void put_patiently(const Put& put);

  Checkpoints& saved_;
  std::mutex mutex_;  // For the rest. It is never held across a call.
  std::condition_variable has_ended_;
  std::list<Put> puts_;  // The first is under way.
  std::multiset<Place> places_;
  std::optional<Failed> failed_;
  uint64_t failed_life_ = 0;
};

}  // namespace holdfast::core
