#include "recipes/crew.h"

#include <algorithm>

namespace holdfast::core {

Crew::Crew(const View& view) : epoch_(view.epoch()), size_(view.layout().size()) {
  for (Rank rank; rank.value < size_; rank = rank.next()) {
    const RankState& state = view.state(rank);
    if (state.is_down()) down_.push_back(rank);
    if (state.finished) finished_.push_back(rank);
    if (state.incarnation != Incarnation{}) restarted_.push_back(view.member(rank));
    job_ = std::min(job_, view.range({rank.value}).born);
  }
}

uint64_t Crew::restarts() const {
  uint64_t sum = 0;
  for (const Member member : restarted_) sum += member.incarnation.value;
  return sum;
}

bool Crew::works(Rank rank) const {
  return !std::ranges::binary_search(down_, rank) && !std::ranges::binary_search(finished_, rank);
}

bool Crew::has_failed(const Owner& owner) const {
  if (owner.job != job_) return true;
  if (!owner.is_rank) return false;
  const auto restart = std::ranges::lower_bound(restarted_, owner.member.rank, {}, &Member::rank);
  const bool was_restarted = restart != restarted_.end() && restart->rank == owner.member.rank;
  const Incarnation current = was_restarted ? restart->incarnation : Incarnation{};
  // A later one has joined in a view that is newer than this.
  if (owner.member.incarnation != current) return owner.member.incarnation < current;
  return std::ranges::binary_search(down_, owner.member.rank);
}

bool Crew::has_stopped(const Owner& owner) const {
  return has_failed(owner) ||
         (owner.is_rank && std::ranges::binary_search(finished_, owner.member.rank));
}

}  // namespace holdfast::core
