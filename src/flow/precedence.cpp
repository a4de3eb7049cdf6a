#include "flow/precedence.h"

#include <cmath>

namespace holdfast::core {
namespace {

struct Terms {
  // For each byte of a copy, the calls that a rank serves get this much, and so do those it makes.
  double share;
  // A rest is at most this multiple of the time for which the link has been full. So a short queue
  // costs calls little, even before the copy's rate is known.
  int rest_growth;
};
constexpr Terms kBesideUrgent{1.0 / 16, 32};
constexpr Terms kBesideOther{1.0 / 2, 4};
constexpr Duration kLongestRest = 4 * kPromisedBound;

}  // namespace

void Precedence::on_copied(uint64_t bytes, Time now) {
  const double age = std::abs(std::chrono::duration<double>(now - copied_at_) / kHalfLife);
  copied_bytes_ = copied_bytes_ * std::exp(-age) + static_cast<double>(bytes);
  copied_at_ = now;
}

void Precedence::on_quickest_answer(Duration round_trip, const Lateness& lateness, Time now) {
  answered_at_ = now;
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  round_trip_ += (round_trip - round_trip_) / 8;
  const Duration prompt = least_round_trip_ + 2 * (kLeastQueueDelay + lateness.usual());
  if (std::min(round_trip, round_trip_) < prompt || !is_copying()) return;
  // A link that has room only because calls are resting has been full all along.
  if (now >= std::max(full_until_, served_until_)) full_since_ = now;
  full_until_ = now + kWayBack;
}

Duration Precedence::add_to(Time& debt_ends, uint64_t bytes, Time now) {
  if (bytes > 0) charged_at_ = now;
  if (now < full_until_) {
    const auto [share, rest_growth] = has(Need::kUrgent) ? kBesideUrgent : kBesideOther;
    const double allowed = std::max(share * copied_bytes_, 1.0);
    const auto cost = std::chrono::duration_cast<Duration>(kHalfLife * (bytes / allowed));
    const Duration longest = std::min(rest_growth * (now - full_since_), kLongestRest);
    debt_ends = std::max(debt_ends, std::min(std::max(debt_ends, now) + cost, now + longest));
  }
  return std::max(debt_ends, now) - now;
}

bool Precedence::is_share_spent(Time now) const {
  return served_until_ > now + kLongestRest - kRestCheckPeriod;
}

Time Precedence::ready_at(Traffic call, Time now) {
  if (call.bytes < kLeastHeldBytes) return Time::min();
  const Time own = is_copying() ? called_until_ : Time::min();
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
  if (is_copying()) add_to(called_until_, call.bytes, now);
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
