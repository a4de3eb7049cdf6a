#pragma once

#include <atomic>

#include "client/recipes/done_tree.h"
#include "client/recipes/ledger_errors.h"
#include "client/recipes/ledger_records.h"
#include "client/recipes/record_batch.h"

namespace holdfast::core {

// The keys of a ledger, and what does not depend on who works on it. Thread-safe.
//
// The tree of finished pages, the seats and the news of the end only sum the pages up. A reset may
// empty a page and leave those, so each value of Crew::losses has its own.
//
// Those keys and the pages have the ledger's ID in their names, so that what a handle writes after
// an erase is nothing to the next ledger.
class LedgerPages {
 public:
  using Page = SharedRecord<TaskPage>;
  using Header = LedgerHeader;

  static constexpr int64_t kMostTasks = int64_t{1} << 40;
  static constexpr size_t kMostBytesInPage = 64;  // Of a result or a payload.

  static constexpr std::string_view kPayloadFolder = "payload/";

  // Of a ledger that grows: how many indices are in use or reserved.
  struct Extent {
    uint64_t tasks = 0;
    bool is_sealed = false;
    Version version = 0;
  };

  LedgerPages(Client& client, const std::string& name, int64_t tasks, bool grows = false);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool grows() const { return shape_.grows_since.has_value(); }
  [[nodiscard]] uint64_t first_tasks() const { return shape_.tasks; }
  // Of a ledger that grows, as far as this handle knows.
  [[nodiscard]] uint64_t count() const { return pages_for(known_tasks_); }
  [[nodiscard]] uint64_t pages_for(uint64_t tasks) const {
    return (tasks + page_tasks() - 1) / page_tasks();
  }
  [[nodiscard]] std::string key_of(std::string_view rest) const {
    return prefix_ + std::string(rest);
  }
  [[nodiscard]] std::string extent_key() const { return key_of("extent"); }
  Extent read_extent();
  Extent note_extent(int64_t counter, Version version = 0);
  [[nodiscard]] bool has_task(uint64_t number, const TaskPage& page, size_t place) const {
    return number * page_tasks() + place < shape_.tasks || page.has_added(place);
  }
  [[nodiscard]] bool has_any_task(uint64_t number, const TaskPage& page) const {
    return has_task(number, page, 0) || (page.growth && !page.growth->added.empty());
  }
  // Throws if the ledger grows, and a reset may have taken tasks. Nothing could name them again.
  void check_no_task_lost() const;
  [[noreturn]] void throw_retired() const;
  // For a task or a page that is not there. Throws if that is because all are gone.
  void check_in_use();
  [[nodiscard]] uint64_t page_tasks() const { return shape_.page_tasks; }
  [[nodiscard]] uint64_t tasks_in(uint64_t page) const;  // Once it is full.
  [[nodiscard]] Page page(uint64_t number) const;
  [[nodiscard]] std::string result_key(uint64_t task, uint64_t name) const;
  [[nodiscard]] std::string seat_key(uint64_t losses, uint64_t width, uint64_t number) const;
  [[nodiscard]] SharedRecord<Header> header() const;
  [[nodiscard]] bool is_own(const Header& found) const {
    return found.page_tasks != 0 && found.id == shape_.id;
  }
  [[nodiscard]] SharedRecord<Header> end(uint64_t losses) const;  // Only `is_over` counts.
  [[nodiscard]] DoneTree done(uint64_t losses);
  [[nodiscard]] uint64_t losses() const;
  bool is_over(SharedRecord<Header>& end);
  void check_task(int64_t task) const;
  // Throws if the page was made under another header, which a reset has taken.
  void check_size(const TaskPage& page) const;
  // Throws if the ledger has been erased, whether or not another has taken its name.
  void check_not_erased();
  // The same, but it trusts the page for which it last passed, while that has slots.
  void check_not_erased(uint64_t number, const TaskPage& page);
  // Before a claim. Without copies of the header, a reset that took it would take all results.
  void require_copies(uint64_t page);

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
  // For an erase_prefix that has taken ledgers. It spares the keys that their workers write
  // meanwhile, and those would carry on in them.
  static void erase_strays(Client& client, const std::string& prefix);
  // Whether a key that has `rest` behind the ledger's name and mark may keep a copy of the header.
  static bool names_copy(std::string_view rest);

  // Writes `next` with the task as failed, unless the page has changed.
  void set_aside(uint64_t task, Page& page, TaskPage next, std::string_view reason);
  std::vector<uint64_t> failed();      // Sorted. Of the tasks that a reset has left.
  std::vector<uint64_t> all_failed();  // The same, but it throws if some may be gone.
  uint64_t retry_failed();             // Returns how many this call has put back.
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
    bool has_lost_tasks = false;  // It grew, and was retired after a reset.
    std::vector<uint64_t> failed;
    std::vector<uint64_t> passed_on;

    [[nodiscard]] bool is_final() const { return finished || has_lost_count; }
  };

  // The pages on which a task has ever failed. Each is listed before it is changed.
  struct FailureIndex {
    std::vector<uint64_t> pages;
    HOLDFAST_FIELDS(pages)
  };

  // Takes the place of Header::grows_since when the counts are stored, if they may be short.
  static constexpr uint64_t kHadLostTasks = UINT64_MAX;
  static constexpr std::string_view kSeatFolder = "seat/";
  static constexpr std::string_view kResultFolder = "result/";
  // So many seals keep a copy of the header, as a reset that took all would leave a new ledger.
  static constexpr uint64_t kSealsWithCopy = 8;

  struct NumberedSlot {
    int64_t task = 0;
    TaskSlot slot;
  };

  std::vector<NumberedSlot> settled_among(int64_t first, int64_t end);  // Finished or failed.
  void check_no_result_lost(std::span<const NumberedSlot> settled, int64_t first,
                            int64_t end) const;
  std::vector<Value> results_of(std::span<const NumberedSlot> finished);
  [[nodiscard]] SharedRecord<FailureIndex> failure_index() const;
  std::vector<uint64_t> pages_that_may_have_failures();
  uint64_t finished_of_known();  // Like progress, but of the tasks that a reset has left.
  [[nodiscard]] bool may_have_lost_tasks() const;
  [[noreturn]] void throw_lost_tasks() const;
  // For a total over all tasks, once it has been taken.
  void check_total();
  void read_pages(std::span<const uint64_t> numbers,
                  absl::FunctionRef<void(uint64_t number, const TaskPage&)> visit);
  // Until it is retired, some keys that never change keep copies of the header. They spare the
  // header, which all processes would ask. An erase takes them all, and a reset hardly ever does.
  static std::string copy_key(const std::string& name, uint64_t number);
  [[nodiscard]] uint64_t copies() const;
  void offer_copies();
  void write_copies(uint64_t seal);  // Any seal will do, so a claim names the one that it needs.
  // Of a copy or a seal. Those of the first release give a header of zeros.
  static std::optional<Header> copy_in(const Outcome& got);
  static std::optional<Header> find_copy(Client& client, const std::string& name);
  static bool has_header(Client& client, std::string_view name, uint64_t id);
  static void erase_if_stray(Client& client, const std::string& key);
  [[nodiscard]] bool is_own_copy(const Outcome& got) const;
  std::optional<Header> read_header_unless_erased();
  Header read_own_header();
  Retirement retirement();
  bool is_sealed(uint64_t number);
  static Header agree_on_shape(Client& client, const std::string& name, int64_t tasks, bool grows,
                               bool& has_made_header);
  static Header make_header(Client& client, const std::string& name, uint64_t tasks, bool grows);
  // Like SharedRecord::update, for a change that may bring a lost header back from its copies.
  static bool update_lost_header(SharedRecord<Header>& header,
                                 absl::FunctionRef<bool(Header&)> change);
  static void check_never_retired(const Crew& crew, const std::string& name);
  static std::vector<uint64_t> sizes_of_pages_left(Client& client, const std::string& name,
                                                   uint64_t tasks);
  static std::string seal_key(const std::string& name, uint64_t id, uint64_t number);
  [[nodiscard]] std::string summary_prefix(uint64_t losses) const;
  std::vector<size_t> lost_results(uint64_t number, const TaskPage& page);
  std::vector<uint64_t> unmarked(uint64_t losses);
  uint64_t count_finished(uint64_t losses);
  [[nodiscard]] std::string passed_on_prefix() const { return prefix_ + "passed/"; }
  // The steps of retiring. They set `has_changed` once they change what a user can see.
  void seal(bool& has_changed);
  void write_seals(bool& has_changed);
  void confirm_seals();
  void erase_sealed(bool& has_changed);
  void close(std::vector<uint64_t> numbers, bool& has_changed);
  [[nodiscard]] uint64_t last_reset() const;
  [[nodiscard]] Value as_copy(Header header) const;
  [[nodiscard]] Value as_unconfirmed_copy() const;
  void make_room(bool& has_changed);
  void erase(const std::vector<std::string>& keys, bool& has_changed);

  Client& client_;
  const std::string name_;
  std::atomic<uint64_t> had_header_after_ = last_reset();  // That did not take it.
  bool has_made_header_ = false;
  const Header shape_;
  const std::string prefix_;                  // Of all that retiring erases, but for the copies.
  std::atomic<uint64_t> unsealed_after_ = 0;  // These losses took no seal, as there was none.
  // Or it needs none for its results, as the pages of a ledger with no ID are found without them.
  std::atomic<bool> has_copies_ = shape_.has_copies || shape_.id == 0;
  std::atomic<uint64_t> known_tasks_ = shape_.tasks;
  std::atomic<uint64_t> checked_page_ = UINT64_MAX;
};

}  // namespace holdfast::core
