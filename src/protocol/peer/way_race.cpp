#include "protocol/peer/way_race.h"

#include "protocol/membership/detector/rate_trial.h"

namespace holdfast::core {
namespace {

constexpr int kRaceLaps = 64;
constexpr Duration kLongestLap = kResendBackstop / kRaceLaps;

}  // namespace

WayRace::WayRace(const Context& context, Member peer, Member way, const Members& hops)
    : context_(context), peer_(peer), way_(way), due_(began_ + kLongestLap) {
  context.count("way_raced");
  for (const Member hop : hops) {
    if (hop != way) send(hop, 0);
  }
}

void WayRace::send(Member hop, size_t bytes) const {
  LinkProbe probe{.stamp = stamp_of(began_), .is_lap = true};
  if (bytes > 0) probe.padding = probe_padding(bytes);
  if (!probe.padding.is_refused()) context_.send_by(hop, peer_, std::move(probe));
}

void WayRace::on_answer(Member from, Member hop, const LinkProbe& probe) {
  if (from != peer_ || time_of(probe.stamp) != began_ || result() != Result::kOpen) return;
  const Time now = context_.now;
  if (probe.padding.size() == 0) {
    if (rival_) return;
    rival_ = hop;
    due_ = now + kTimeForLink;
    for (const Member each : {way_, hop}) send(each, kFullProbeBytes);
  } else if (hop == way_) {
    if (++laps_of_way_ < kRaceLaps) send(hop, kFullProbeBytes);
  } else if (++laps_of_rival_ < kRaceLaps) {
    due_ += kLongestLap;
    send(hop, kFullProbeBytes);
  } else {
    due_ = now + kTimeForLink + 2 * (now - began_);
  }
}

WayRace::Result WayRace::result() const {
  if (laps_of_way_ >= kRaceLaps) return Result::kWayIsGood;
  if (context_.now < due_) return Result::kOpen;
  return laps_of_rival_ >= kRaceLaps ? Result::kRivalWon : Result::kUnclear;
}

}  // namespace holdfast::core
