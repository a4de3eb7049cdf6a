#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "protocol/membership/membership.h"
#include "protocol/pacing/call_gate.h"
#include "protocol/pacing/refusals.h"
#include "protocol/pacing/repeat_budget.h"
#include "protocol/pacing/rest_checks.h"
#include "protocol/peer/block_uploads.h"
#include "protocol/peer/deputies.h"
#include "protocol/peer/hedges.h"
#include "protocol/peer/own_silence.h"
#include "protocol/peer/tickets.h"
#include "protocol/peer/wait_checks.h"
#include "protocol/peer/wait_links.h"
#include "protocol/peer/walk_policy.h"
#include "protocol/transfer/block_sender.h"

namespace holdfast::core {

// This rank's calls, from their start to their outcome: where each goes, when it is sent again,
// and what is said when time runs out. A call is sent again after a refusal, a lost link or a view,
// and like any other it then waits for admission.
//
// A call with retry_for only has a later deadline. A write keeps its number however often it is
// sent, so it happens once; only one that its primary has cancelled starts again under a new one.
//
// The put of a block stays unsent until its upload is complete, and is then sent as a commit. The
// upload's transfer is sent as a write is, and has no caller.
class Origin : private CallGate::Caller, private BlockUploads::Owner {
 public:
  // What a download needs to know of a read that has been sent.
  struct Read {
    RangeId range;
    Time since;  // When it began, with its earlier tries.
    Time deadline;
    bool is_first_try = false;     // Nothing shows that its caller would go on after the deadline.
    bool is_lasting_wait = false;  // It has heard "not yet".
  };

  Origin(const Context& context, const Router& router, BlockSender& blocks, uint64_t seed)
      : context_(context),
        router_(router),
        blocks_(blocks),
        tickets_(context, seed),
        gate_(context, router) {}

  void submit(CallId id, Call&& call, Time began);
  // Ends a wait with kCancelled, and a call with retry_for as if its time were up.
  void cancel(CallId id);
  void on(Reply&& reply);
  // The answer to this call has been offered, and is on its way as far as the call is concerned.
  void on_offered(uint64_t number);
  [[nodiscard]] std::optional<Read> read_of(uint64_t number) const;
  void on_part(uint64_t number, const AnswerPart& part) const;
  void on_view(const ViewNews& news);
  void on_link_lost(Member peer);
  Time tick();

  void add_to(Stats& stats) const;
  [[nodiscard]] bool has_open_writes() const { return !open_writes_.empty(); }
  [[nodiscard]] Intake intake() const;

  [[nodiscard]] const BlockUploads& uploads() const { return uploads_; }
  [[nodiscard]] OwnSilence& own_silence() { return own_silence_; }
  [[nodiscard]] WaitLinks& wait_links() { return wait_links_; }
  [[nodiscard]] NodeWindows& node_windows() { return gate_.node_windows(); }

  // As Ranges::keeps_cut. An export of such a cut stays at this rank.
  std::function<bool(RangeId, std::string_view)> keeps_cut = [](RangeId, std::string_view) {
    return false;
  };

  // As Ranges::ballot_in. A holder needs no hint of the deputy.
  std::function<uint32_t(RangeId)> ballot_in = [](RangeId) { return 0; };

  // A number that no call of this process has.
  uint64_t draw_number() { return ++last_number_; }

  // Requests whose target is this rank, for the peer to pick up.
  std::vector<Request> own;
  std::vector<Walk> own_walks;  // And walks whose entry it is.

 private:
  enum class State : uint8_t {
    kQueued,  // For admission.
    kOut,     // Or pausing after a setback.
    // Its answer is being pulled, and the receiver reports how that ends. A transfer is complete.
    kStreaming,
    kUploading,  // It waits for its block's upload.
  };

  // Of a wait that has heard "not yet".
  enum class Watch : uint8_t { kNone, kHeld, kInLine, kAtGate };

  enum class Way : uint8_t { kUnsent, kWalk, kToPrimary };  // Of the last attempt.

  struct Pending {
    CallId id;
    Call call;
    RangeId range;
    Time began;
    Time deadline;
    Duration waited_before{};  // In earlier tries, if its caller repeats it.
    Time sent;                 // The last attempt.
    Time retry_at = kNever;
    Time heard_not_yet = Time::min();  // These four are for a wait.
    Time check_began;
    Watch watch = Watch::kNone;
    uint8_t hold = 0;          // As in its last Request that had one.
    uint8_t failed_pulls = 0;  // Of a large answer.
    State state = State::kQueued;
    Way way = Way::kUnsent;
    AnswerSizes::Kind key_kind = 0;  // These two are as in Demand.
    bool is_light_read = false;
    bool goes_ahead = false;       // Its caller has no other call, or this one is being repeated.
    bool awaits_range = false;     // That was down when the call was made.
    bool had_setback = false;      // In its last attempt.
    bool is_cancelled = false;     // The write cannot happen under its present number.
    bool was_below_floor = false;  // Its last answer was such a refusal.
    bool is_reported = false;      // As kUnknown. The write has become its own settle.
    bool is_transfer = false;
    BlockUploads::Id upload = 0;  // For the put of a block, and for its transfer.
    uint64_t transfer = 0;        // The number of the transfer that it is, or that it commits.
    uint32_t detours = 0;         // Each takes another first hop.
    uint32_t answer_bytes = 0;    // If an answer was beyond its credit.
    uint32_t attempts = 0;        // Of a write, under its present number.
    // Only for a write that goes as a block: whether a primary may have had all of its value.
    std::shared_ptr<bool> has_left;
    CallGate::Permit permit;
    Generation generation;  // Of the last attempt, like the next two.
    Rank target;
    Rank first_hop;
    Time late_at = kNever;    // These are for hedges.
    Duration passed_after{};  // In the queue of a window that it did not wait for.
    uint8_t hedges = 0;
    bool was_held = false;
    bool has_walked = false;
    std::optional<Rank> hedge_target;

    [[nodiscard]] Time seniority() const {
      return (is_lasting_wait() ? check_began : began - waited_before) -
             (goes_ahead ? kCallDeadline : Duration{});
    }
    [[nodiscard]] bool is_block() const { return has_left != nullptr; }
    [[nodiscard]] bool is_commit() const { return transfer != 0 && !is_transfer; }
    [[nodiscard]] size_t sent_value_bytes() const { return is_commit() ? 0 : call.value.size(); }
    [[nodiscard]] bool has_grace() const {
      return is_write(call.op) && is_user_call(call.op) && deadline == began + kCallDeadline;
    }
    [[nodiscard]] bool is_lasting_wait() const { return heard_not_yet != Time::min(); }
    [[nodiscard]] bool is_held() const { return watch == Watch::kHeld; }
    [[nodiscard]] bool is_small_call() const {  // As in Request.
      return (is_user_call(call.op) || call.op == Op::kSettle) && !call.value.large() &&
             !is_transfer;
    }
    [[nodiscard]] bool is_heavy() const {
      return is_write(call.op) ? call.value.size() >= Precedence::kLeastHeldBytes : !is_light_read;
    }
    [[nodiscard]] bool is_plain_get() const {
      return call.op == Op::kGet && call.value.size() == 0;
    }
    [[nodiscard]] bool is_walking() const { return way == Way::kWalk && state == State::kOut; }
    [[nodiscard]] WalkPolicy::Get as_get() const { return {range, call.key, key_kind}; }
  };

  static constexpr size_t kMostPassingWindow = 4;  // Unsent calls, for pass_window.

  static constexpr bool goes_to_rank(Op op) {
    return op == Op::kStats || op == Op::kSurvey || op == Op::kLocate || op == Op::kGuest;
  }
  static constexpr bool is_user_call(Op op) { return op <= Op::kAdd; }

  [[nodiscard]] size_t pending_like(Op op) const;
  [[nodiscard]] bool lacks_memory_for(const Call& call) const;
  [[nodiscard]] bool saves_unserved(const Pending& pending) const;
  [[nodiscard]] bool is_lost(const Pending& pending) const;
  [[nodiscard]] bool predates_reset(const Pending& pending) const;
  [[nodiscard]] Duration time_allowed(Call& call) const;
  [[nodiscard]] static CallGate::Demand demand_of(uint64_t number, const Pending& pending);
  [[nodiscard]] Pending& find(uint64_t number);
  bool may_await_range(Pending& pending);
  [[nodiscard]] bool start_awaiting(Pending& pending);  // False if too many calls do.
  void stop_awaiting(Pending& pending);
  void note_number(uint64_t number, const Pending& pending);
  void pass_gate(uint64_t number, Pending&& pending);
  void on_admitted(uint64_t number, CallGate::Permit permit) override;
  void start(uint64_t number, Pending&& pending, CallGate::Permit permit);
  [[nodiscard]] Request request_of(uint64_t number, const Pending& pending) const;
  void send(uint64_t number, Pending& pending);
  Request request_for(uint64_t number, Pending& pending);  // For one more attempt.
  void hand_on(Request&& request, Pending& pending);
  void note_attempt(Pending& pending);
  void on_answered(uint64_t number, Pending& pending, Reply&& reply);
  void on_refused(uint64_t number, Pending& pending);
  void on_held(Pending& pending);
  [[nodiscard]] bool doubts_link_to_target(const Pending& pending) const;
  void finish(uint64_t number, Outcome&& outcome);
  void report(const Pending& pending, Outcome&& outcome);

  // Waits, in origin_waits.cpp.
  void on_not_yet(uint64_t number, Pending& pending);
  void await_check(uint64_t number, Pending& pending);
  void begin_checks(RangeId range);
  void leave_line(Pending& pending);
  [[nodiscard]] static bool has_recent_word(const Pending& pending, Time at);
  bool prolong_wait(uint64_t number, Pending& pending);

  // Uploads and commits, in origin_uploads.cpp.
  void await_upload(uint64_t number, Pending&& pending);
  uint64_t begin_transfer(BlockUploads::Id id, const Call& put, RangeId range, Time since,
                          Time until) override;
  void renew_transfer(uint64_t transfer, Time until) override;
  void end_transfer(uint64_t transfer, bool was_committed) override;
  void withdraw_transfer(Pending& pending);
  void on_uploaded(Pending& pending);
  bool commit(uint64_t number, uint64_t transfer) override;

  // Hedges, in origin_hedges.cpp.
  [[nodiscard]] Rank leader_for(const Pending& pending) const;
  void note_leader(const Pending& pending, const Reply& reply);
  void watch_for_lateness(uint64_t number, Pending& pending);
  [[nodiscard]] Pending* find_watched(uint64_t number, Time late_at);
  void report_stall(uint64_t number, Pending& pending);
  void pass_window(uint64_t number, Pending& pending);
  [[nodiscard]] bool suits_hedge(const Pending& pending);
  void on_late(uint64_t number, Pending& pending);
  Time hedge_late_calls();
  void time_answer(const Pending& pending, const Reply& reply);
  void on_hedge_taken(uint64_t number, Pending& pending);
  void on_moved(uint64_t number, Pending& pending);

  // Walks, in origin_walks.cpp.
  bool send_as_walk(uint64_t number, Pending& pending);
  [[nodiscard]] Pending* find_walk(uint64_t number);
  void on_walk_stopped(uint64_t number, Pending& pending, bool is_impassable);
  void note_for_walks(const Pending& pending, const Reply& reply);
  void review_walks(const ViewNews& news);
  Time give_up_late_walks();

  // Sending again and giving up, in origin_retries.cpp.
  [[nodiscard]] Duration backstop(const Pending& pending) const;
  [[nodiscard]] Time give_up_at(const Pending& pending) const;
  void retry_by(Pending& pending, Time time);
  void note_setback(Pending& pending);
  void doubt_silent_link(const Pending& pending) const;
  bool defers_repeat(Pending& pending);
  void queue_again(uint64_t number, Pending& pending);
  void enqueue_again(uint64_t number, Pending& pending);
  void on_cancelled(uint64_t number, Pending& pending);
  void start_over(uint64_t number);
  void end_lost_calls();
  [[nodiscard]] bool is_kept_by_primary(const Pending& pending) const;
  bool follow_view(Pending& pending, const ViewNews& news);
  void on_too_late(uint64_t number) override;
  void on_waited_out(uint64_t number) override;
  Duration review_margin();
  void run_due();
  bool withdraw_block(Pending& pending);
  bool may_happen(uint64_t number, Pending& pending);  // Withdraws a write if it can.
  void expire(uint64_t number, Pending& pending);

  const Context& context_;
  const Router& router_;
  BlockSender& blocks_;
  Tickets tickets_;
  CallGate gate_;
  BlockUploads uploads_{context_, blocks_, *this};
  Refusals refusals_;
  RepeatBudget repeats_;
  OwnSilence own_silence_;
  WaitChecks checks_;
  WaitLinks wait_links_{context_};
  Deputies deputies_{context_};
  Hedges hedges_{context_, router_};
  WalkPolicy walk_policy_{context_, router_};
  std::deque<std::pair<uint64_t, Time>> walks_out_;  // As they were sent. Some have ended.
  // How much sooner than their deadlines calls end. If it is negative, sent writes end later.
  Duration margin_ = -kWriteGrace;
  Time margin_holds_until_;
  RestChecks rest_checks_{context_, router_};
  uint64_t last_number_ = 0;
  // By number. A call gets a new one when it is first sent, so numbers rise in that order.
  absl::flat_hash_map<uint64_t, Pending> sent_;
  absl::flat_hash_map<uint64_t, Pending> unsent_;  // These cannot have happened.
  // The sent writes. A range keeps the results of all from the lowest one on.
  absl::btree_set<std::pair<RangeId, uint64_t>> open_writes_;
  absl::flat_hash_map<CallId, uint64_t> numbers_;  // Of the calls that can be cancelled.
  size_t awaiting_calls_ = 0;
  uint64_t awaiting_bytes_ = 0;
  Time due_at_ = kNever;
};

}  // namespace holdfast::core
