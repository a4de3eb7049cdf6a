#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <mutex>

#include "directory/job_search.h"
#include "guest/attach.h"
#include "guest/guest_writes.h"
#include "runtime/background_tasks.h"
#include "runtime/loop.h"

namespace holdfast::core {

// A process that stores nothing, and has a rank of the job, its gateway, make its calls.
class Guest final : public Machine {
 public:
  explicit Guest(const GuestConfig& config);  // Throws StartError.

  Reactor& reactor() { return reactor_; }

  void set_time(Time /*now*/) override {}
  void submit(CallId id, Call&& call, Duration waited) override;
  Time flush() override;
  void stop(std::string_view failure) override;

 private:
  struct Pending {
    Call call;
    Time deadline;
    bool sent = false;
  };
  // Filled by an errand, as reading the file may block.
  struct LatestRecord {
    std::mutex mutex;
    std::optional<JobRecord> job;
  };

  void find_first_gateway(const GuestConfig& config, Time deadline);
  void narrow_to(Rank rank, const GuestConfig& config, Time deadline);
  void search();
  void review_search();
  void use(ConnectionPtr gateway);
  void lose_gateway();
  void watch_gateway();

  [[nodiscard]] std::vector<CallId> pending_ids() const;
  void forward(CallId id);
  void on_grant(const WriteIdGrant& grant);
  void on_outcome(CallId id, Outcome&& outcome);
  void give_up(CallId id);
  void finish(CallId id, Outcome&& outcome);

  Reactor reactor_;
  BackgroundTasks background_;
  Directory directory_;
  JobRecord job_;
  bool attached_ = false;
  bool pinned_ = false;  // To one rank.
  std::shared_ptr<LatestRecord> latest_ = std::make_shared<LatestRecord>();
  std::optional<JobSearch> search_;
  ConnectionPtr gateway_;
  std::optional<Time> echo_sent_;
  absl::btree_map<CallId, Pending> pending_;
  absl::btree_set<std::pair<Time, CallId>> deadlines_;
  GuestWrites writes_;
  bool grant_asked_ = false;
  Timer review_{reactor_, [this] { gateway_ ? watch_gateway() : review_search(); }};
};

}  // namespace holdfast::core
