#pragma once

#include <map>
#include <set>
#include <string>

#include "testing/sim/cluster.h"
#include "wire/head.h"

// What is really stored of the coded blocks, by looking into every process.
namespace holdfast::sim {

using HeadsByKey = std::multimap<std::string, Head>;

// The heads that a running member of the range's list takes for its keys' latest. A key has several
// only while its members' tails differ.
HeadsByKey latest_heads(Cluster& cluster, RangeId range);

// Whether the keepers that run, and are among the `survivors`, have enough fragments of the block.
bool is_readable(Cluster& cluster, const Head& head, absl::FunctionRef<bool(Member)> survivors);
bool is_readable(Cluster& cluster, const Head& head);
// Whether only those survivors would still have every block that is readable now.
bool keeps_all_blocks(Cluster& cluster, absl::FunctionRef<bool(Member)> survivors);
std::set<std::string> lost_blocks(Cluster& cluster, RangeId range);
// Whether the primary's committed value of some key is lost. A write in its tail may replace that.
bool has_lost_committed_block(Cluster& cluster, RangeId range,
                              const std::set<StripeName>& ignored = {});
// The greatest chance that a random 5% of nodes take some one readable block of the range. It is 1
// if a promised fault could.
double worst_chance_of_loss(Cluster& cluster, RangeId range);
// Whether it keeps a block of the range that is not safe on the keepers that stay.
bool needs_leaver(Cluster& cluster, RangeId range, Member leaver);

// These three describe one such thing, or return nothing.
std::string find_unsafe_block(Cluster& cluster);  // Readable, but not after every promised fault.
std::string find_block_outside_odds(Cluster& cluster);  // Unsafe, or thin.
std::string find_leaked_fragment(Cluster& cluster);     // No head names it.

// No latest head has been dropped, or lacks a confirmed fragment on a keeper that runs. A head is
// ordered only within the odds, or if it improves on the one that it rewrites. A put or its settle
// is answered only while its block would survive every promised fault. And no process leaves or is
// replaced while a block needs its fragment.
class FragmentRules final : public Observer {
 public:
  explicit FragmentRules(Cluster& cluster) : cluster_(cluster), last_(cluster.shared_view()) {}
  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_way_out(const Process& process) override;
  void on_views_lost() override;
  void on_old_values(RangeId range) override;

 private:
  void check_range(RangeId range);
  void check_ordered(const Process& primary, const Entry& entry);
  void check_answer(const Process& primary, const std::string& key, Version version);
  void on_drop(const Drop& drop, Epoch epoch);
  void on_need_answer(Member to, const NeedAnswer& answer);
  void check_let_go(RangeId range, Member leaver);
  void check_removal(const Process& process, bool must_stay_safe);

  Cluster& cluster_;
  ViewPtr last_;
  std::set<StripeName> ordered_;
  std::set<StripeName> dropped_;
  std::set<StripeName> in_doubt_;          // Those of them that the user may accept as old values.
  std::set<StripeName> dropped_in_doubt_;  // Nothing has shown that these were no longer current.
  std::map<std::pair<Member, uint64_t>, std::string> puts_;  // Their keys, by origin and number.
  std::set<std::pair<RangeId, Member>> let_go_;  // The range has said that it can do without them.
  // The rows that count, of each block that was acknowledged as safe only thanks to leavers.
  std::map<StripeName, RowSet> resting_on_leavers_;
  std::set<Member> handed_over_;
  std::set<Member> removed_;  // Those, and the ones that were released or replaced while they ran.
};

}  // namespace holdfast::sim
