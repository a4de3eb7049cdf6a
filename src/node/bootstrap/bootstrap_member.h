#pragma once

#include "node/bootstrap/collector.h"
#include "node/bootstrap/launch_tree.h"

namespace holdfast::core {

// A new job's start on every rank but 0: it registers with rank 0, through its collector if it has
// one, and waits for the roster.
class BootstrapMember {
 public:
  BootstrapMember(StartContext& start, Meeting meeting);

  [[nodiscard]] const Secret& secret() const { return meeting_.secret; }

  // For a start by all-gather. Where others can register through this rank, if it collects.
  std::optional<Address> open_for_others();
  void set_collector(const std::optional<Address>& address);

  // Returns view 0 once the job is launched, or null if rank 0 cannot be reached just now.
  // Throws StartError.
  ViewPtr run();
  // Whether rank 0 refused at each of its addresses, the last time that it was dialed.
  [[nodiscard]] bool abandoned() const { return abandoned_; }
  [[nodiscard]] bool has_reached_rank_zero() const { return has_ip(registration_.address); }
  [[nodiscard]] bool has_roster_of(const JobRecord& job) const {
    return tree_ && tree_->secret() == job.secret;
  }
  // The job that rank 0 has said runs already, if this process had no part in its launch.
  std::optional<JobRecord> take_running_job() { return std::exchange(running_job_, {}); }
  // As in Progress, with addresses that this host can dial.
  [[nodiscard]] const std::vector<Registration>& estate() const { return estate_; }

 private:
  [[nodiscard]] std::vector<Attachment> attachments() const;
  std::optional<Progress> await_end();
  ChannelPtr reach_rank_zero();
  std::optional<Progress> register_once();
  [[nodiscard]] bool is_on_rank_zeros_host() const;
  bool look_for_collector();
  std::optional<Progress> register_with_collector();
  std::optional<Progress> register_on(Channel& channel);
  [[nodiscard]] Progress still_waiting() const;
  void keep_estate(std::vector<Registration> estate);
  bool may_replace(const Progress& holder);
  [[nodiscard]] bool heard_from_parent() const;
  void drop_parent();
  void drop_parent_of_replaced_meeting();
  std::optional<Progress> await_parent(Duration longest);
  void take_roster();

  StartContext& start_;
  Meeting meeting_;
  std::vector<Address> dial_order_;  // Rank 0's addresses, the last that answered first.
  Registration registration_;
  Rank collector_rank_;
  std::optional<Collector> own_collector_;  // If this rank is one.
  std::optional<Address> collector_;
  std::optional<Time> look_until_;  // While the collector's file is still to be found.
  bool collector_has_answered_ = false;
  bool collector_failed_ = false;
  bool abandoned_ = false;
  std::optional<JobRecord> running_job_;
  std::vector<Registration> estate_;
  std::optional<LaunchTree> tree_;  // Of the latest trial.
  ChannelPtr parent_;
  Progress prepared_;  // How the tree's preparation went.
};

}  // namespace holdfast::core
