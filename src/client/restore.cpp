#include "client/restore.h"

#include <fmt/format.h>

#include <cstring>
#include <thread>

#include "client/snapshot_patience.h"

namespace holdfast::core {
namespace {

constexpr size_t kBatchCalls = 1024;
constexpr size_t kBatchBytes = size_t{4} << 20;

// This rank cannot tell the others why it stops, or need not.
class Abandoned : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// One rank's part in a restore.
//
// Ranks meet at the empty key, which no user can name. It counts the ranks that have loaded their
// share, and the last one erases it, so whoever sees it gone has a full store with no trace of the
// barrier. A rank that fails replaces the count with its reason.
class Loader {
 public:
  Loader(Endpoint& endpoint, const RestoreRole& role) : endpoint_(endpoint), role_(role) {}

  // The key exists throughout, so that a rank that restarts meanwhile finds the restore under way.
  void begin() { run_surely({.op = Op::kAdd, .argument = 0}); }

  void load(std::vector<Item>&& items) {
    for (Item& item : items) {
      batch_bytes_ += item.value.size();
      batch_.push_back({Op::kRestore, std::move(item.key), std::move(item.value), item.version});
      if (batch_.size() == kBatchCalls || batch_bytes_ >= kBatchBytes) flush();
    }
  }

  void arrive() {
    flush();
    const Outcome count = run_surely({.op = Op::kAdd, .argument = 1});
    if (count.status == Status::kOk && count.number == role_.size) run_surely({.op = Op::kErase});
  }

  void fail(std::string_view reason) {
    const std::string text = fmt::format("the restore failed on rank {}: {}", role_.rank, reason);
    if (run_surely({.op = Op::kPut, .value = Value::copy_of(text)}).status == Status::kOk) return;
    throw Abandoned(text);
  }

  void wait_for_all() {
    Patience patience(role_.timeout);
    for (Version seen = 0;;) {
      const Outcome barrier = run_surely({.op = Op::kGet});
      if (barrier.status == Status::kNotFound) return;
      int64_t arrived = 0;
      if (barrier.value.size() != sizeof arrived) {
        // Leaving at once would take the reason away from the ranks that have yet to read it.
        endpoint_.run({.op = Op::kClose, .timeout = role_.timeout});
        throw SnapshotError(std::string(barrier.value.bytes()));
      }
      std::memcpy(&arrived, barrier.value.bytes().data(), sizeof arrived);
      if (std::exchange(seen, barrier.version) != barrier.version) patience.renew_limit();
      rest(patience, fmt::format("only {} of {} ranks loaded their share of the snapshot", arrived,
                                 role_.size));
    }
  }

 private:
  void flush() {
    for (const Outcome& outcome : run_surely(batch_)) {
      if (outcome.status == Status::kOk) continue;
      throw SnapshotError(outcome.status == Status::kFull
                              ? "the snapshot does not fit; use more ranks or raise HOLDFAST_MEMORY"
                              : "the store refused a key of the snapshot");
    }
    batch_.clear();
    batch_bytes_ = 0;
  }

  Outcome run_surely(const Call& call) { return run_surely(std::span(&call, 1))[0]; }

  // Retries until each call has a definite outcome. An unknown write is settled, never just sent
  // again: the first might land after the barrier, on top of the user's newer value.
  std::vector<Outcome> run_surely(std::span<const Call> calls) {
    std::vector<Outcome> results(calls.size(), {.status = Status::kUnavailable});
    for (Patience patience(role_.timeout);; rest(patience, "the store stayed unavailable")) {
      check_interrupt();
      std::vector<size_t> open;
      std::vector<Call> tries;
      for (size_t index = 0; index < calls.size(); ++index) {
        const Outcome& result = results[index];
        if (is_definite(result)) continue;
        open.push_back(index);
        const bool unsettled = result.status == Status::kUnknown;
        tries.push_back(unsettled ? Call{.op = Op::kSettle, .argument = result.ticket}
                                  : calls[index]);
      }
      std::vector<Outcome> outcomes(tries.size());
      if (!tries.empty()) endpoint_.run(tries, outcomes);
      for (size_t index = 0; index < open.size(); ++index) {
        if (is_definite(outcomes[index])) patience.renew();
        update(results[open[index]], std::move(outcomes[index]));
      }
      if (std::ranges::all_of(results, is_definite)) return results;
    }
  }

  static bool is_definite(const Outcome& outcome) {
    return outcome.status != Status::kUnavailable && outcome.status != Status::kUnknown &&
           outcome.status != Status::kCancelled;
  }

  static void update(Outcome& result, Outcome&& outcome) {
    if (outcome.status == Status::kClosed) throw Abandoned("the job closed during the restore");
    const bool still_unknown = result.status == Status::kUnknown && !is_definite(outcome) &&
                               outcome.status != Status::kCancelled;
    if (!still_unknown) result = std::move(outcome);
  }

  void rest(Patience& patience, std::string_view trouble) const {
    if (patience.exhausted()) {
      throw Abandoned(fmt::format(
          "the restore timed out: {}; start the job again, with a longer timeout if no rank died",
          trouble));
    }
    std::this_thread::sleep_for(patience.rest());
  }

  void check_interrupt() const {
    if (role_.interrupted && role_.interrupted()) throw Abandoned("the restore was interrupted");
  }

  Endpoint& endpoint_;
  const RestoreRole& role_;
  std::vector<Call> batch_;
  size_t batch_bytes_ = 0;
};

}  // namespace

Restore::Restore(std::string path) : path_(std::move(path)) {
  try {
    manifest_ = read_manifest(path_);
  } catch (const SnapshotError& error) {
    problem_ = error.what();
  }
}

void Restore::run(Endpoint& endpoint, const RestoreRole& role) const {
  Loader loader(endpoint, role);
  if (role.rejoined) return loader.wait_for_all();
  try {
    if (!problem_.empty()) throw SnapshotError(problem_);
    loader.begin();
    for (size_t index = role.rank; index < manifest_.parts.size(); index += role.size) {
      read_part(path_, manifest_.parts[index],
                [&](std::vector<Item>&& items) { loader.load(std::move(items)); });
    }
    loader.arrive();
  } catch (const Abandoned&) {
    throw;
  } catch (const SnapshotError& error) {
    loader.fail(error.what());
  }
  loader.wait_for_all();
}

}  // namespace holdfast::core
