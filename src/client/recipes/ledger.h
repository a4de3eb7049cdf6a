#pragma once

#include <mutex>

#include "client/recipes/ledger_growth.h"
#include "client/recipes/ledger_takeovers.h"
#include "client/recipes/ledger_watch.h"

namespace holdfast::core {

// One process's work on a ledger: finding, claiming and finishing tasks. Thread-safe.
class Ledger {
 public:
  Ledger(Client& client, const std::string& name, int64_t tasks, Duration lease,
         bool grows = false);

  // This handle sets a task aside once so many of its owners have crashed.
  void set_max_crashes(int64_t count);
  // Waits for a task. Returns nothing once all are finished, or the ledger is retired. Throws
  // TaskFailed instead if any has failed.
  std::optional<TaskClaim> claim();
  // For a claim that never reached the program. The next call of `claim` returns it.
  void give_back(TaskClaim claim) { client_.untold_claims().add(name_hash_, claim); }
  // Returns whether the claim still stands.
  bool renew(TaskClaim claim);
  // Returns whether this call, or a failed one that it repeats, finished the task. The claim need
  // not be the latest. `is_untold` is set if a call fails that may have won. It goes with the claim
  // to the repeat, as that may come through another client. The finish that wins adds `more`.
  bool finish(TaskClaim claim, std::string_view result, bool* is_untold = nullptr,
              Payloads more = {});
  std::optional<Value> payload(int64_t task);  // Nothing if there is no such task.
  LedgerGrowth& growth() { return growth_; }
  LedgerPages& pages() { return pages_; }

 private:
  // What a task is finished with.
  struct Yield {
    std::string_view result;
    Payloads more;
  };

  // What an idle process remembers from one look to the next.
  struct Vigil {
    uint32_t pauses = 0;
    bool follows_growth = false;
    LedgerPages::Extent extent;
    PageSpan part;
    std::optional<PageSpan> finished_part;
  };

  struct BroodSighting {
    Time since;
    uint64_t delivered = 0;
  };

  void start_over();
  std::optional<TaskClaim> recover_claim();
  std::optional<TaskClaim> search_nearby();
  std::optional<TaskClaim> search_grown();
  std::optional<TaskClaim> search_newest();
  PageSpan open_pages();
  std::optional<TaskClaim> search_watched(PageSpan part, std::optional<PageSpan>& finished_part);
  std::optional<TaskClaim> watch_for_task(LedgerWatch& watch, uint64_t losses,
                                          std::optional<FailedEnd>& failed_end);
  std::optional<TaskClaim> look_round(LedgerWatch& watch, Vigil& vigil,
                                      std::optional<FailedEnd>& failed_end);
  std::optional<FailedEnd> take_news(const LedgerSeat& end);
  std::optional<FailedEnd> look_for_end(bool are_all_marked);
  std::optional<TaskClaim> follow_lead(std::optional<uint64_t> lead);
  std::optional<TaskClaim> search_part(PageSpan part, uint64_t last, uint64_t most_empty = 0);
  void deliver_stale_broods();
  bool mark_if_finished();
  std::optional<TaskClaim> claim_here();
  std::pair<size_t, Takeovers::Verdict> pick(const TaskPage& page);
  std::optional<TaskClaim> take(size_t place, TaskPage next, bool is_listed);
  std::vector<uint64_t> failed_at_end();
  bool move_on_in(PageSpan part);
  bool move_into(PageSpan span);
  void announce_end();
  bool decide_finish(TaskClaim claim, Yield yield, FinishTurns::Record& record, bool& has_tried);
  TaskSlot store_result(TaskClaim claim, std::string_view result, LedgerGrowth::Birth& birth,
                        FinishTurns::Record& record, bool& has_tried);
  void end_birth(int64_t parent, LedgerGrowth::Birth& birth, const Brood& brood, bool has_won);
  void on_page_of(int64_t task, absl::FunctionRef<void(LedgerPages::Page&)> use);
  TaskSlot read_slot(int64_t task);
  TaskSlot change(int64_t task, absl::FunctionRef<bool(TaskSlot&, TaskPage&)> edit,
                  WriteFate* fate = nullptr);

  Client& client_;
  LedgerPages pages_;
  LedgerGrowth growth_{client_, pages_};
  const SecretHash name_hash_;
  const uint64_t lease_ms_;
  const Owner self_;
  const uint64_t handle_;

  CallMutex mutex_;      // For the rest.
  uint64_t losses_ = 0;  // Picks the summaries of the pages that this process goes by.
  bool is_over_ = false;
  bool has_ended_well_ = false;  // It is over, and known to have no failed task.
  uint64_t here_ = 0;            // The page that this process works on,
  LedgerPages::Page page_;       // as it last saw it.
  bool has_claimed_here_ = false;
  uint32_t busy_pages_met_ = 0;  // Since the last that nobody else worked on.
  uint64_t first_open_ = 0;      // If it grows, no page before this one will have work.
  std::map<uint64_t, BroodSighting> broods_seen_;  // By their first task.
  Takeovers takeovers_{client_, self_};
};

}  // namespace holdfast::core
