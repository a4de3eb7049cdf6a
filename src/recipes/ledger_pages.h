#pragma once

#include <atomic>

#include "recipes/done_tree.h"

namespace holdfast::core {

// One task's place in a page.
struct TaskSlot {
  enum class Stage : uint8_t { kFree, kClaimed, kFinished, kFinishedApart, kLast = kFinishedApart };

  Stage stage = Stage::kFree;
  uint64_t claim = 0;  // The latest, or the one that finished the task.
  Owner owner;
  uint64_t lease_ms = 0;
  uint64_t renewals = 0;
  std::string result;  // Unless it is kept apart, under a key that names the claim.

  [[nodiscard]] bool is_finished() const { return stage >= Stage::kFinished; }
  HOLDFAST_FIELDS(stage, claim, owner, lease_ms, renewals, result)
};

// Some tasks under one key. Each claim and each finish is one conditional put of its page.
struct TaskPage {
  // Not 0 once somebody has found the ledger in use after this key was made, so that retiring it
  // will erase the key and so end all that holders of its version can do. Until then the page takes
  // no claim. It is 1 more than the tasks of a full page, or 1 if the first release wrote it.
  uint8_t confirmation = 0;
  std::vector<TaskSlot> slots;  // Up to the last that was ever claimed.

  // What retiring makes of a page before it erases it. It is no longer than any page with a claim.
  static TaskPage closed(uint64_t finished) { return {0, {{.renewals = finished}}}; }
  [[nodiscard]] bool is_confirmed() const { return confirmation != 0; }
  [[nodiscard]] uint64_t page_tasks() const { return is_confirmed() ? confirmation - 1 : 0; }
  [[nodiscard]] bool is_closed() const { return !is_confirmed() && !slots.empty(); }
  [[nodiscard]] uint64_t finished() const;
  HOLDFAST_FIELDS(confirmation, slots)
};

// The keys of a ledger, and what does not depend on who works on it. Thread-safe.
//
// The tree of finished pages, the seats and the news of the end only sum the pages up. A reset may
// empty a page and leave those, so each value of Crew::losses has its own.
class LedgerPages {
 public:
  using Page = SharedRecord<TaskPage>;
  struct Header {
    uint64_t tasks = 0;
    uint64_t page_tasks = 0;
    uint64_t seals = 0;  // Retiring writes so many keys, so that no one key is asked by all.
    bool is_over = false;
    std::optional<uint64_t> finished_when_retired;
    HOLDFAST_FIELDS(tasks, page_tasks, seals, is_over, finished_when_retired)
  };
  // See LedgerWatch.
  struct Seat {
    uint64_t handle = 0;  // 0 if it is vacant.
    Owner holder;
    bool is_over = false;
    std::optional<uint64_t> lead;  // The page on which its last holder found a task.
    HOLDFAST_FIELDS(handle, holder, is_over, lead)
  };

  LedgerPages(Client& client, const std::string& name, int64_t tasks);

  [[nodiscard]] uint64_t count() const { return (shape_.tasks + page_tasks() - 1) / page_tasks(); }
  [[nodiscard]] uint64_t page_tasks() const { return shape_.page_tasks; }
  [[nodiscard]] uint64_t tasks_in(uint64_t page) const;
  [[nodiscard]] Page page(uint64_t number) const;
  [[nodiscard]] std::string result_key(uint64_t task, uint64_t claim) const;
  [[nodiscard]] std::string seat_key(uint64_t losses, uint64_t width, uint64_t number) const;
  [[nodiscard]] SharedRecord<Header> header() const;
  [[nodiscard]] SharedRecord<Header> end(uint64_t losses) const;  // Only `is_over` counts.
  [[nodiscard]] DoneTree done(uint64_t losses);
  [[nodiscard]] uint64_t losses() const;
  bool is_over(SharedRecord<Header>& end);
  void check_task(int64_t task) const;
  // Throws if the page was made under another header, which a reset has taken.
  void check_size(const TaskPage& page) const;

  // Makes the page fit for claims, or returns false as the ledger is retired.
  bool confirm(uint64_t number, Page& page);
  // For a key that the caller has just made. `number` picks the seal to read.
  bool erase_if_retired(const std::string& key, uint64_t number);
  // Frees the tasks whose results are gone, so that they are claimed again.
  void reopen_lost(uint64_t number, Page& page);
  std::optional<Value> result(int64_t task);
  uint64_t progress();
  void retire();

 private:
  // What the header says of retiring, and after a reset also the seals that keep copies of it.
  struct Retirement {
    bool is_sealed = false;
    std::optional<uint64_t> finished;
    bool has_lost_count = false;  // The seals are of a release that kept no copies.

    [[nodiscard]] bool is_final() const { return finished || has_lost_count; }
  };

  Retirement retirement();
  bool is_sealed(uint64_t number);
  static Header agree_on_shape(Client& client, const std::string& name, int64_t tasks);
  static std::optional<uint64_t> size_of_pages_left(Client& client, const std::string& name,
                                                    uint64_t tasks);
  [[nodiscard]] std::string seal_key(uint64_t number) const;
  [[nodiscard]] std::string summary_prefix(uint64_t losses) const;
  std::vector<size_t> lost_results(uint64_t number, const TaskPage& page);
  uint64_t count_finished(uint64_t losses);
  [[nodiscard]] std::vector<uint64_t> pages_among(const std::vector<std::string>& keys) const;
  // The steps of retiring. They set `has_changed` once they change what a user can see.
  void seal(bool& has_changed);
  void write_seals(Op op, uint64_t count, const Header& copy, bool& has_changed);
  void erase_sealed(bool& has_changed);
  void close(std::vector<uint64_t> numbers, bool& has_changed);
  void make_room(bool& has_changed);
  void erase(const std::vector<std::string>& keys, bool& has_changed);

  Client& client_;
  const std::string name_;
  const std::string prefix_;  // Of all that retiring erases.
  const Header shape_;
  std::atomic<uint64_t> unsealed_after_ = 0;  // These losses took no seal, as there was none.
};

}  // namespace holdfast::core
