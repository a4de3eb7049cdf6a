#pragma once

#include <deque>
#include <memory>
#include <set>
#include <stdexcept>
#include <vector>

#include "testing/sim/observer.h"
#include "testing/sim/process.h"

namespace holdfast::sim {

// A broken promise or invariant. It ends the run.
class Violation : public std::runtime_error {
 public:
  Violation(std::string_view property, std::string_view detail);
};

// What to launch.
struct Job {
  std::vector<Site> sites;
  uint32_t copies = 0;
  Settings settings;
  Model model;
  Generation first_generation{1};
  bool restoring = false;
  SavePlan plan;  // Whoever gives it a series must report on the last snapshot.
  bool codes_blocks = false;
};

// How a rank is started again.
struct Relaunch {
  std::optional<Site> site;     // If not where its last process ran.
  Span patience = Span::max();  // After this it gives up, unless it has joined.
  Span hesitation{};            // Between its claim and its confirmation, as on a slow file system.
};

// A whole job in one thread. The same job, seed and calls give the same run.
class Cluster {
 public:
  Cluster(const Job& job, uint64_t seed);

  [[nodiscard]] Agenda& agenda() { return agenda_; }
  [[nodiscard]] Instant now() const { return agenda_.now(); }
  [[nodiscard]] Network& network() { return network_; }
  [[nodiscard]] const Model& model() const { return model_; }
  [[nodiscard]] uint64_t repair_rate() const { return settings_.repair_rate; }
  [[nodiscard]] const Layout& layout() const { return *layout_; }  // At launch.
  // The latest view that any rank has held.
  [[nodiscard]] const View& view() const { return *view_; }
  [[nodiscard]] const ViewPtr& shared_view() const { return view_; }

  // The latest that a live process holds, and a way to go back to it.
  [[nodiscard]] const View& surviving_view() const;
  void forget_lost_views();

  // Whether the job is over, as every rank that had not finished was dead or suspended.
  [[nodiscard]] bool ended() const { return ended_; }
  void note_end(const Process& process);

  // Every process there has been, by index.
  [[nodiscard]] std::deque<Process>& processes() { return processes_; }
  [[nodiscard]] Process& process(Rank rank) { return *latest_[rank.value]; }
  // The live process that is this member, if there is one.
  [[nodiscard]] Process* find(Member member) { return find(member, *view_); }
  [[nodiscard]] Process* find(Member member, const View& view);

  // When the core that the node's ranks share is free again.
  [[nodiscard]] Instant& core_free_at(NodeId node) { return cores_free_at_[node.value]; }

  // How often the processes have taken a rare path.
  [[nodiscard]] uint64_t count(std::string_view rare_path) const;

  void kill(Process& process);       // Its connections end, and new ones are refused.
  void power_off(Process& process);  // It falls silent.
  // Starts another process for the rank, which joins through a live one. An earlier process that
  // is still alive is left running.
  void restart(Rank rank, const Relaunch& how = {});
  // The rank's earlier processes that lost power have it back, and refuse connections.
  void power_on(Rank rank);
  // What the job's directory would hold.
  [[nodiscard]] const std::vector<Restart>& restarts() const { return restarts_; }

  // Whether any view has said so.
  [[nodiscard]] const std::vector<Thinning>& thinnings() const { return thinnings_; }
  void note_thinning(const Thinning& thinning) { thinnings_.push_back(thinning); }
  [[nodiscard]] const std::vector<Lowering>& lowerings() const { return lowerings_; }
  void note_lowering(const Lowering& lowering) { lowerings_.push_back(lowering); }
  void note_lost(RangeId range) { last_lost_in_[range] = view_->epoch(); }
  // Whether some of the range was lost in view `epoch` or a later one.
  [[nodiscard]] bool was_lost_since(RangeId range, Epoch epoch) const {
    return last_lost_in_.contains(range) && last_lost_in_.at(range) >= epoch;
  }
  // The latest to watch is told first, so a trace shows an event before a checker objects to it.
  void watch(Observer& observer) { observers_.insert(observers_.begin(), &observer); }
  [[nodiscard]] const std::vector<Observer*>& observers() const { return observers_; }
  void note(const Process& process, std::string_view text);
  void announce(std::string_view fault);
  void on_view(const Process& process);

  // Where the thin rank with that nonce runs, if it still does. ThinCrowd sets it.
  std::function<std::optional<NodeId>(uint64_t nonce)> node_that_holds;

  void give_up(Process& joiner);  // Ends a restart that has yet to join.
  // Faults strike a rank's latest process. If that died while joining, they now strike its member.
  void forget_dead_joiners();

 private:
  Process& spawn(Rank rank, Site site, NodeId node);
  NodeId node_at(const Site& site);
  void join(Process& joiner, Span hesitation);
  void join_through(Process& joiner, Process& sponsor, Span hesitation);

  Settings settings_;
  Model model_;
  std::shared_ptr<const Layout> layout_;
  Dice dice_;
  Agenda agenda_;
  Network network_;
  ViewPtr view_;
  std::deque<Process> processes_;
  std::vector<Process*> latest_;
  std::vector<Restart> restarts_;
  bool ended_ = false;
  std::map<RangeId, Epoch> last_lost_in_;
  std::vector<Thinning> thinnings_;
  std::vector<Lowering> lowerings_;
  std::vector<Observer*> observers_;
  absl::flat_hash_map<uint32_t, Instant> cores_free_at_;
};

}  // namespace holdfast::sim
