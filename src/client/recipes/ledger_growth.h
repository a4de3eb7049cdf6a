#pragma once

#include <span>

#include "client/recipes/ledger_pages.h"

namespace holdfast::core {

using Payloads = std::span<const std::string_view>;

// Throws std::invalid_argument unless a task may have this as its `what`.
void check_task_bytes(std::string_view bytes, std::string_view what);

// Adds tasks to a ledger, and finds out when no more can come. Thread-safe.
// journal/growing-ledger.md has the invariant.
class LedgerGrowth {
 public:
  static constexpr size_t kMostChildren = size_t{1} << 20;

  // One call's new tasks. Unless it keeps or drops them, their indices wait for the call's repeat.
  class Birth {
   public:
    // `claim` is 0 for an `add`.
    Birth(LedgerGrowth& growth, uint64_t claim, Payloads payloads)
        : growth_(growth), claim_(claim), payloads_(payloads) {}
    Birth(const Birth&) = delete;
    Birth& operator=(const Birth&) = delete;
    ~Birth();

    [[nodiscard]] bool has_tasks() const { return !payloads_.empty(); }
    // Reserves the indices, and stores the large payloads. No task exists yet.
    Brood prepare();
    void leave_to_repeat(uint64_t first);
    void keep() { first_.reset(); }
    void drop();  // Only if no write has named them, or ever will.

   private:
    [[nodiscard]] SecretHash hash() const;
    [[nodiscard]] bool is_small(size_t index) const;
    void on_large_payloads(Op op, uint64_t first);

    LedgerGrowth& growth_;
    const uint64_t claim_;
    const Payloads payloads_;
    std::optional<uint64_t> first_;
  };

  LedgerGrowth(Client& client, LedgerPages& pages) : client_(client), pages_(pages) {}

  void check_payloads(Payloads payloads) const;
  // Returns the index. After a failure, this client's next add of the same payload is its repeat.
  int64_t add(std::string_view payload);
  // For an index that never reached the program. The repeat of its add returns it.
  void give_back(std::string_view payload, int64_t task);
  void seal();
  // `page` is the task's, as it was at any time, or blank.
  std::optional<Value> payload(uint64_t task, TaskPage page);

  // Makes all its tasks exist, or returns false as the ledger is retired. The first `known` do.
  bool deliver(const Brood& brood, uint64_t known = 0);
  // How many of its tasks exist. They are always the first.
  uint64_t count_delivered(const Brood& brood, uint64_t known);
  static void remove(LedgerPages::Page& page, const Brood& delivered);
  // Nothing while a task may still be added or finished. Its count is 0 if none has failed.
  // Moves `first_open` past the pages that can never have work again.
  std::optional<FailedEnd> find_end(uint64_t losses, uint64_t& first_open);

 private:
  void check_grows(std::string_view verb) const;
  [[nodiscard]] std::string payload_key(uint64_t task) const;
  LedgerPages::Extent extend(int64_t amount);
  uint64_t reserve(uint64_t count, bool minds_seal);
  bool change(uint64_t number, LedgerPages::Page& page, absl::FunctionRef<bool(PageGrowth&)> edit);
  bool is_at_rest(uint64_t number, LedgerPages::Page& page, uint64_t tasks);
  [[noreturn]] void throw_sealed();

  Client& client_;
  LedgerPages& pages_;
  std::atomic<bool> is_sealed_ = false;  // As far as this handle knows.
};

}  // namespace holdfast::core
