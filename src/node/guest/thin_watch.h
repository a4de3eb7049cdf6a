#pragma once

#include <functional>
#include <map>

#include "protocol/membership/view/thin_ranks.h"
#include "wire/thin_messages.h"

namespace holdfast::core {

inline constexpr Duration kThinBeatPeriod = std::chrono::seconds(1);
// An idle thin rank takes up to two periods to leave a gateway that is paused.
inline constexpr Duration kThinSilence = 3 * kThinBeatPeriod;

// A storer's watch over thin ranks. It compares what it hears with the view, and says what the
// council should be told. It has no clock and no socket.
//
// A thin rank's gateway is its host, and alone reports on it. One that moves is claimed by its new
// gateway. If its host is down and nobody claims it, the first storer of its node that is up
// reports it silent. It is gone only on proof: its local name has come free.
class ThinWatch {
 public:
  struct Marks {
    std::function<bool(uint64_t nonce)> is_held;
    std::function<bool(uint64_t nonce)> is_free;  // Both are false in doubt.
  };

  // A rank has `time_to_open` for its first beat.
  ThinWatch(Member self, Duration time_to_open, Marks marks)
      : self_(self), time_to_open_(time_to_open), marks_(std::move(marks)) {}

  ThinAnswer on_beat(const View& view, const ThinBeat& beat, Time now);
  void on_parted(const ThinBeat& last, Time now, bool shows_exit = false);
  // Cheap unless it is due, or the view is new.
  std::vector<ThinState> review(const View& view, Time now);
  [[nodiscard]] Time due() const { return due_; }
  // For a job that ends with no council, whose views no longer say.
  [[nodiscard]] bool hosts_working_ranks() const;

 private:
  struct Process {
    ThinBeat beat;  // With the incarnation that it has, or is to get.
    Time heard_at;
    bool is_connected = true;
    bool is_same_host = false;
    bool has_hung_up = false;  // Its connection ended as by an exit, with no word of a move.
    bool has_exited = false;
  };

  [[nodiscard]] std::optional<Incarnation> incarnation_for(const View& view,
                                                           const ThinBeat& beat) const;
  void note(const ThinBeat& beat, Time now);
  void advise(const View& view, const ThinBeat& beat, ThinAnswer& answer) const;
  [[nodiscard]] std::vector<Rank> unclaimed(const View& view) const;
  std::optional<ThinState> judge(const ThinState& state, bool is_known_to_be_open, Process& process,
                                 Time now) const;
  [[nodiscard]] bool has_lasted(Time since, Duration span, Time now) const {
    return now - std::max(since, listening_since_) >= span;
  }

  Member self_;
  Duration time_to_open_;
  Marks marks_;
  std::map<Rank, Process> processes_;
  std::map<Rank, std::pair<Epoch, Time>> missed_;  // In which state, and since when.
  std::optional<Epoch> reviewed_in_;
  Time reviewed_at_;
  Time listening_since_;
  Time due_ = kNever;
};

}  // namespace holdfast::core
