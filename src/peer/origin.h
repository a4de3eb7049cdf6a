#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "flow/deadline_margin.h"
#include "flow/retry_budget.h"
#include "flow/round_trips.h"
#include "flow/window.h"
#include "membership/membership.h"
#include "peer/tickets.h"

namespace holdfast::core {

// This rank's calls, from their start to their outcome: where each goes, when it is sent again,
// and what is said when time runs out. Only the origin ever repeats a write.
class Origin {
 public:
  Origin(const Context& context, const Router& router)
      : context_(context), router_(router), tickets_(context), budget_(context.now) {}

  void submit(CallId id, Call&& call, Time began);
  void cancel(CallId id);
  void on(Reply&& reply);
  void on_view(const ViewNews& news);
  void on_link_lost(Member peer);
  // The rank's timers have just run this much late.
  void note_lateness(Duration late) { margin_.note_lateness(late, context_.now); }
  Time tick();

  // A number that no call of this process has.
  uint64_t draw_number() { return ++last_number_; }

  // Requests whose target is this rank, for the peer to pick up.
  std::vector<Request> own;

 private:
  // Why a call is to be sent again.
  enum class Cause : uint8_t {
    kSilence,  // So the next attempt takes another first hop.
    kHopDown,  // The view has suspended a rank that may be on its route, and routes avoid it now.
    kMoved,    // Its range has a new generation, which has not seen the call.
  };

  struct Pending {
    CallId id;
    Call call;
    RangeId range;
    Time began;
    Time deadline;
    Time retry_at = kNever;
    Time timed_from;  // Its first attempt, or the last that a view caused.
    Cause cause = Cause::kSilence;
    bool queued = false;    // Behind its range's window.
    bool sent = false;      // Until then, a write cannot have happened.
    bool repeated = false;  // At the retry budget's expense.
    bool moved_freely = false;
    uint32_t detours = 0;
    Generation generation;  // Of the last attempt, like the next two.
    Rank target;
    Rank first_hop;
    bool streaming = false;  // Its answer is on the way, through ranks that are not known here.
    Time heard_not_yet = Time::min();  // For a wait.
  };

  static constexpr bool goes_to_rank(Op op) { return op == Op::kStats || op == Op::kLocate; }
  static constexpr bool takes_window(Op op) { return op != Op::kWait && !goes_to_rank(op); }
  static constexpr bool is_user_call(Op op) { return op <= Op::kAdd; }

  // A range's reads and its writes have a window each, so that stuck writes hold up no read.
  using Queue = std::pair<RangeId, bool>;
  static Queue queue_of(const Pending& pending) {
    return {pending.range, is_write(pending.call.op)};
  }

  [[nodiscard]] bool lacks_memory_for(const Call& call) const;
  void send(uint64_t number, Pending& pending);
  [[nodiscard]] Duration patience(const Pending& pending) const;
  [[nodiscard]] Time give_up_at(const Pending& pending) const;
  void retry(uint64_t number, Pending& pending);
  void send_again(uint64_t number, Pending& pending);
  void run_due();
  void note_refusal(Pending& pending);
  void note_answer(uint64_t number, Pending& pending, const Reply& reply);
  void renew_wait(uint64_t number, Pending& pending);
  void expire(uint64_t number, Pending& pending);
  void finish(uint64_t number, Outcome&& outcome);
  void report(const Pending& pending, Outcome&& outcome);
  void refill(Queue queue);
  void retry_by(Pending& pending, Time time);

  const Context& context_;
  const Router& router_;
  Tickets tickets_;
  RetryBudget budget_;
  DeadlineMargin margin_;
  Duration margin_applied_{};  // To due_at_.
  RoundTrips round_trips_;
  uint64_t last_number_ = 0;
  absl::flat_hash_map<uint64_t, Pending> pending_;
  absl::flat_hash_map<CallId, uint64_t> waits_;  // Their numbers.
  absl::flat_hash_map<Queue, Window> windows_;
  size_t pending_bytes_ = 0;
  Time due_at_ = kNever;
  Time unsettled_until_ = Time::min();
};

}  // namespace holdfast::core
