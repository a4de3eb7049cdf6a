#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/flow/answer_sizes.h"
#include "protocol/flow/intake.h"
#include "protocol/flow/slow_start.h"
#include "protocol/flow/triage.h"
#include "protocol/flow/window.h"
#include "protocol/kademlia/router.h"
#include "protocol/pacing/node_windows.h"

namespace holdfast::core {

// Decides when each of a rank's calls may leave, its guests' included. Those that the window has no
// room for wait here, where giving up costs nothing and is certain. The oldest goes first.
// Blocks wait in the node's line instead.
class CallGate {
 public:
  // What admission knows of a call. It must not change while the call waits.
  struct Demand {
    uint64_t number = 0;
    Time began;
    Time seniority;  // The earlier, the sooner it is served.
    Time deadline;   // It is handed back then, if it still waits.
    RangeId range;
    uint32_t key_bytes = 0;
    uint32_t value_bytes = 0;  // Of a write; of a read's answer, if that is known.
    bool is_write = false;
    AnswerSizes::Kind key_kind = 0;  // Of a read.
    bool is_light_read = false;      // As far as was known when it was made.
    bool goes_ahead = false;         // Such calls take turns with all the others together.
    bool must_try = false;           // However little time is left.
    bool was_refused = false;        // Its first attempt was, and this is its second.
    bool is_patient = false;         // It has retry_for, so it never ends before its deadline.
  };

  // An attempt's share of the network, from when it is sent until it is given back.
  struct Permit {
    Window::Ticket ticket = Window::kNoTicket;
    uint32_t credit = 0;  // As in ReturnPath.
    bool is_scout = false;
    NodeWindows::Share share;  // Unless a hop does that for it.
  };

  class Caller {
   public:
    virtual ~Caller() = default;
    virtual void on_admitted(uint64_t number, Permit permit) = 0;
    // These two leave it to the caller to withdraw the call, which it must.
    virtual void on_too_late(uint64_t number) = 0;  // To start, but not yet past its deadline.
    virtual void on_waited_out(uint64_t number) = 0;
  };

  CallGate(const Context& context, const Router& router)
      : context_(context),
        router_(router),
        window_(context.ranks_per_node(), /*crossings=*/4, context.lateness, context.now,
                std::make_shared<BaseDelays>(context.least_round_trip)) {}

  // A permit, or else the call waits.
  std::optional<Permit> request(const Demand& demand);
  void enqueue(const Demand& demand);
  void withdraw(const Demand& demand);

  // All four end the permit, and do nothing if it has ended.
  void on_written(Permit& permit);
  void on_read(Permit& permit, AnswerSizes::Kind key_kind, size_t answer_bytes);
  void on_heard(Permit& permit);  // A read's answer has been offered.
  void abandon(Permit& permit);
  // The call waits at a hop, so it holds back only calls to its own range.
  void set_aside(const Permit& permit) { window_.set_aside(permit.ticket); }

  // If other answers are slow, the silence is a queue.
  [[nodiscard]] bool is_cut_off() {
    window_.review(context_.now);
    return window_.is_cut_off(context_.now) && context_.slack() < kHoldUp;
  }
  void start_afresh() { window_.start_afresh(); }

  bool is_asked_to_rest(const Demand& demand) {
    return context_.precedence.ready_at(traffic_of(demand), context_.now) > context_.now;
  }
  [[nodiscard]] bool is_overloaded() const { return triage_.is_overloaded(context_.now); }
  [[nodiscard]] Intake intake() const;

  [[nodiscard]] bool expects_light_answer(AnswerSizes::Kind key_kind) const;
  [[nodiscard]] NodeWindows& node_windows() { return node_windows_; }

  // Hands back the calls that are within `margin` of their deadlines, and admits what it can. A
  // negative margin is the grace that writes have once they are sent.
  Time tick(Duration margin, Caller& caller);

 private:
  // Each kind can be stuck while the others move.
  enum Kind : uint8_t { kLightWrite, kLightRead, kOtherRead, kHeavyWrite, kKinds };
  // What a call needs room in.
  enum Limit : uint8_t { kSmallTrack, kBulkTrack, kLimits };
  // The calls of one kind that go ahead, or those that do not.
  static constexpr size_t kClasses = size_t{2} * kKinds;

  using Place = std::pair<Time, uint64_t>;  // The call's seniority and number.
  using LineId = uint64_t;                  // A range and a class.
  using Line = absl::btree_map<Place, Demand>;
  using Head = std::pair<Place, LineId>;
  using Deadline = std::tuple<bool, Time, uint64_t>;  // With is_patient first, and the number.

  // One look through the lines.
  struct Pass {
    std::array<Head, kClasses> from;  // Earlier lines are held.
    std::array<bool, kLimits> is_full{};
  };

  // Light calls to one range leave one after the other, and so share packets.
  struct Run {
    LineId line = 0;
    uint64_t calls_left = 0;
  };

  static Kind kind_of(const Demand& demand);
  static size_t class_of(const Demand& demand);
  static LineId line_of(const Demand& demand);
  static Window::Destination destination_of(const Demand& demand);

  [[nodiscard]] uint64_t answer_bytes_of(const Demand& demand) const;
  [[nodiscard]] Window::Cost cost_of(const Demand& demand) const;
  [[nodiscard]] Limit limit_of(const Demand& demand) const;
  [[nodiscard]] Precedence::Traffic traffic_of(const Demand& demand) const;
  [[nodiscard]] bool has_waited_long(const Demand& demand) const;
  [[nodiscard]] bool is_starving(const Demand& demand) const;
  [[nodiscard]] bool is_held(const Demand& demand);
  [[nodiscard]] Duration ample_time() const { return (kCallDeadline - margin_) / 2; }
  [[nodiscard]] bool has_time(const Demand& demand) const;
  [[nodiscard]] Time end_of(bool is_patient, Time deadline) const;
  [[nodiscard]] std::pair<Time, uint64_t> first_to_end() const;
  bool is_scout(const Demand& demand);
  bool passes_as_repeat(const Demand& demand);
  bool has_its_share_of_slow_start(const Demand& demand);
  bool is_ready(Time ready_at);
  [[nodiscard]] bool is_negligible(uint64_t bytes) const;
  bool has_room(Track track, uint64_t bytes);
  std::optional<Permit> permit(const Demand& demand);
  [[nodiscard]] uint32_t credit_for_answer(const Demand& demand, Window::Cost cost) const;

  const Demand* oldest(bool goes_ahead, Pass& pass);
  const Demand& first_of_range(const Demand& next);
  const Demand* next_of_run(const Pass& pass);
  void serve(Demand demand, Pass& pass, Caller& caller);

  const Context& context_;
  const Router& router_;
  Window window_;
  SlowStart slow_start_{context_.ranks_per_node()};
  NodeWindows node_windows_{context_};
  Duration margin_{};
  Duration grace_ = kWriteGrace;
  absl::flat_hash_map<LineId, Line> lines_;  // None is empty.
  std::array<absl::btree_set<Head>, kClasses> heads_;
  absl::btree_set<Deadline> deadlines_;  // Of all that wait.
  size_t held_calls_ = 0;                // Those whose range is down.
  bool is_turn_ahead_ = true;
  Run run_;
  // The class whose call last found no room. It keeps the turn if that call is turned away, or
  // smaller calls would take all the room, bit by bit.
  std::array<std::optional<size_t>, kLimits> owed_to_;
  Time last_admitted_;
  Time next_repeat_at_;
  Triage triage_;
  // The first and the last time that a call had to wait, with no long break between.
  Time queue_began_;
  Time queue_seen_ = Time::min();
  Time heard_at_ = Time::min();  // The last answer.
  AnswerSizes answer_sizes_;
  Time due_at_ = kNever;
};

}  // namespace holdfast::core
