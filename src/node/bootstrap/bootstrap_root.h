#pragma once

#include <set>

#include "node/bootstrap/launch_tree.h"
#include "node/bootstrap/network.h"

namespace holdfast::core {

// Rank 0's side of a new job: it takes every rank's registration, and then launches.
//
// Rank 0 names an heir, which does the same if rank 0 dies. The job then starts without the dead
// ranks of that node.
//
// Registrations and the outset count only while their meeting has stayed in place, as whoever has
// replaced it may have launched a store. So a meeting that has gone is never put back: rank 0
// begins again with a new one, and an heir becomes a member.
class BootstrapRoot {
 public:
  explicit BootstrapRoot(StartContext& start);
  BootstrapRoot(const BootstrapRoot&) = delete;
  BootstrapRoot& operator=(const BootstrapRoot&) = delete;
  ~BootstrapRoot() {
    if (has_run_) start_.answer_callers = nullptr;
  }

  [[nodiscard]] const Meeting& meeting() const { return meeting_; }

  // Makes this rank the heir. Returns false, and is then of no use, if rank 0 may still run.
  [[nodiscard]] bool inherit(const std::vector<Registration>& estate);

  // Whether a record is of a job that has ended, so that the new one may take its place.
  using IsOver = absl::FunctionRef<bool(const JobRecord&)>;

  // Publishes the meeting and returns view 0. Returns null, having withdrawn, once `called_off()`,
  // or if it has given way to another meeting.
  // Throws StartError, which the other ranks get too.
  ViewPtr run(absl::FunctionRef<bool()> called_off, IsOver is_over);

 private:
  struct Displaced : std::exception {};

  [[nodiscard]] bool is_heir() const { return meeting_.root != Rank{0}; }
  // The ranks of a rendezvous or an all-gather need no meeting's file, and so have no heir.
  [[nodiscard]] bool meets_by_file() const { return !start_.rendezvous && !config_.all_gather; }
  [[nodiscard]] bool may_have_heir() const { return !is_heir() && meets_by_file(); }
  bool gather(absl::FunctionRef<bool()> called_off);
  std::vector<Registration> estate_for(const Registration& rank);
  void refuse_if_too_few(const std::vector<Rank>& absent);
  void answer_callers();
  Progress admit(Registration registration, const Channel& channel);
  [[nodiscard]] std::string disagreement(const Registration& theirs) const;
  [[nodiscard]] std::string describe_missing() const;
  // The launcher's word on a rank that will never arrive, or nothing.
  [[nodiscard]] std::string exit_before_arrival() const;
  void check_meeting_is_ours();
  [[nodiscard]] bool meeting_is_ours() const {
    return start_.directory.has_meeting(meeting_.secret);
  }
  [[nodiscard]] std::vector<Network> networks() const;
  [[nodiscard]] Network network_of(const Interface& leader, size_t index) const;
  [[nodiscard]] std::optional<DeadJob> dead_job() const;
  std::optional<OutsetAnswer> ask_deputy(Rank deputy, const OutsetQuestion& question);
  Outset choose_outset();
  std::optional<std::string> prepare_on_a_network(const Outset& outset, uint64_t launch_id,
                                                  const std::vector<Rank>& absent);
  std::vector<Rank> find_absent();
  void prepare(const Outset& outset);
  void refuse_unrecorded_job();
  ViewPtr launch(IsOver is_over);
  [[noreturn]] void fail(std::string reason);

  StartContext& start_;
  const RankConfig& config_ = start_.config;
  // The snapshot that the ranks name, as the first that could read it has given it.
  RestoreSource agreed_{.id = config_.snapshot_id, .first_generation = config_.first_generation};
  Rank first_reader_;
  Rank deputy_;
  std::optional<OutsetQuestion> question_;  // While the deputy is to answer it.
  Meeting meeting_;
  std::vector<Registration> ranks_;     // Each has a process once it has arrived.
  std::vector<MachineFacts> machines_;  // Moved out of ranks_.
  uint32_t arrived_ = 1;
  std::set<Rank> inherited_;  // They have registered only with rank 0, and were found dead.
  std::set<Rank> unheard_;    // Since find_absent or ask_deputy began.
  bool has_run_ = false;
  bool has_newcomer_ = false;  // A process has arrived since the last roster was made.
  Address reached_at_;         // Where the first rank from another host found this one.
  std::optional<LaunchTree> tree_;
};

}  // namespace holdfast::core
