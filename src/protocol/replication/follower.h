#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "protocol/replication/learner.h"

namespace holdfast::core {

// Sends a staged value to the first of the followers that are to get it from this rank.
void pass_on(const Services& services, Stage stage);

// The receiving end of a range's log for one term, at a member of its list or a learner.
class Follower {
 public:
  // A holder or a filler.
  Follower(const Services& services, Replica& replica, Term term, Member primary);
  // A learner.
  Follower(const Services& services, Replica& replica, Member primary, const CopyStart& start);

  // A filler is sent older rows as a learner is, and follows the log whatever becomes of that copy.
  void begin_fill(const CopyStart& start) {
    learner_.emplace(services_, replica_, primary_, start);
  }
  void stop_fill() { learner_.reset(); }

  // The tail that the leader has inherited may name values that were staged in the last term.
  void keep_values_of(Follower& last);

  void on(const CopyStart& start);  // Of the same copy.
  void on(Append&& append);
  void on(Stage&& stage);
  [[nodiscard]] bool wants(const Stage& stage) const;
  void on_too_late(const Stage& stage);
  Time tick();

  [[nodiscard]] Learner* learner() { return learner_ ? &*learner_ : nullptr; }

 private:
  struct StagedValue {
    Value value;
    Time expires;
  };

  Lack take(Append& append);
  // For a chained round that this rank has taken whole, and would answer by itself with `own`.
  void continue_chain(Append&& append, const Appended& own);
  void end_chain(const Append& append, Appended answer);
  // A learner that lacks room gives up its copy, instead of making writes end as full.
  [[nodiscard]] bool can_give_up() const { return !is_listed_ && !learner_->done(); }

  const Services& services_;
  Replica& replica_;
  Term term_;
  Member primary_;
  bool is_listed_ = true;
  bool follows_log_ = true;
  Sequence matched_;  // The log is known to equal this primary's up to here.
  absl::btree_map<WriteId, StagedValue> staged_;
  absl::btree_map<WriteId, StagedValue>
      staged_before_;  // In the last term. They are not passed on.
  bool lacks_value_ = false;
  Time next_expiry_ = kNever;
  std::optional<Learner> learner_;
};

}  // namespace holdfast::core
