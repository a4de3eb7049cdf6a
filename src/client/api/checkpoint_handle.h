#pragma once

#include <memory>

#include "client/api/session.h"
#include "client/api/wakeups.h"
#include "client/recipes/checkpoint_queue.h"

namespace holdfast::core {

inline constexpr const char* kNoWholeStep = "that step is not whole, or is no longer kept";

// What a handle on checkpoints shares with its background puts, which may outlive it.
class OpenCheckpoints final : public PendingWork,
                              public std::enable_shared_from_this<OpenCheckpoints> {
 public:
  OpenCheckpoints(Session& session, Client& client, std::string name, int64_t parts, int64_t keep)
      : session_(session), saved_(client, std::move(name), parts, keep) {}

  [[nodiscard]] Checkpoints& saved() { return saved_; }

  // Every put begins with this. It throws the failure of an earlier background put.
  void await_turn(PutQueue::Place place);
  // Takes `elements`, unless it throws.
  void start_put(PutQueue::Place place, ArrayShape shape, PartBuffer& elements);

  bool wait_for(Duration timeout) override;
  void report_failure() override;
  // The same, to the program. An exit handler has no good way to change the status itself.
  void tell_failure();
  [[nodiscard]] bool is_under_way() const override { return queue_.is_under_way(); }
  [[nodiscard]] bool has_failure() const override { return queue_.has_failure(); }

 private:
  bool wait_until(absl::FunctionRef<bool()> is_ready, Duration timeout);

  Session& session_;
  Checkpoints saved_;
  PutQueue queue_{saved_};
  Wakeups ends_;  // Of its puts.
};

}  // namespace holdfast::core

struct holdfast_checkpoints {
  std::shared_ptr<holdfast::core::Session> session;
  std::shared_ptr<holdfast::core::OpenCheckpoints> shared;
  holdfast::core::Checkpoints& checkpoints = shared->saved();
};
