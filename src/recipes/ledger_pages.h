#pragma once

#include <atomic>

#include "recipes/done_tree.h"
#include "recipes/ledger_errors.h"
#include "recipes/ledger_records.h"
#include "recipes/record_batch.h"

namespace holdfast::core {

// The keys of a ledger, and what does not depend on who works on it. Thread-safe.
//
// The tree of finished pages, the seats and the news of the end only sum the pages up. A reset may
// empty a page and leave those, so each value of Crew::losses has its own.
class LedgerPages {
 public:
  using Page = SharedRecord<TaskPage>;
  using Header = LedgerHeader;

  LedgerPages(Client& client, const std::string& name, int64_t tasks);

  [[nodiscard]] uint64_t count() const { return (shape_.tasks + page_tasks() - 1) / page_tasks(); }
  [[nodiscard]] uint64_t page_tasks() const { return shape_.page_tasks; }
  [[nodiscard]] uint64_t tasks_in(uint64_t page) const;
  [[nodiscard]] Page page(uint64_t number) const;
  [[nodiscard]] std::string result_key(uint64_t task, uint64_t name) const;
  [[nodiscard]] std::string seat_key(uint64_t losses, uint64_t width, uint64_t number) const;
  [[nodiscard]] SharedRecord<Header> header() const;
  [[nodiscard]] SharedRecord<Header> end(uint64_t losses) const;  // Only `is_over` counts.
  [[nodiscard]] DoneTree done(uint64_t losses);
  [[nodiscard]] uint64_t losses() const;
  bool is_over(SharedRecord<Header>& end);
  void check_task(int64_t task) const;
  // Throws if the page was made under another header, which a reset has taken.
  void check_size(const TaskPage& page) const;
  // Throws if the ledger has been erased, whether or not another has taken its name.
  void check_not_erased();
  // Throws if a page that was read earlier may be such another ledger's.
  void check_own(uint64_t number, const TaskPage& page);
  void note_own(uint64_t number, const TaskPage& page);

  // Notes that a claim's finish is repeated through another client than the one in which it failed,
  // as no page shows that after retiring. Returns false if the ledger is retired already.
  bool note_passed_on(uint64_t claim);
  bool was_passed_on(uint64_t claim);

  // Makes the page fit for claims, or returns false as the ledger is retired.
  bool confirm(uint64_t number, Page& page);
  // For a key that the caller has just made. `number` picks the seal to read.
  bool erase_if_retired(const std::string& key, uint64_t number);
  // Frees the tasks whose results are gone, so that they are claimed again.
  void reopen_lost(uint64_t number, Page& page);
  // Nothing if the task is unfinished. Throws TaskFailed or LedgerRetired.
  std::optional<Value> result(int64_t task);
  // Of the finished tasks from `first` on. It may stop before `end`, to bound its memory.
  RecordBatch results(int64_t first, int64_t end);
  uint64_t progress();
  void retire();

  // Writes `next` with the task as failed, unless the page has changed.
  void set_aside(uint64_t task, Page& page, TaskPage next, std::string_view reason);
  std::vector<uint64_t> failed();  // Sorted.
  uint64_t retry_failed();         // Returns how many this call has put back.
  // Nothing while any task may still be finished.
  std::optional<FailedEnd> find_failed_end(uint64_t losses);
  bool still_holds(const FailedEnd& end);
  [[noreturn]] void throw_failed(uint64_t first_task, uint64_t count) const;

 private:
  // What the header says of retiring, and after a reset also the seals that keep copies of it.
  struct Retirement {
    bool is_sealed = false;
    std::optional<uint64_t> finished;
    bool has_lost_count = false;  // The seals are of a release that kept no copies.
    std::vector<uint64_t> failed;
    std::vector<uint64_t> passed_on;

    [[nodiscard]] bool is_final() const { return finished || has_lost_count; }
  };

  // The pages on which a task has ever failed. Each is listed before it is changed.
  struct FailureIndex {
    std::vector<uint64_t> pages;
    HOLDFAST_FIELDS(pages)
  };

  // A page that is known to be this ledger's. While its first slot keeps that line, the ledger has
  // not been erased. This spares the header, which all processes would ask.
  struct OwnPage {
    uint64_t number = 0;
    uint64_t line = 0;
    bool operator==(const OwnPage&) const = default;
  };

  struct NumberedSlot {
    int64_t task = 0;
    TaskSlot slot;
  };

  std::vector<NumberedSlot> settled_among(int64_t first, int64_t end);  // Finished or failed.
  std::vector<Value> results_of(std::span<const NumberedSlot> finished);
  [[nodiscard]] SharedRecord<FailureIndex> failure_index() const;
  std::vector<uint64_t> pages_that_may_have_failures();
  void read_pages(std::span<const uint64_t> numbers,
                  absl::FunctionRef<void(uint64_t number, const TaskPage&)> visit);
  OwnPage own_page();
  std::optional<Header> read_header_unless_erased();
  Header read_own_header();
  Retirement retirement();
  [[noreturn]] void throw_retired() const;
  bool is_sealed(uint64_t number);
  static Header agree_on_shape(Client& client, const std::string& name, int64_t tasks);
  static std::optional<uint64_t> size_of_pages_left(Client& client, const std::string& name,
                                                    uint64_t tasks);
  [[nodiscard]] std::string seal_key(uint64_t number) const;
  [[nodiscard]] std::string summary_prefix(uint64_t losses) const;
  std::vector<size_t> lost_results(uint64_t number, const TaskPage& page);
  uint64_t count_finished(uint64_t losses);
  [[nodiscard]] std::string passed_on_prefix() const { return prefix_ + "passed/"; }
  // The steps of retiring. They set `has_changed` once they change what a user can see.
  void seal(bool& has_changed);
  void write_seals(Op op, uint64_t count, const Header& copy, bool& has_changed);
  void erase_sealed(bool& has_changed);
  void close(std::vector<uint64_t> numbers, bool& has_changed);
  void make_room(bool& has_changed);
  void erase(const std::vector<std::string>& keys, bool& has_changed);

  Client& client_;
  const std::string name_;
  const std::string prefix_;                           // Of all that retiring erases.
  std::atomic<uint64_t> had_header_after_ = losses();  // These losses did not take it.
  const Header shape_;
  std::atomic<uint64_t> unsealed_after_ = 0;  // These losses took no seal, as there was none.
  std::mutex own_page_mutex_;
  OwnPage own_page_;
};

}  // namespace holdfast::core
