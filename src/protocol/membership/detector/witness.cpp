#include "protocol/membership/detector/witness.h"

#include "protocol/membership/detector/node_check.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxChecks = 128;
constexpr uint32_t kWitnessSearch = 256;
constexpr int kFullIndependence = 15;
constexpr int kRoundTripsWithDial = 3;

int independence_of(const Layout& layout, Rank witness, Rank asker, Rank suspect) {
  return (layout.node_of(witness) != layout.node_of(suspect) ? 8 : 0) +
         (layout.node_of(witness) != layout.node_of(asker) ? 4 : 0) +
         (layout.domain_of(witness) != layout.domain_of(suspect) ? 2 : 0) +
         (layout.domain_of(witness) != layout.domain_of(asker) ? 1 : 0);
}

Members choose_witnesses(const View& view, Rank asker, Rank suspect, size_t count,
                         absl::FunctionRef<Rank(uint32_t)> candidate) {
  Members best;
  int most = 0;
  for (uint32_t index = 0; index < count; ++index) {
    const Rank rank = candidate(index);
    if (rank == asker || rank == suspect || !view.is_up(rank)) continue;
    const int independence = independence_of(view.layout(), rank, asker, suspect);
    if (independence > most) best.clear();
    most = std::max(most, independence);
    if (independence == most && best.size() < kWitnesses) best.push_back(view.member(rank));
    if (most == kFullIndependence && best.size() == kWitnesses) break;
  }
  return best;
}

}  // namespace

Members best_witnesses(const View& view, Rank asker, Rank suspect,
                       std::span<const Rank> candidates) {
  return choose_witnesses(view, asker, suspect, candidates.size(),
                          [&](uint32_t index) { return candidates[index]; });
}

Members first_witnesses(const View& view, Rank asker, Rank suspect) {
  return choose_witnesses(view, asker, suspect, std::min(view.layout().size(), kWitnessSearch),
                          [&](uint32_t steps) { return view.ring().after(asker, steps); });
}

void Witness::on_ask(Member asker, const AskWitness& ask) {
  if (checks_.size() == kMaxChecks || !context_.view->is_current(ask.suspect)) return;
  checks_.push_back(
      {asker, ask.suspect, ask.stamp, context_.now, context_.now, milliseconds(ask.slack_ms)});
}

void Witness::testify(Finding finding, absl::FunctionRef<bool(const Check&)> applies) {
  std::erase_if(checks_, [&](const Check& check) {
    if (!applies(check)) return false;
    // On a node that is short of processor time, a sibling may only be waiting for its turn.
    const bool is_starved =
        context_.layout().node_of(check.suspect.rank) ==
            context_.layout().node_of(context_.self.rank) &&
        (timeouts_.own_slack() > Duration::zero() ||
         (finding == Finding::kSilent && context_.host.is_kept_waiting(check.suspect)));
    const bool heard = finding == Finding::kSilent &&
                       (is_starved || node_last_heard(context_, check.suspect.rank) > check.began);
    context_.send(check.asker, Testimony{check.suspect, check.stamp, finding, heard});
    return true;
  });
}

void Witness::on_probe_answer(Member from, Time sent) {
  testify(Finding::kAnswers,
          [&](const Check& check) { return check.suspect == from && sent >= check.began; });
}

void Witness::on_broken(Member peer) {
  for (Check& check : checks_) {
    if (check.suspect != peer || check.probe_at != kNever) continue;
    check.probe_at = context_.now + doubled(milliseconds(1), check.breaks++, kWitnessWait);
  }
}

void Witness::on_refused(Member peer) {
  testify(Finding::kRefuses, [&](const Check& check) { return check.suspect == peer; });
}

void Witness::on_own_pause() {
  for (Check& check : checks_) {
    check.began = check.probe_at = context_.now;
    check.left = kNever;
  }
}

Time Witness::tick() {
  const Time now = context_.now;
  const auto ends = [&](const Check& check) {
    return check.left + kWitnessWait + timeouts_.slack(check.slack) +
           (check.round_trips - 1) * context_.slack();
  };
  testify(Finding::kSilent,
          [&](const Check& check) { return check.left != kNever && now >= ends(check); });
  // A probe that never left proves nothing, and the asker has turned to others by now.
  std::erase_if(checks_, [&](const Check& check) {
    return check.left == kNever && now >= check.began + kLongestWaitForLink;
  });
  Time next = kNever;
  for (Check& check : checks_) {
    if (now >= check.probe_at) {
      check.probe_at = kNever;
      context_.send(check.suspect, Probe{stamp_of(now)});
    }
    if (check.left == kNever) {
      const LinkState link = context_.host.link_to(check.suspect);
      if (link != LinkState::kNone) check.left = now;
      if (link != LinkState::kOpen) check.round_trips = kRoundTripsWithDial;
    }
    // The asker acts on the first testimony of silence, which may be the other witness's.
    if (context_.host.last_heard(check.suspect) > check.began + timeouts_.own_slack() &&
        !std::exchange(check.has_said_heard, true)) {
      context_.send(check.asker, NodeHeard{check.suspect, check.stamp});
    }
    next = std::min({next, check.probe_at, check.left == kNever ? now + kOverdue : ends(check)});
  }
  return next;
}

}  // namespace holdfast::core
