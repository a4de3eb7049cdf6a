#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "protocol/kademlia/price.h"
#include "protocol/membership/view/crew_image.h"

namespace holdfast::core {

// The process that holds a claim or has written a part. Records outlive their job in snapshots.
struct Owner {
  Generation job;  // A restored job begins at a later generation than the one that saved it.
  bool is_rank = false;
  Member member;  // Of a rank.
  HOLDFAST_FIELDS(job, is_rank, member)
};

// What one view says about who still works.
class Crew {
 public:
  explicit Crew(const View& view);
  explicit Crew(const CrewNews& news)
      : image_(news.crew), stretches_(news.stretches), codes_(news.codes) {}

  [[nodiscard]] Epoch epoch() const { return image_.epoch; }
  [[nodiscard]] Generation job() const { return image_.resets.job; }
  [[nodiscard]] uint32_t size() const { return image_.size; }  // The ranks that store.
  [[nodiscard]] uint32_t all_ranks() const { return size() + image_.numbering.thin_ranks(); }
  [[nodiscard]] bool is_thin(const Owner& owner) const {
    return owner.is_rank && image_.numbering.is_thin(owner.member.rank);
  }
  [[nodiscard]] uint32_t copies() const { return image_.copies; }
  // Of a value of that size on the ranks that are up, where it is dearest.
  [[nodiscard]] Price price_for(uint64_t size) const;
  [[nodiscard]] uint32_t ranks_up() const {  // Of those that store.
    return image_.size - static_cast<uint32_t>(storers_in(image_.down).size());
  }
  // Whether the rank is up, and has called neither close nor leave.
  [[nodiscard]] bool works(Rank rank) const;
  // Null unless the rank is thin, has yet to finish, and may be down only as its storers are.
  [[nodiscard]] const Stranding* stranding_of(Rank rank) const;
  // Whether it is down, replaced or of another job. Nothing is known of this job's guests.
  [[nodiscard]] bool has_failed(const Owner& owner) const;
  // The same, or it has closed.
  [[nodiscard]] bool has_stopped(const Owner& owner) const;
  // Whether its process was replaced or is taken for dead, which it may survive behind a firewall.
  // One that is silent, or that left, does not count.
  [[nodiscard]] bool has_died(const Owner& owner) const;
  [[nodiscard]] bool is_gone(const Owner& owner) const;  // The same, and it cannot come back.
  // Changes whenever keys may have been lost to a reset. It is 0 until the first, and may also
  // change with a restore.
  [[nodiscard]] uint64_t losses() const { return image_.resets.losses; }
  [[nodiscard]] uint64_t last_reset() const { return image_.resets.last; }
  // Whether a reset may have taken the key, also before a restore. Its absence then proves nothing.
  [[nodiscard]] bool was_reset(std::string_view key) const;

  // Whether a rank of this job has died or left, other than by a drain or after calling close.
  [[nodiscard]] bool has_ended_unasked(const Owner& owner) const;
  [[nodiscard]] bool is_silent(const Owner& owner) const;  // It is down, and may come back.
  // Whether all of its node is silent, or all of its domain if it is alone on its node. That points
  // to hardware, so it is false for a rank that is alone in both.
  [[nodiscard]] bool is_silent_with_neighbours(const Owner& owner) const;
  [[nodiscard]] bool is_up(Rank rank) const;
  [[nodiscard]] NodeId node_of(Rank rank) const { return stretch_of(rank).node; }
  [[nodiscard]] uint32_t domain_count() const { return image_.domains; }
  // Nothing for an owner of another job. A guest is taken to be in its gateway's.
  [[nodiscard]] std::optional<DomainId> domain_of(const Owner& owner) const;
  // Only if the owner is a rank that has not been replaced, and all of that domain is down.
  [[nodiscard]] std::optional<DomainId> lost_domain_of(const Owner& owner) const;
  [[nodiscard]] size_t domains_with_deaths() const;
  // Whether ranks are down or replaced in enough domains to have had all copies of a write.
  [[nodiscard]] bool may_have_lost_writes() const;
  [[nodiscard]] bool may_have_lost_writes_since(const Crew& earlier) const {
    return losses() != earlier.losses() ||
           (image_.epoch != earlier.image_.epoch && may_have_lost_writes());
  }

 private:
  [[nodiscard]] std::span<const Rank> storers_in(const std::vector<Rank>& sorted) const {
    return {sorted.begin(), std::ranges::lower_bound(sorted, Rank{size()})};
  }
  [[nodiscard]] ThinEnds ends_of(Rank rank) const;
  [[nodiscard]] bool has_finished(Rank rank) const;
  [[nodiscard]] Incarnation incarnation_of(Rank rank) const;
  [[nodiscard]] const Stretch& stretch_of(Rank rank) const;
  // All that have the same `place`, a member of Stretch, as this one.
  [[nodiscard]] std::vector<Rank> ranks_beside(Rank rank, auto place) const;

  CrewImage image_;
  std::vector<Stretch> stretches_;
  // A rank finds the codes only when it is asked for a price, as that takes long in a large job.
  CodesInUse codes_{std::nullopt};
  std::shared_ptr<const Layout> coded_layout_;
};

using CrewPtr = std::shared_ptr<const Crew>;

}  // namespace holdfast::core
