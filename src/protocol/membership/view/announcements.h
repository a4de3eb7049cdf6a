#pragma once

#include <span>
#include <string>

#include "protocol/membership/view/view.h"

// The job's log lines.
namespace holdfast::core {

// Such as "domain c2 (64 nodes), nodes n7,n8 in c3, rank 5 on n9 in c3". Long lists are cut short.
std::string describe_ranks(const Layout& layout, std::span<const Rank> ranks,
                           const Numbering& numbering = {});
inline std::string describe_ranks(const View& view, std::span<const Rank> ranks) {
  return describe_ranks(view.layout(), ranks, view.numbering());
}

struct Outage {
  size_t unavailable = 0;  // Ranges that do not serve, lost ones included.
  size_t lost = 0;
  size_t in_doubt = 0;     // Every holder is taken for dead, but some may be behind a firewall.
  size_t undecidable = 0;  // So many are taken for dead that nobody knows who has every write.
  bool operator==(const Outage&) const = default;
};
Outage outage_of(const View& view);
// The holders of the ranges in doubt that are not known to be gone, sorted.
std::vector<Rank> doubtful_holders(const View& view);
// Likewise the voters and notaries that could still decide the undecidable ranges.
std::vector<Rank> doubtful_voters(const View& view);

// The line for `change`, which made `view`. Empty if users have no reason to care.
std::string describe_change(const Change& change, Outage before, const View& view);
// `rank`'s node has a bad path, but is needed.
std::string describe_kept(const View& view, Rank rank, BadPath path);
// `rank`'s node runs, but has a bad path.
std::string describe_failed_proof(const View& view, Rank rank, BadPath path);
std::string describe_deadlock(const View& view, std::span<const Member> unanswered);

}  // namespace holdfast::core
