#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "protocol/flow/base_delays.h"
#include "protocol/flow/lateness.h"
#include "wire/message.h"

namespace holdfast::core {

// A window counts what is in flight on two tracks. Each may fill it, so that a small message never
// waits for a block's turn.
enum class Track : uint8_t { kSmall, kBulk };

// Bounds the bytes that a rank has caused to be in flight, so that the network's queues stay short.
// It grows while answers are prompt and shrinks while they are not, if need be to less than one
// message a round trip.
//
// A smaller window aims for a longer delay. So ranks that share a queue end up with like shares,
// and a delay that is not the rank's own doing, as on a busy processor, does not close the window.
//
// Only the delay beyond a path's base counts, so distance is not taken for a queue.
//
// A flight that is overdue leaves the window, and counts against its destination alone.
class Window {
 public:
  using Ticket = uint64_t;
  using Destination = uint64_t;
  static constexpr Ticket kNoTicket = 0;

  struct Cost {
    uint64_t small = 0;
    uint64_t bulk = 0;

    [[nodiscard]] Track track() const { return bulk > 0 ? Track::kBulk : Track::kSmall; }
  };

  // The ranks of a node share its port, and each starts with its share of what any port can queue.
  // A flight crosses the network `crossings` times, and each may find a queue and wait for a
  // processor. This rank's `lateness` stands for the latter.
  Window(uint32_t ranks_per_node, int crossings, const Lateness& lateness, Time now,
         std::shared_ptr<BaseDelays> bases = std::make_shared<BaseDelays>());

  // Call before asking for room. Returns when the next flight becomes overdue.
  Time review(Time now);
  // When there is room, if no flight ends before: now or earlier, later, or kNever.
  [[nodiscard]] Time room_at(Track track, uint64_t bytes);
  // Whether a good part of a window is overdue there, and whether half a window is out there.
  [[nodiscard]] bool is_stuck(Destination destination) const;
  [[nodiscard]] bool has_its_share(Destination destination) const;

  Ticket take(Cost cost, Destination destination, Time now, BaseDelays::Path path = 0);
  // Both clear the ticket, and do nothing if it is clear. Only an answer says how long it took.
  // Unless it was overdue, that returns how long the flight queued in the network.
  std::optional<Duration> on_answer(Ticket& ticket, Time now);
  void abandon(Ticket& ticket);
  // The flight waits in a queue that is its destination's own, so from now on it counts only there.
  void set_aside(Ticket ticket);
  // While it carries an urgent copy's blocks, it aims for a long delay at any size. Otherwise the
  // delay that others cause would keep it small.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  // It carries pieces of blocks, whose senders and receivers wait longer for a processor.
  void set_for_blocks() { is_for_blocks_ = true; }
  // Whether other answers have been slow too. An overdue flight then means a queue, and not a cut.
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  // The silence that shrank it was a cut, and that has ended.
  void start_afresh();
  // It takes over some of the other's traffic, and must not begin by sending more.
  void start_like(const Window& other) { resize(std::min(size_, other.size_)); }

  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] uint64_t initial() const;
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // On a link that loses packets most answers are prompt, so a short silence does not count.
  [[nodiscard]] bool is_cut_off(Time now) const {
    return is_silent_ && now - answered_at_ >= kResendBackstop;
  }
  [[nodiscard]] size_t flights() const { return flights_.size(); }
  // Those that take room in the network. An overdue one is taken for lost, unless it is congested.
  [[nodiscard]] uint64_t small_flights() const {
    return open_small_ + (is_congested_ ? late_small_ : 0);
  }
  [[nodiscard]] uint64_t flights_to(Destination destination) const;
  [[nodiscard]] Duration delay() const { return distance_ + queueing_; }  // The last round's mean.
  [[nodiscard]] Duration overdue_after() const { return kOverdueTargets * (distance_ + target_); }

 private:
  static constexpr int kOverdueTargets = 3;

  struct Flight {
    Time sent;
    Cost cost;
    Destination destination;
    uint64_t window;  // Its size then.
    BaseDelays::Path path;
    bool open = true;
    bool is_late_small = false;  // Overdue on the small track, and not by being set aside.
  };
  // A round ends once the flights that were out at its start have.
  struct Round {
    Ticket ends_before = 0;
    uint64_t samples = 0;
    uint64_t answers = 0;  // The other samples are of overdue flights.
    Duration queueing{};   // Of all samples.
    Duration queueing_of_answers{};
    Duration bases{};  // Of the answers.
    uint64_t windows = 0;
    uint64_t bytes = 0;
    uint64_t demand = 0;  // The most that a track had in flight, or was asked for.
  };

  struct Out {
    uint64_t bytes = 0;
    uint64_t overdue_bytes = 0;  // Among those.
    uint64_t flights = 0;
  };

  [[nodiscard]] Duration target_for(uint64_t size, Duration most = kMostQueueDelay) const;
  [[nodiscard]] bool is_open(Ticket ticket) const {
    return ticket >= first_ticket_ && flights_[ticket - first_ticket_].open;
  }
  void forget(const Flight& flight, bool was_overdue);
  void resize(uint64_t size);
  void sample(const Flight& flight, Duration queueing);
  void make_overdue(Ticket ticket, Flight& flight);
  void land(Flight& flight);
  void retire(Time now);

  uint64_t share_of_port_;
  int crossings_;
  bool is_urgent_ = false;
  bool is_for_blocks_ = false;
  bool is_congested_ = false;
  const Lateness& lateness_;
  uint64_t size_ = 0;
  Duration target_{};
  std::shared_ptr<BaseDelays> bases_;
  Duration round_trip_;             // As bases_ gave it last.
  Duration distance_{};             // The last round's mean base.
  Duration queueing_{};             // And its mean delay beyond that.
  Duration queueing_of_answers_{};  // The same without overdue flights, unless all were.
  bool is_silent_ = false;          // No flight of that round was answered in time.
  Time needed_at_;                  // When the size was last put to use.
  Time now_;
  Time answered_at_;                // Before being overdue.
  std::array<uint64_t, 2> used_{};  // By track, like the next three.
  std::array<Time, 2> last_sent_{};
  std::array<uint64_t, 2> last_bytes_{};
  std::array<uint64_t, 2> last_window_{};
  std::deque<Flight> flights_;  // Oldest first. The first is open.
  Ticket first_ticket_ = 1;
  Round round_;
  uint64_t open_small_ = 0;
  uint64_t late_small_ = 0;
  absl::flat_hash_map<Ticket, Flight> overdue_;
  absl::flat_hash_map<Destination, Out> out_;
};

}  // namespace holdfast::core
