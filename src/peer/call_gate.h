#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "flow/window.h"
#include "membership/context.h"

namespace holdfast::core {

// Decides when each of a rank's calls may leave. Those that the window has no room for wait here,
// where giving up costs nothing and is certain, and the earliest deadline goes first.
class CallGate {
 public:
  // What admission knows of a call.
  struct Demand {
    uint64_t number = 0;
    Time began;
    Time deadline;  // It is handed back then, if it still waits.
    RangeId range;
    uint32_t key_bytes = 0;
    uint32_t value_bytes = 0;  // Of a write; of a read's answer, if that is known.
    bool is_write = false;
    bool must_try = false;  // However little time is left.
  };

  // An attempt's share of the network, from when it is sent until it is given back.
  struct Permit {
    Window::Ticket ticket = Window::kNoTicket;
    uint32_t credit = 0;        // As in ReturnPath.
    uint32_t pulled_bytes = 0;  // Of a write whose value is beyond the credit.
    Time given;
  };

  class Caller {
   public:
    virtual ~Caller() = default;
    virtual void on_admitted(uint64_t number, Permit permit) = 0;
    virtual void on_too_late(uint64_t number) = 0;  // To start, but not yet past its deadline.
    virtual void on_waited_out(uint64_t number) = 0;
  };

  explicit CallGate(const Context& context)
      : context_(context),
        window_(context.ranks_per_node(), /*crossings=*/4, context.lateness, context.now) {}

  // A permit, or else the call waits.
  std::optional<Permit> request(const Demand& demand);
  void enqueue(const Demand& demand);
  void withdraw(const Demand& demand);

  // All four end the permit, and do nothing if it has ended.
  void on_written(Permit& permit, bool in_time);
  void on_read(Permit& permit, size_t answer_bytes);
  void on_heard(Permit& permit);  // A read's answer has been offered.
  void abandon(Permit& permit);

  void on_readmitted() {
    window_.start_afresh();
    pull_gap_ = {};
  }

  // A burst may queue whole, but a long queue under a lasting overload only costs cache misses. So
  // once calls wait for a good part of their time, a short queue counts as full, while it stays so.
  [[nodiscard]] bool is_backed_up() const;

  // Hands back the calls whose deadlines are up to `expired`, and admits what it can.
  Time tick(Time expired, Caller& caller);

 private:
  using Line = absl::btree_map<std::pair<Time, uint64_t>, Demand>;

  enum Kind : uint8_t { kLightWrite, kRead, kHeavyWrite, kKinds };

  // Light calls to one range leave one after the other, and so share packets.
  struct Run {
    Window::Destination destination = 0;
    uint64_t calls_left = 0;
  };

  static Kind kind_of(const Demand& demand);
  static Window::Destination destination_of(const Demand& demand);
  [[nodiscard]] uint64_t bytes_moved_by(const Demand& demand) const;
  [[nodiscard]] bool is_held(const Demand& demand);
  [[nodiscard]] bool has_time(const Demand& demand, Duration margin) const;
  std::optional<Permit> permit_write(const Demand& demand);
  std::optional<Permit> permit_read(const Demand& demand);
  std::optional<Permit> permit(const Demand& demand);
  Line::iterator next_in(Line& line);
  void take_out(Line& line, Line::iterator place);
  bool has_room(Lane lane, uint64_t bytes);
  void serve(Line& line, bool is_parked, Time expired, Caller& caller);

  const Context& context_;
  Window window_;
  std::array<Line, kKinds> lines_;
  absl::btree_set<std::pair<Window::Destination, Line::key_type>> by_destination_;  // Of lines_.
  std::array<Run, kKinds> runs_;
  // Calls whose turn came while their range was slow, silent or unavailable.
  absl::btree_map<Window::Destination, Line> parked_;
  uint32_t pulled_writes_ = 0;
  double pull_time_ = 0;  // The microseconds that each byte of such a write has taken.
  Duration pull_gap_{};   // Between their starts; less for one that is smaller than `late_bytes_`.
  uint32_t late_bytes_ = 1;
  Time last_pull_;
  // What a read's answer is expected to bring, in small values and in large ones.
  uint64_t small_answer_bytes_ = 0;
  uint64_t large_answer_bytes_ = 0;
  Time overloaded_until_ = Time::min();
  Time due_at_ = kNever;
};

}  // namespace holdfast::core
