#pragma once

#include <chrono>
#include <list>

#include "command/batch/dispatch.h"
#include "command/batch/hosts/time_limit.h"
#include "command/batch/member_news.h"
#include "command/batch/mute_nodes.h"
#include "command/batch/noticeboard.h"
#include "command/batch/save_errands.h"
#include "command/launcher/dead_store.h"
#include "command/launcher/own_stores.h"
#include "command/launcher/thin_exits.h"
#include "node/runtime/endpoint.h"
#include "protocol/membership/view/view.h"

namespace holdfast::tools {

// Gathers the evidence for dispatch(), and saves the job before its time limit. It runs in the
// batch script, and on another node if that is lost.
class Supervisor {
 public:
  Supervisor(Noticeboard board, Orders orders, Roster roster, OwnStores own);

  // Call it every Orders::period. False once another has taken over, or should.
  bool run_round();
  [[nodiscard]] const Roster& roster() const { return roster_; }

 private:
  using Clock = std::chrono::steady_clock;
  // Counted in rounds, so that a stall of this process accuses nobody.
  struct Pulse {
    uint64_t beat = 0;
    uint32_t heard = 0;
    uint32_t missed = 0;
    bool is_confirmed = false;  // The job has been seen to run while this node was quiet.
  };

  NodeHealth examine(const std::string& node);
  void tell_of_thin_exits(const Evidence& evidence);
  Evidence gather();
  void add_members(Evidence& evidence);
  void add_step_manager(Evidence& evidence, std::optional<NodeHealth> health);
  [[nodiscard]] bool is_silent_in_store(const Slot& slot, const StoreNews& store);
  [[nodiscard]] bool is_cut_off_spare(const Slot& slot, const StoreNews& store);
  [[nodiscard]] bool has_been_drained(const Slot& slot, const StoreNews& store) const;
  void add_safety(StoreNews& news, const core::ViewPtr& view);
  StoreNews ask_store();
  [[nodiscard]] bool is_cut_off() const;
  void check_reach_at_end();
  void follow_scheduler();
  void confirm_silence();
  [[nodiscard]] std::string choose_witness() const;
  void plan_save(const JobStatus& status, Clock::time_point as_of);
  void on_status(Errand& query);
  void stand_in_for_script(const Evidence& evidence);
  void end_without_first_host();
  void requeue_for_nodes(const Evidence& evidence, bool has_asked);
  void look_for_stranded_ranks(Evidence& evidence);
  void stop_servers_after_members(const Evidence& evidence);
  void report_on_members(const Evidence& evidence);

  Noticeboard board_;
  Orders orders_;
  std::unique_ptr<Scheduler> scheduler_ = scheduler_for(orders_);
  Roster roster_;
  OwnStores own_;
  DeadStoreWatch dead_store_;
  ThinExits thin_exits_;
  std::map<std::string, Pulse> pulses_;
  std::map<std::string, uint32_t> silent_rounds_;   // By node, once its ranks have been up.
  std::map<std::string, uint32_t> cut_off_rounds_;  // Of the nodes that report that they are.
  std::unique_ptr<core::Endpoint> store_;
  std::shared_ptr<const core::Layout> layout_;  // Of the store `layout_launch_`.
  uint64_t layout_launch_ = 0;
  Clock::time_point store_answered_ = Clock::now();
  Clock::time_point scheduler_answered_ = Clock::now();
  std::map<Ending, uint32_t> rounds_since_ending_;
  std::optional<Errand> query_;
  Clock::time_point queried_;
  std::optional<JobStatus> status_;
  TimeLimit limit_{orders_.on_hosts};
  std::optional<Clock::time_point> save_at_;  // Before the time limit.
  bool is_near_limit_ = false;
  bool is_between_stores_ = false;  // One has finished. The next is saved if the limit is near.
  bool has_status_problem_ = false;
  bool suspects_ = false;  // Something is wrong, so the scheduler is asked more often.
  bool is_store_sound_ = true;
  SaveErrands saves_{board_, orders_};
  Clock::time_point round_ended_ = Clock::now();
  std::optional<Errand> empty_step_;
  Clock::time_point next_empty_step_;
  uint64_t stopped_launch_ = 0;
  uint64_t saved_launch_ = 0;  // As its members had failed.
  MemberReader member_reader_;
  MuteNodes mute_nodes_;
  std::string report_problem_;
};

}  // namespace holdfast::tools
