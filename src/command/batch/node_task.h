#pragma once

#include <future>
#include <list>
#include <map>
#include <set>

#include "command/batch/final_save.h"
#include "command/batch/pulse_inbox.h"
#include "command/batch/signal_relay.h"
#include "command/batch/supervisor.h"
#include "command/launcher/job_notes.h"
#include "command/launcher/respawn.h"
#include "command/launcher/stand_ins.h"
#include "node/runtime/presence.h"

namespace holdfast::tools {

// What run_task runs; see task.h.
class NodeTask {
 public:
  NodeTask(SignalRelay& signals, Noticeboard board, Orders orders);

  int run();

 private:
  using Clock = std::chrono::steady_clock;
  struct Child {
    Ending ending;
    std::unique_ptr<Process> process;
    uint32_t restarts = 0;
    RespawnBudget budget;
    std::optional<int> restarted_for;  // An exit code, until the restart has opened the store.
    // A stranded rank waits for the others to be ended too, or it would rejoin them.
    std::optional<Clock::time_point> held_until;
  };

  static constexpr core::Duration kTaskTick = std::chrono::milliseconds(100);
  static constexpr const char* kStrandedFolder = "/stranded";

  // task.cpp: following the roster, and leading the node.
  [[nodiscard]] bool is_lead() const;
  [[nodiscard]] bool is_over() const;
  [[nodiscard]] std::string name_of(uint32_t seat) const;
  [[nodiscard]] bool is_held(const std::string& name) const;
  [[nodiscard]] bool wants_roster() const;
  [[nodiscard]] core::Duration time_to_next_round() const;
  void succeed_lead();
  [[nodiscard]] bool has_task(uint32_t seat) const;
  void watch_other_tasks();
  void adopt(Ending rank);
  void report();
  void probe_store();
  void run_round();

  // task_children.cpp: starting, reaping and restarting ranks and members.
  [[nodiscard]] std::vector<pid_t> running_ranks() const;
  void take_slot();
  void give_slot_up();
  void follow_members();
  void end_outdated_members();
  [[nodiscard]] Launch launch_of(const Child& child) const;
  [[nodiscard]] Descriptor output_of(const Child& child) const;
  void start(Child& child);
  [[nodiscard]] bool is_host_ending(Ending process) const;
  void post_end(Ending ending, int code);
  void reap();
  void restart(Child& child, int code);
  void end_latecomers();
  void end_stranded();
  bool deserves_respawn(Child& child, int code);
  [[nodiscard]] bool has_moved() const;

  // task_ending.cpp: SIGTERM, and the end of the job.
  [[nodiscard]] bool obeys_sigterm(int code) const;
  void take_sigterm();
  [[nodiscard]] std::optional<JobStatus> ask_slurm() const;
  std::optional<JobStatus> ask_slurm_in_hold();
  bool look_for_save(bool is_holding, bool are_flags_due);
  void look_for_end();
  [[nodiscard]] bool are_most_hosts_ending() const;
  void save_if_most_ranks_end();
  bool follow_final_save();
  void confirm_hold();
  [[nodiscard]] bool may_script_yet_save() const;
  bool has_supervisor_outlived_signal();
  bool await_loss_of_batch_node();
  bool stays_for_cut_off_script();
  void end_job();

  SignalRelay& signals_;
  const Noticeboard board_;
  const Orders orders_;
  const OwnStores own_{board_.job_directory(), orders_.earlier_launch, orders_.turn};
  const std::string inbox_ = own_.inbox().listen();
  const JobNotes notes_{own_};
  StandIns stand_ins_{notes_, [this](std::string_view line) { board_.announce(line); }};
  const std::unique_ptr<Scheduler> scheduler_ = scheduler_for(orders_);
  const std::string node_ = scheduler_->own_node();
  const Seat place_ = scheduler_->own_seat();
  const uint32_t seat_ = place_.number;
  const uint32_t tasks_ = place_.tasks.size();
  const core::Presence presence_{name_of(seat_)};
  core::Cores cores_of_ranks_;
  std::optional<core::Presence> as_successor_;  // The name of a lead that was killed.
  std::optional<core::Presence> as_respawner_;
  std::optional<core::Presence> waiting_;
  std::optional<core::Presence> evicted_;
  std::optional<core::Presence> stranded_;
  mutable std::map<std::string, core::PresenceWatch> watches_;
  std::vector<uint32_t> nodes_ranks_;  // Of the slot that this node took last.
  std::set<uint32_t> seen_seats_;
  std::set<Ending> adopted_;
  std::set<uint32_t> confirmed_;  // The ranks whose Noticeboard::held_flag it has raised.
  std::optional<Roster> roster_;
  std::optional<Supervisor> supervisor_;
  FinalSave final_save_{board_, orders_, own_};
  std::optional<Errand> requeue_;  // Of a job that has lost its script.
  std::list<Child> children_;
  std::list<Child> ended_;  // Ranks, which run again if the store goes back to a snapshot.
  std::optional<Ending> last_member_;
  uint64_t member_changes_ = 0;  // As of the last look for outdated processes.
  PulseInbox pulses_;
  std::string site_problem_;  // As in NodeReport.
  Clock::time_point next_report_;
  uint64_t beat_ = 0;
  std::future<bool> probe_;
  bool is_cut_off_ = false;  // As in NodeReport.
  uint32_t stale_rounds_ = 0;
  uint32_t highest_code_ = 0;
  Clock::time_point next_look_for_latecomers_;
  std::filesystem::file_time_type roster_touched_;
  bool has_slot_ = false;
  bool has_lead_ended_ = false;                    // With the launch.
  uint32_t moves_ = 0;                             // That the slot had made when this node took it.
  std::optional<Clock::time_point> signalled_at_;  // By SIGTERM.
  Clock::time_point next_look_for_end_;
  // When the last hold began, and Noticeboard::roster_touched() at the first look in it.
  std::pair<Clock::time_point, std::filesystem::file_time_type> roster_in_hold_;
  bool is_terminated_ =
      false;                  // The job is ending, or without a controller perhaps only this node.
  bool is_save_due_ = false;  // See final_save.h.
  bool is_doomed_ = false;    // It has raised its Noticeboard::ending_flag.
  std::string last_error_;
};

}  // namespace holdfast::tools
