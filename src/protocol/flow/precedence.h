#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <utility>
#include <vector>

#include "protocol/flow/lateness.h"

namespace holdfast::core {

// Makes calls yield to repair on a full link. Without this, calls and copies would each follow
// their own window, and the calls of many origins crowd out one copy.
//
// While this rank sends or receives a copy and its link is full, calls get a share of the copy's
// rate in each direction. No call waits at a holder for that. It is served, and charged to a debt
// that runs down at that share. Calls that keep within the share never rest, even if a few large
// ones come together. Beyond that they are a flood: the share shrinks, and each answer tells its
// origin to rest from the range for as long as the debt stands. So the debt settles where the
// origins together send the share, however many they are. See journal/calls-beside-a-fill.md.
class Precedence {
 public:
  // A lighter call is never held. It costs less than the packet that it needs anyway.
  static constexpr uint64_t kLeastHeldBytes = 1024;

  // What a copy asks of the link. One that is idle, or waits for its set rate, needs nothing.
  enum class Need : uint8_t { kNothing, kShare, kUrgent };
  // Either end of a copy has one.
  class Claim {
   public:
    explicit Claim(Precedence& precedence) : claims_(precedence.claims_) { ++count(); }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() { --count(); }

    void set(Need need) {
      --count();
      need_ = need;
      ++count();
    }

   private:
    uint32_t& count() { return claims_[static_cast<size_t>(need_)]; }

    std::array<uint32_t, 3>& claims_;
    Need need_ = Need::kNothing;
  };

  [[nodiscard]] bool is_copying() const { return has(Need::kShare) || has(Need::kUrgent); }
  [[nodiscard]] bool has(Need need) const { return claims_[static_cast<size_t>(need)] > 0; }
  void on_copied(uint64_t bytes, Time now);

  // The first answer to a message that went to several nodes. If even that is slow, the queue is
  // at this rank's link. So a slow rank at a copy's other end does not hold back calls here.
  void on_quickest_answer(Duration round_trip, const Lateness& lateness, Time now);
  // Whether calls load a copy's link, and no such answer has come lately.
  [[nodiscard]] bool wants_answer(Time now) const {
    return charged_at_ > answered_at_ && now >= answered_at_ + kMostQueueDelay;
  }

  enum class Direction : uint8_t { kOut, kIn };
  // Calls have moved so many bytes over this rank's link. Returns how long their origins are to
  // rest. A block yields only to urgent copies, as its receiver paces it just as it does a copy.
  Duration charge(uint64_t bytes, Time now, Direction direction = Direction::kOut,
                  bool is_block = false);
  // Whether the debt is about as long as a rest can be, so that resting no longer bounds the calls.
  [[nodiscard]] bool is_share_spent(Time now) const;

  // At an origin. A range's writes and reads rest apart, as reads load only its primary.
  struct Traffic {
    RangeId range;
    bool is_write = false;
    uint64_t bytes = 0;  // Of the value.
  };
  // When to ask again, if the call may not be sent now.
  [[nodiscard]] Time ready_at(Traffic call, Time now);
  // The rests that hold a call, and of which nothing has been heard for kRestCheckPeriod.
  std::vector<Traffic> take_checks() { return std::exchange(checks_, {}); }
  void on_call(Traffic call, Time now);
  void on_reply(Traffic call, Duration rest, Time now);
  // Most copies end with a view, so each rest is soon checked.
  void on_view(Time now);

 private:
  struct Debt {
    double bytes = 0;
    Time at;
    uint64_t largest_call = 0;
    bool is_flood = false;
    Time rest_ends = Time::min();
    Time own_rest_ends = Time::min();  // For the calls that this rank makes.
  };

  [[nodiscard]] double copy_rate(Time now) const;  // In bytes a second.
  Debt& debt_of(Direction direction) { return direction == Direction::kOut ? out_ : in_; }

  std::array<uint32_t, 3> claims_{};  // By need.
  double copied_bytes_ = 0;           // In about the kHalfLife before copied_at_.
  Time copied_at_ = Time::min();
  Time copying_since_;

  Duration least_round_trip_ = Duration::max();
  Duration round_trip_{};
  Time answered_at_ = Time::min();
  Time charged_at_ = Time::min();
  Time full_since_;
  Time full_until_ = Time::min();

  Debt out_;
  Debt in_;
  struct Rest {
    Time until;
    Time check_at;
  };
  absl::btree_map<std::pair<RangeId, bool>, Rest> rests_;
  std::vector<Traffic> checks_;
};

}  // namespace holdfast::core
