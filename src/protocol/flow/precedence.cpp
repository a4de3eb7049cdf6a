#include "protocol/flow/precedence.h"

#include <cmath>

#include "base/value.h"

namespace holdfast::core {
namespace {

struct Terms {
  // For each byte of a copy, calls may move this much in each direction without a rest.
  double share;
  // What a flood gets. Its calls wait in any case, so it is best to end the copy soon.
  double flood_share;
  // A rest is at most this multiple of the time for which the link has been full. So a short queue
  // costs calls little, even before the copy's rate is known.
  int rest_growth;
};
constexpr Terms kBesideUrgent{1.0 / 4, 1.0 / 16, 32};
constexpr Terms kBesideOther{1.0 / 2, 1.0 / 2, 4};
constexpr Duration kLongestRest = 4 * kPromisedBound;
// Calls come unevenly. They may be ahead of their share by so many calls and so much time. The time
// grows with the age of the copy, so that a flood is known as such at once.
constexpr uint64_t kCallsAhead = 4;
constexpr Duration kFirstTimeAhead = milliseconds(200);
constexpr Duration kMostTimeAhead = seconds(2);

double seconds_in(Duration span) { return std::chrono::duration<double>(span).count(); }

Precedence::Direction direction_of(const Precedence::Traffic& call) {
  return call.is_write ? Precedence::Direction::kOut : Precedence::Direction::kIn;
}

}  // namespace

void Precedence::on_copied(uint64_t bytes, Time now) {
  if (now - kLongestRest > copied_at_) {
    copied_bytes_ = 0;
    copied_at_ = copying_since_ = now;
  }
  const double age = std::abs(seconds_in(now - copied_at_) / seconds_in(kHalfLife));
  copied_bytes_ = copied_bytes_ * std::exp(-age) + static_cast<double>(bytes);
  copied_at_ = now;
}

// A young copy has not yet had a whole kHalfLife to add bytes in.
double Precedence::copy_rate(Time now) const {
  const double life = seconds_in(kHalfLife);
  const double age = seconds_in(std::max(now - copying_since_, kMostQueueDelay));
  return std::max(copied_bytes_, 1.0) / (life * -std::expm1(-age / life));
}

void Precedence::on_quickest_answer(Duration round_trip, const Lateness& lateness, Time now) {
  answered_at_ = now;
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  round_trip_ += (round_trip - round_trip_) / 8;
  const Duration prompt = least_round_trip_ + 2 * (kLeastQueueDelay + lateness.usual());
  if (std::min(round_trip, round_trip_) < prompt || !is_copying()) return;
  // A link that has room only because calls are resting has been full all along.
  if (now >= std::max({full_until_, out_.rest_ends, in_.rest_ends})) full_since_ = now;
  full_until_ = now + kWayBack;
}

Duration Precedence::charge(uint64_t bytes, Time now, Direction direction, bool is_block) {
  Debt& debt = debt_of(direction);
  if (!is_copying()) {
    debt = {};
    return {};
  }
  if (is_block && !has(Need::kUrgent)) return {};
  if (bytes > 0) charged_at_ = now;
  const Terms& terms = has(Need::kUrgent) ? kBesideUrgent : kBesideOther;
  const double rate = copy_rate(now);
  const double paid =
      rate * (debt.is_flood ? terms.flood_share : terms.share) * seconds_in(now - debt.at);
  debt.bytes -= std::clamp(paid, 0.0, debt.bytes);
  if (debt.bytes == 0) debt = {};
  debt.at = now;

  const double flood_rate = rate * terms.flood_share;
  const double longest =
      seconds_in(std::min(terms.rest_growth * (now - full_since_), kLongestRest));
  if (now < full_until_) {
    debt.largest_call = std::max(debt.largest_call, bytes);
    const Duration ahead = std::min(kFirstTimeAhead + (now - copying_since_) / 2, kMostTimeAhead);
    const double allowed = static_cast<double>(kCallsAhead * debt.largest_call) +
                           rate * terms.share * seconds_in(ahead);
    const double sum = debt.bytes + static_cast<double>(bytes);
    debt.is_flood = debt.is_flood || sum > allowed;
    debt.bytes = std::min(sum, std::max({debt.bytes, allowed, flood_rate * longest}));
  }
  if (!debt.is_flood) return {};
  const auto rest = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(debt.bytes / flood_rate, longest)));
  debt.rest_ends = now + rest;
  return rest;
}

bool Precedence::is_share_spent(Time now) const {
  return std::max(out_.rest_ends, in_.rest_ends) > now + kLongestRest - kRestCheckPeriod;
}

Time Precedence::ready_at(Traffic call, Time now) {
  if (call.bytes < kLeastHeldBytes) return Time::min();
  const bool yields = call.bytes > kMostLoggedBytes ? has(Need::kUrgent) : is_copying();
  const Time own = yields ? debt_of(direction_of(call)).own_rest_ends : Time::min();
  const auto found = rests_.find({call.range, call.is_write});
  if (found == rests_.end() || now >= found->second.until) return own;
  Rest& rest = found->second;
  if (now >= rest.check_at) {
    checks_.push_back(call);
    rest.check_at = now + kRestCheckPeriod;
  }
  return std::min(rest.until, rest.check_at);
}

void Precedence::on_call(Traffic call, Time now) {
  if (call.bytes < kLeastHeldBytes) return;
  const Direction direction = direction_of(call);
  const Duration own_rest = charge(call.bytes, now, direction, call.bytes > kMostLoggedBytes);
  Time& own_rest_ends = debt_of(direction).own_rest_ends;
  own_rest_ends = std::max(own_rest_ends, now + own_rest);
  // After a rest, one call finds out whether there is to be another.
  const auto rest = rests_.find({call.range, call.is_write});
  if (rest != rests_.end()) rest->second = {now + kWayBack, now + kRestCheckPeriod};
}

// Light calls start no rest, or a steady flow of them would keep the heavy ones out for good.
void Precedence::on_reply(Traffic call, Duration rest, Time now) {
  if (rest == Duration{}) {
    if (!rests_.empty()) rests_.erase({call.range, call.is_write});
  } else if (call.bytes >= kLeastHeldBytes) {
    rests_[{call.range, call.is_write}] = {now + std::min(rest, kLongestRest),
                                           now + kRestCheckPeriod};
  } else if (const auto found = rests_.find({call.range, call.is_write}); found != rests_.end()) {
    found->second.until = std::min(found->second.until, now + rest);
  }
}

void Precedence::on_view(Time now) {
  absl::erase_if(rests_, [&](const auto& rest) { return rest.second.until + kLongestRest < now; });
  for (auto& [kind, rest] : rests_) rest.check_at = std::min(rest.check_at, now + kWayBack);
}

}  // namespace holdfast::core
