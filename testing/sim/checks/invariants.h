#pragma once

#include <map>
#include <set>
#include <string>

#include "testing/harness/history/history.h"
#include "testing/sim/checks/fragments.h"
#include "testing/sim/checks/kept_copies.h"
#include "testing/sim/checks/one_way_out.h"
#include "testing/sim/cluster.h"

// Checkers that watch a cluster from outside, one for each property. They throw Violation.
namespace holdfast::sim {

// Ranks that hold the same epoch hold the same view.
class ViewAgreement final : public Observer {
 public:
  void on_view(const Process& process) override;

 private:
  std::map<Epoch, uint64_t> digests_;
};

// Every list spans three nodes and two domains by where its processes really run, unless the user
// has lowered the floor or it has only lost the dead. Ranks that moved or had to go may leave it
// fewer, but then it takes no write. A range's generation rises whenever its list or primary
// changes.
class ListRules final : public Observer {
 public:
  explicit ListRules(Cluster& cluster) : cluster_(cluster), last_(cluster.shared_view()) {}
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_views_lost() override;

 private:
  [[nodiscard]] Floor spanned_by(const Members& members, const View& view) const;
  [[nodiscard]] bool keeps_needless_log(RangeId id, Member who) const;
  [[nodiscard]] Floor floor_in(const View& view) const;
  [[nodiscard]] Floor left_in(const View& view) const;
  void check_leavers(const View& view) const;
  void note_short_lists(const View& view);

  Cluster& cluster_;
  ViewPtr last_;
  bool recovered_ = false;
  // Whether the list of a range in a generation was below the floor in every view that had it.
  std::map<std::pair<RangeId, Generation>, bool> is_short_;
};

// A restart replaces a process that still runs only if that is suspended and holds no last copy.
// No range is lost while a holder runs, unless the user has declared that one dead.
class ProcessRules final : public Observer {
 public:
  explicit ProcessRules(Cluster& cluster) : cluster_(cluster), last_(cluster.shared_view()) {}
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_views_lost() override { last_ = cluster_.shared_view(); }

 private:
  void check_replacement(const Process& old, const View& before, const View& view) const;

  Cluster& cluster_;
  ViewPtr last_;
  std::set<Rank> declared_dead_;
};

// Every acknowledged write is on every player that still has its memory, unless a primary has
// ordered a later erase. A holder that lacks it is known to be benched. So it is on every filler
// and reserve whose part of the log includes it, and those know that they have it.
class Durability final : public Observer {
 public:
  explicit Durability(Cluster& cluster) : cluster_(cluster) { note_lone_holders(); }
  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_views_lost() override { out_of_date_ = true; }
  void on_old_values(RangeId range) override;

 private:
  struct Written {
    Version acknowledged = 0;
    std::map<Version, Sequence> places;  // In the log, of the writes that were sent to a follower.
    Version erased = 0;         // The latest erase that was answered, or sent to a follower.
    uint32_t open_erases = 0;   // Under way, or of unknown outcome.
    Sequence last_rewrite = 0;  // Its place in the log.
  };
  void note_lone_holders();
  void check(const std::string& key, const Written& written);

  Cluster& cluster_;
  std::map<std::string, Written> keys_;
  std::set<RangeId> ran_alone_;  // With one holder, whose erases no message shows.
  std::set<RangeId> given_up_;   // For the recovery that is under way.
  Epoch checked_;
  bool out_of_date_ = false;  // The survivors' lists may be, until a recovery puts them in force.
};

// No two writes of a key are given one version, whatever has been reset or given up in between.
class FreshVersions final : public Observer {
 public:
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;

 private:
  std::set<std::pair<std::string, Version>> given_;
};

// Starts all of the above.
class Invariants {
 public:
  explicit Invariants(Cluster& cluster);

 private:
  ViewAgreement agreement_;
  ListRules lists_;
  ProcessRules processes_;
  KeptCopies copies_;
  Durability durability_;
  FreshVersions versions_;
  OneWayOut way_out_;
  FragmentRules fragments_;
};

// Every key is linearizable. Clients and Aftermath check the time limits, as only they know which
// pauses and faults excuse a delay.
void check_history(const harness::History& history);

// These two hold only once the job is at rest.
void check_copies_agree(Cluster& cluster);
// Every rank has lately made one write in `just_written`, which releases its earlier results.
void check_nothing_lingers(Cluster& cluster, RangeId just_written);

}  // namespace holdfast::sim
