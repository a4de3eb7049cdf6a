#pragma once

#include <map>
#include <mutex>

#include "recipes/ledger_watch.h"

namespace holdfast::core {

struct TaskClaim {
  int64_t task = 0;
  uint64_t id = 0;
};

// One process's work on a ledger: finding, claiming and finishing tasks. Thread-safe.
class Ledger {
 public:
  Ledger(Client& client, const std::string& name, int64_t tasks, Duration lease);

  // Waits for a task. Returns nothing once all are finished, or the ledger is retired.
  std::optional<TaskClaim> claim();
  // Returns whether the claim still stands.
  bool renew(TaskClaim claim);
  // Returns whether this claim is the one that finished the task. It need not be the latest.
  bool finish(TaskClaim claim, std::string_view result);
  LedgerPages& pages() { return pages_; }

 private:
  // When another's claim was first seen as it is now. Each observer times leases by its own clock.
  struct Sighting {
    uint64_t claim = 0;
    uint64_t renewals = 0;
    Time since;
  };

  std::optional<TaskClaim> search_nearby();
  std::optional<TaskClaim> watch_for_task(LedgerWatch& watch);
  std::optional<TaskClaim> search_part(PageSpan part, uint64_t last);
  bool mark_if_finished();
  std::optional<TaskClaim> claim_here();
  std::optional<size_t> pick(const TaskPage& page);
  bool is_abandoned(uint64_t task, const TaskSlot& slot);
  bool move_on_in(PageSpan part);
  bool move_into(PageSpan span);
  void announce_end();
  TaskSlot change(int64_t task, absl::FunctionRef<bool(TaskSlot&)> edit);

  Client& client_;
  LedgerPages pages_;
  const Duration lease_;
  const Owner self_;
  const uint64_t handle_;

  std::mutex mutex_;  // For the rest.
  bool is_over_ = false;
  uint64_t here_ = 0;       // The page that this process works on,
  LedgerPages::Page page_;  // as it last saw it.
  bool has_claimed_here_ = false;
  uint32_t busy_pages_met_ = 0;  // Since the last that nobody else worked on.
  std::map<uint64_t, Sighting> sightings_;
};

}  // namespace holdfast::core
