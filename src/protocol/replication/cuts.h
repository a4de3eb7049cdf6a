#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>
#include <string>

#include "protocol/storage/table.h"
#include "wire/replication_messages.h"

namespace holdfast::core {

// The states of a range that its primary keeps for snapshots, while writes go on.
//
// A snapshot's asker reads every range twice: Op::kCut, and once all have answered, Op::kCheckCut.
// If no range changed between its two reads, all the cuts show the store as it was between the two
// passes. Writes are held in between so that this succeeds under load. Only success depends on
// the hold and on the clock, not safety.
//
// A large job always has some failover between the passes. So held writes stay out of the log, and
// followers learn of the hold. A successor then goes on with it, and can see that the log still
// ends at the cut.
//
// The rank that took a cut is its owner, and keeps and saves it whatever role it has later. A later
// primary awaits that cut: it frees no fragments that the cut may need.
class Cuts {
 public:
  static constexpr Version kNeverStored = UINT64_MAX;

  void on_asked(const Request& request, Time now);  // An Op::kCut has arrived.
  void follow_hold(Duration left, Time now);        // As a follower.
  // These answer confirmed reads. `last` is the version of the cut's last entry. `unchanged` is the
  // version that the check names, if the range's log still ends there.
  Outcome take(const Request& request, Version last, Time now);
  Outcome check(const Request& request, std::optional<Version> unchanged = std::nullopt);
  // Makes the cut `name`, if it was taken at `last`, show the entries of `tail` as committed.
  void include(std::string_view name, Version last, const std::deque<Entry>& tail);
  // Visits the rows of the cut `name` from `from` on. Returns the cut's version, or nothing if the
  // rows are no longer kept. Earlier rows stay for a second reader, until memory is short.
  std::optional<Version> walk(std::string_view name, const Table& table, Cursor from,
                              Table::Visitor visit);
  void keep(std::string_view name, Time now);  // Its asker is still there.
  void drop(std::string_view name);

  void step_up(Time now);  // Any cut may be away, until the askers have had time to say which.
  void step_down();
  // Returns false if this rank has had to give up waiting for that cut.
  bool await(std::string_view name, Version last, Time now);
  [[nodiscard]] bool has(std::string_view name) const;  // As its owner.

  [[nodiscard]] Duration hold_left(Time now) const;  // No write may enter the log for so long.
  [[nodiscard]] bool allow_commits(Time now);
  void before_commit(const Entry& entry, const Table& table);
  // Before a copy stores that version of the key, or erases it if there is none.
  void before_copy(std::string_view key, std::optional<Version> version, const Table& table);
  // Whether a cut has, or may have, a head of this name that the table no longer has.
  // `version` is that of its row, or 0 if that is not known.
  [[nodiscard]] bool needs(StripeName name, Version version = 0) const;
  // Whether a cut would keep that row if it were replaced.
  [[nodiscard]] bool would_keep(std::string_view key, Version version) const;
  [[nodiscard]] uint64_t memory_bytes() const;
  // Frees the rows that have been read, and else the cuts whose patience is over. `read_at` is when
  // this rank last saved a page of each. Returns whether it gave a cut up.
  bool give_way(Time now, const std::map<std::string, Time>& read_at);
  [[nodiscard]] bool is_idle() const { return cuts_.empty() && hold_ends_ == kNever; }
  Time tick(Time now, bool is_short_of_memory);

 private:
  // kLeft is a cut whose owner has stepped down before its check, which a successor may make.
  enum class Stage : uint8_t { kTaken, kSpoilt, kChecked, kLeft, kAway };
  struct Cut {
    std::string name;
    uint64_t attempt = 0;
    Version last = 0;  // Rows above it were stored after the cut.
    Time expires;
    Time taken;
    Duration patience{};  // As in CutTerms.
    Stage stage = Stage::kTaken;
    Table replaced;              // The cut's rows that have since been overwritten or erased.
    uint64_t next_position = 0;  // With `next_key`, the furthest row that a reader has asked for.
    std::string next_key;
    bool forgets_read_rows = false;
    // The keys of an included tail. Their rows are in `replaced`, whatever the table has.
    std::set<std::string, std::less<>> of_tail;

    [[nodiscard]] bool is_kept() const { return stage == Stage::kChecked || stage == Stage::kLeft; }
    [[nodiscard]] Cursor next() const { return {next_position, next_key}; }
    [[nodiscard]] Cursor first_kept() const { return forgets_read_rows ? next() : Cursor(); }
    [[nodiscard]] bool would_keep(std::string_view key, Version version) const;
    bool forget_read_rows();  // Returns whether it had any.
  };

  [[nodiscard]] Cut* find(std::string_view name);
  [[nodiscard]] bool awaits_check() const;
  void begin_hold(Duration length, Time now);

  std::list<Cut> cuts_;
  Time hold_ends_ = kNever;  // kNever once commits have been allowed again.
  bool is_asked_ = false;    // The hold has begun, though this rank may have taken no cut.
  bool owes_turn_ = false;
};

}  // namespace holdfast::core
