#include "client/recipes/crew.h"

#include <algorithm>
#include <set>

namespace holdfast::core {

Crew::Crew(const View& view)
    : image_(crew_image_of(view)),
      stretches_(stretches_of(view.layout())),
      coded_layout_(view.codes_blocks() ? view.shared_layout() : nullptr) {}

Price Crew::price_for(uint64_t size) const {
  Price most;
  for (const auto code : coded_layout_ ? codes_in_use(*coded_layout_, image_.down) : codes_) {
    const Price price = price_of(size, copies(), code);
    if (most.ranks == 0 || price.total() > most.total()) most = price;
  }
  return most;
}

const Stretch& Crew::stretch_of(Rank rank) const {
  if (image_.numbering.is_thin(rank)) rank = image_.numbering.home_of(rank);
  return *std::prev(std::ranges::upper_bound(stretches_, rank, {}, &Stretch::first));
}

std::vector<Rank> Crew::ranks_beside(Rank rank, auto place) const {
  const auto own = stretch_of(rank).*place;
  std::vector<Rank> ranks;
  for (size_t index = 0; index < stretches_.size(); ++index) {
    if (stretches_[index].*place != own) continue;
    const Rank end = index + 1 < stretches_.size() ? stretches_[index + 1].first : Rank{size()};
    for (Rank each = stretches_[index].first; each < end; each = each.next()) ranks.push_back(each);
  }
  return ranks;
}

bool Crew::was_reset(std::string_view key) const {
  return std::ranges::any_of(image_.reset_ranges, [&](const ResetRanges& reset) {
    return std::ranges::binary_search(reset.ranges, Layout::range_of(key, reset.job_size));
  });
}

ThinEnds Crew::ends_of(Rank rank) const {
  return incarnation_of(rank) == Incarnation{} ? core::ends_of(image_.thin_ends, rank) : ThinEnds{};
}

bool Crew::has_finished(Rank rank) const {
  return std::ranges::binary_search(image_.finished, rank) || ends_of(rank).finished != 0;
}

bool Crew::works(Rank rank) const { return is_up(rank) && !has_finished(rank); }

const Stranding* Crew::stranding_of(Rank rank) const {
  if (!image_.numbering.is_thin(rank) || has_finished(rank) ||
      std::ranges::binary_search(image_.gone, rank)) {
    return nullptr;
  }
  const uint32_t node = image_.numbering.node_of(rank);
  const auto found = std::ranges::lower_bound(image_.strandings, node, {}, &Stranding::node);
  return found != image_.strandings.end() && found->node == node ? &*found : nullptr;
}

Incarnation Crew::incarnation_of(Rank rank) const {
  const auto restart = std::ranges::lower_bound(image_.restarted, rank, {}, &Member::rank);
  return restart != image_.restarted.end() && restart->rank == rank ? restart->incarnation
                                                                    : Incarnation{};
}

bool Crew::has_died(const Owner& owner) const {
  if (!has_failed(owner)) return false;
  return owner.job != job() || owner.member.incarnation != incarnation_of(owner.member.rank) ||
         std::ranges::binary_search(image_.dead, owner.member.rank);
}

bool Crew::is_gone(const Owner& owner) const {
  return has_died(owner) &&
         (owner.job != job() || owner.member.incarnation != incarnation_of(owner.member.rank) ||
          std::ranges::binary_search(image_.gone, owner.member.rank));
}

bool Crew::has_failed(const Owner& owner) const {
  if (owner.job != job()) return true;
  if (!owner.is_rank) return false;
  const Incarnation current = incarnation_of(owner.member.rank);
  // A later one has joined in a view that is newer than this.
  if (owner.member.incarnation != current) return owner.member.incarnation < current;
  return !is_up(owner.member.rank);
}

bool Crew::has_stopped(const Owner& owner) const {
  return has_failed(owner) || (owner.is_rank && has_finished(owner.member.rank));
}

bool Crew::has_ended_unasked(const Owner& owner) const {
  return owner.job == job() && owner.is_rank &&
         std::ranges::count(image_.ended_well, owner.member) == 0 &&
         (has_died(owner) || std::ranges::binary_search(image_.leaving, owner.member) ||
          ends_of(owner.member.rank).left != 0);
}

bool Crew::is_up(Rank rank) const {
  return !std::ranges::binary_search(image_.down, rank) && ends_of(rank).left == 0;
}

bool Crew::is_silent(const Owner& owner) const {
  return owner.job == job() && owner.is_rank &&
         std::ranges::binary_search(image_.silent, owner.member);
}

bool Crew::is_silent_with_neighbours(const Owner& owner) const {
  if (!is_silent(owner)) return false;
  const Rank own = owner.member.rank;
  std::vector<Rank> ranks = ranks_beside(own, &Stretch::node);
  if (ranks.size() == 1) ranks = ranks_beside(own, &Stretch::domain);
  return ranks.size() > 1 && std::ranges::all_of(ranks, [&](Rank rank) {
           return std::ranges::binary_search(image_.silent, rank, {}, &Member::rank);
         });
}

std::optional<DomainId> Crew::domain_of(const Owner& owner) const {
  if (owner.job != job() || owner.member.rank.value >= all_ranks()) return std::nullopt;
  return stretch_of(owner.member.rank).domain;
}

std::optional<DomainId> Crew::lost_domain_of(const Owner& owner) const {
  const std::optional<DomainId> domain = domain_of(owner);
  if (!domain || !owner.is_rank || owner.member.incarnation != incarnation_of(owner.member.rank)) {
    return std::nullopt;
  }
  const bool is_lost = std::ranges::none_of(ranks_beside(owner.member.rank, &Stretch::domain),
                                            [&](Rank rank) { return is_up(rank); });
  return is_lost ? domain : std::nullopt;
}

bool Crew::may_have_lost_writes() const {
  std::set<DomainId> domains;
  for (const Rank rank : storers_in(image_.down)) domains.insert(stretch_of(rank).domain);
  for (const Member member : image_.restarted) {
    if (member.rank.value < size()) domains.insert(stretch_of(member.rank).domain);
  }
  return domains.size() > std::min<size_t>(copies(), domain_count()) / 2;
}

size_t Crew::domains_with_deaths() const {
  std::set<DomainId> domains;
  for (const Rank rank : storers_in(image_.dead)) domains.insert(stretch_of(rank).domain);
  return domains.size();
}

}  // namespace holdfast::core
