#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "client/recipes/call_mutex.h"
#include "client/recipes/crew.h"
#include "client/recipes/finish_turns.h"
#include "client/recipes/held_claims.h"
#include "client/recipes/recent_heads.h"
#include "client/recipes/strays.h"
#include "client/recipes/unfinished_uploads.h"
#include "client/recipes/unsettled_writes.h"
#include "client/recipes/untold_appends.h"
#include "client/recipes/untold_claims.h"
#include "client/recipes/write_fate.h"
#include "wire/call.h"

namespace holdfast::core {

// A call gave no answer, or was refused. The recipe has stopped, and may be repeated.
class CallFailed : public std::runtime_error {
 public:
  explicit CallFailed(Outcome outcome, const std::string& message = "")
      : std::runtime_error(message), outcome(std::move(outcome)) {}

  // The program has asked the call to end. It is kUnavailable, or kUnknown after a write.
  static CallFailed interruption() {
    CallFailed failed({Status::kUnavailable});
    failed.is_interruption = true;
    return failed;
  }

  Outcome outcome;
  bool is_interruption = false;
};

// Whether a repeat of the call may succeed once the job has recovered.
inline bool ran_out_of_time(const Outcome& outcome) {
  return outcome.status == Status::kUnknown ||
         (outcome.status == Status::kUnavailable && !outcome.is_lost);
}

// Rethrows the failure of a call that has made its write, and then could not finish. Only a repeat
// does the rest, so the call fails. But it must not deny the write.
[[noreturn]] void throw_after_write(const CallFailed& failed);

// For data that the library's own keys name, and that is not there.
[[noreturn]] void throw_missing(const std::string& what);

// Plain calls, on which arrays and the other recipes are built. A process's store and the simulator
// each provide them. Every method blocks, and may be called by several threads.
//
// A write that ends Unknown is settled before the next call on its key. So a recipe may be repeated
// as it is: its first try cannot land after the second, or after a later write.
// That needs the write's ticket. One without counts in `forgotten_writes`, and a repeat must then
// not rely on a key to which its first try sent other bytes.
class Client {
 public:
  using Make = absl::FunctionRef<Call(size_t index)>;
  using Take = absl::FunctionRef<void(size_t index, Outcome&&)>;

  // Calls that were started together, and whose outcomes are taken as they come.
  class Flight {
   public:
    using Arrivals = std::vector<std::pair<size_t, Outcome>>;

    virtual ~Flight() = default;  // Cancels its waits.
    virtual void start(size_t first_index, std::vector<Call> calls) = 0;
    // Hands over the outcomes that have arrived, after waiting at most `timeout` for one.
    virtual Arrivals collect(Duration timeout) = 0;
    // For a caller that gives up: stops all retrying, and waits for the outcome of each write.
    virtual Arrivals drain() { return {}; }
  };

  virtual ~Client() = default;

  virtual std::unique_ptr<Flight> begin_flight() = 0;
  virtual std::vector<std::string> keys_with(const std::string& prefix) = 0;
  // For work that can be put off: it does not wait for a range that is down.
  virtual std::vector<std::string> keys_unless_down(const std::string& prefix) {
    return keys_with(prefix);
  }
  [[nodiscard]] virtual std::optional<Member> member() const = 0;  // Only a rank has one.
  [[nodiscard]] virtual bool is_guest() const = 0;
  // Whether it refuses all writes, by throwing std::invalid_argument.
  [[nodiscard]] virtual bool is_read_only() const { return is_snapshot(); }
  virtual Time now() = 0;
  virtual uint64_t random() = 0;  // Not 0, and unlike that of any other process.

  // From a view that is no older than any answer that this client has had, nor than the view in
  // which what it has read was written. So ask after the reads that it is to be combined with.
  // Waits for such a view as long as a call may take, and then throws CallFailed.
  CrewPtr crew();
  [[nodiscard]] Duration patience() const;  // As long as a plain call may take.

  // Shows a rank's view as it is now. `look` must be quick, and make no call. Not for guests.
  virtual void inspect_view(absl::FunctionRef<void(const View&)> /*look*/) {}
  virtual void log_event(std::string_view /*text*/) {}  // For `holdfast events`.
  // A checkpoint's part is stored. `whole_step` is its step, if that now has all parts.
  virtual void note_progress(std::optional<int64_t> /*whole_step*/) {}
  // A guest's gateway, with a random name for the guest in place of the incarnation.
  virtual Member guest_seat() { return {}; }
  // Whether that gateway saw the guest's connection end with no close, and no move to another.
  virtual bool has_guest_vanished(Member /*seat*/) { return false; }

  // These throw CallFailed for any outcome but kOk, kNotFound and kConflict.
  // `fate` is filled in even if this throws.
  Outcome run(Call call, WriteFate* fate = nullptr);
  // Settles the write if need be.
  [[nodiscard]] bool has_happened(WriteFate& fate);
  [[nodiscard]] uint64_t forgotten_writes() const { return unsettled_.forgotten(); }
  Outcome get(std::string key) { return run({.op = Op::kGet, .key = std::move(key)}); }
  // Makes `count` calls, `window` at a time. After a failure, those under way are awaited.
  // `while_idle` is called now and then while none ends.
  void run_all(
      size_t count, size_t window, Make make, Take take, WriteFate* fate = nullptr,
      absl::FunctionRef<void()> while_idle = [] {});
  void erase_all(size_t count, absl::FunctionRef<std::string(size_t index)> key_of);

  struct Watch {
    std::string key;
    Version newer_than = 0;
  };
  // Returns the first watched key that is newer, or an erased log's length, with its place in
  // `watches`. Returns nothing at the deadline, or once `is_over`, which is asked whenever a view
  // may have changed.
  std::optional<std::pair<size_t, Outcome>> await(std::span<const Watch> watches, Time deadline,
                                                  absl::FunctionRef<bool()> is_over);
  void sleep(Duration span) {
    await({}, now() + span, [] { return false; });
  }

  Owner self();
  uint32_t signature();  // Odd. It tells this client from another that has a copy of its claim.
  [[nodiscard]] bool is_snapshot() const { return !member() && !is_guest(); }
  // For plain calls on `key` that this process's threads must not make side by side.
  CallMutex& mutex_for(const std::string& key) {
    return key_mutexes_[UnsettledWrites::hash_of(key) % key_mutexes_.size()];
  }
  UntoldAppends& untold_appends() { return untold_appends_; }
  HeldClaims& held_claims() { return held_claims_; }
  UntoldClaims& untold_claims() { return untold_claims_; }
  RecentHeads& recent_heads() { return recent_heads_; }
  Strays& strays() { return strays_; }
  FinishTurns& finish_turns() { return finish_turns_; }
  UnfinishedUploads& unfinished_uploads() { return unfinished_uploads_; }

 protected:
  // From the newest view at hand. One that is older than `wanted` is worth fetching again.
  virtual CrewPtr held_crew(Epoch wanted) = 0;
  [[nodiscard]] virtual Duration retry_for() const { return {}; }

 private:
  void note_epoch(Epoch epoch);
  Outcome run_bare(Call call);
  void note_outcomes(const Flight::Arrivals& arrived, const std::vector<size_t>& key_hashes,
                     WriteFate* fate);
  // These return the failure that keeps a new call from starting, if any.
  std::optional<Outcome> settle(UnsettledWrites::Entry write);
  std::optional<Outcome> settle_writes_to(const std::string& key);
  // Makes the next calls before index `end`, and notes their keys. Stops at such a failure.
  std::optional<Outcome> make_calls(Make make, size_t end, std::vector<size_t>& key_hashes,
                                    std::vector<Call>& calls);

  std::mutex epoch_mutex_;
  Epoch newest_epoch_;  // That an answer has shown.
  std::atomic<uint32_t> signature_ = 0;
  UnfinishedUploads unfinished_uploads_;
  UnsettledWrites unsettled_;
  UntoldAppends untold_appends_;
  HeldClaims held_claims_;
  UntoldClaims untold_claims_;
  FinishTurns finish_turns_;
  RecentHeads recent_heads_;
  Strays strays_;
  std::array<CallMutex, 16> key_mutexes_;
};

inline constexpr size_t kSmallCallWindow = 1024;

// Throws std::invalid_argument unless the user may call an array or a ledger so.
void check_name(std::string_view name, std::string_view what);

}  // namespace holdfast::core
