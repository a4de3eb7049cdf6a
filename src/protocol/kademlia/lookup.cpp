#include "protocol/kademlia/lookup.h"

#include <algorithm>

namespace holdfast::core {

void Lookup::hear_of(Rank rank) {
  const uint64_t away = distance(layout_->id_of(rank), target_);
  const auto at = std::ranges::lower_bound(candidates_, away, {}, &Candidate::distance);
  if (at == candidates_.end() || at->rank != rank) candidates_.insert(at, {away, rank});
}

void Lookup::on_answer(Rank from) {
  hear_of(from);
  std::ranges::find(candidates_, from, &Candidate::rank)->state = State::kAnswered;
}

void Lookup::on_link_lost(Rank rank) {
  const auto found = std::ranges::find(candidates_, rank, &Candidate::rank);
  if (found == candidates_.end() || found->state != State::kAsked) return;
  if (!std::exchange(found->asked_again, true)) found->state = State::kHeardOf;
}

Time Lookup::advance(Time now, absl::FunctionRef<bool(Rank)> is_up,
                     absl::FunctionRef<void(Rank)> ask) {
  ends_ = std::min(ends_, now + kLongest);
  if (now >= ends_) return kNever;
  Time next = kNever;
  size_t hopeful = 0;
  size_t waiting = 0;
  for (Candidate& candidate : candidates_) {
    if (hopeful == kResults || waiting == kParallel) break;
    if (!is_up(candidate.rank)) continue;
    if (candidate.state == State::kHeardOf) {
      if (asked_ == kMaxAsked) continue;
      ++asked_;
      candidate.state = State::kAsked;
      candidate.overdue = now + kPatience;
      candidate.repeat_at = now + kPatience / 2;
      ask(candidate.rank);
    }
    if (candidate.state == State::kAsked) {
      if (candidate.overdue <= now) continue;
      if (candidate.repeat_at <= now) {
        candidate.repeat_at = kNever;
        ask(candidate.rank);
      }
      ++waiting;
      next = std::min({next, candidate.repeat_at, candidate.overdue, ends_});
    }
    ++hopeful;
  }
  return next;
}

std::vector<Rank> Lookup::results(absl::FunctionRef<bool(Rank)> is_up) const {
  std::vector<Rank> ranks;
  for (const Candidate& candidate : candidates_) {
    if (ranks.size() == kResults) break;
    if (candidate.state == State::kAnswered && is_up(candidate.rank)) {
      ranks.push_back(candidate.rank);
    }
  }
  return ranks;
}

bool Lookup::met_silence() const {
  return std::ranges::find(candidates_, State::kAsked, &Candidate::state) != candidates_.end();
}

}  // namespace holdfast::core
