#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "testing/harness/checker/checker.h"

namespace holdfast::harness {

constexpr bool is_put(core::Op op) { return op == core::Op::kPut || op == core::Op::kPutIf; }
constexpr bool is_erase(core::Op op) { return op == core::Op::kErase || op == core::Op::kEraseIf; }
constexpr bool is_conditional(core::Op op) {
  return op == core::Op::kPutIf || op == core::Op::kEraseIf;
}

// Checks that one key's calls are linearizable. Versions give the order of the key's states, so
// no search is needed: it remains to bound the moment at which each state began, and to find a
// state for every answer.
class KeyOrder {
 public:
  // `calls` have their settles folded in, and their ends moved out by the clocks' uncertainty.
  KeyOrder(const std::string& key, std::span<const Record> calls, Verdict& verdict);

  [[nodiscard]] bool may_be_absent(Time begin, Time end) const;
  [[nodiscard]] bool may_exist_by(Time time) const { return first_write_ <= time; }

 private:
  struct State {
    core::Version version = 0;
    const Record* write = nullptr;  // Null if it is one of the unresolved, but not known which.
    const Record* seen = nullptr;   // The first call to prove that the state had begun.
    std::optional<Fingerprint> value;
    Time earliest = Time::min();  // The state began between these two.
    Time latest = core::kNever;
    const Record* bound = nullptr;  // The call that sets `latest`.
    Time last_seen = Time::min();   // It was still current at or after this.

    [[nodiscard]] bool absent() const;
    [[nodiscard]] std::optional<int64_t> count() const;  // What an add would start from.
  };

  // A time in which the key may have been absent: it starts no sooner than `from`, and ends no
  // later than `until`.
  struct Absence {
    Time from;
    Time until;
  };

  using PutsByValue = std::map<Fingerprint, std::vector<const Record*>>;
  static constexpr uint32_t kCountBytes = sizeof(int64_t);

  void note(const Record& call);
  void note_write(const Record& call);
  void note_sighting(const Record& call, core::Version version, std::optional<Fingerprint> value);
  void merge_states();
  void attribute_states();
  void collect_unseen(const PutsByValue& unseen_puts);
  void report_unexplained(const State& state);
  void bound_states();
  void collect_absences();
  void check_transition(const State* before, const State& state);
  void check_counter();
  void check_answer(const Record& call);

  [[nodiscard]] const Record* superseder(core::Version version, Time time) const;
  [[nodiscard]] size_t first_state_after(core::Version version) const;
  [[nodiscard]] Time end_of_states_before(size_t index) const;
  [[nodiscard]] Time first_erase_of(core::Version version) const;
  void report(Flaw flaw, const Record& call, std::string_view what, const Record* other = nullptr);

  const std::string& key_;
  std::span<const Record> calls_;
  Verdict& verdict_;

  std::vector<State> states_;              // By version.
  std::vector<Absence> absences_;          // In order.
  std::vector<const Record*> unresolved_;  // Writes whose result stayed unknown, by start.
  // When the first of those began that stores an unseen value, erases, or erases one version.
  Time first_unresolved_put_ = core::kNever;
  Time first_unresolved_erase_ = core::kNever;
  absl::flat_hash_map<core::Version, Time> unresolved_erases_of_;
  std::vector<Time> unresolved_erases_;  // When each began.
  size_t erases_spent_ = 0;
  Time first_write_ = core::kNever;
  int searches_left_ = 16;
};

}  // namespace holdfast::harness
