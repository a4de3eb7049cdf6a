#pragma once

#include <optional>
#include <vector>

#include "wire/head.h"
#include "wire/request_messages.h"
#include "wire/view_image.h"

namespace holdfast::core {

inline constexpr uint32_t kLastBallot = (1U << 19) - 1;  // A Board has room for no more.

// The range and generation that a replication message belongs to. Any other generation ignores it.
struct Term {
  RangeId range;
  Generation generation;
  uint32_t ballot = 0;  // Says which holder leads; see View::leader.
  HOLDFAST_FIELDS(range, generation, ballot)
};

// A leader's word that its players have every acknowledged write, and will until a later lineup has
// replaced this one. See replication/lineups.h.
struct Lineup {
  Generation generation;
  uint32_t ballot = 0;
  uint32_t serial = 0;
  Members players;

  [[nodiscard]] auto age() const { return std::tuple(generation, ballot, serial); }
  [[nodiscard]] bool has_all(const Members& members) const {
    return std::ranges::all_of(members, [&](Member who) { return contains(players, who); });
  }
  HOLDFAST_FIELDS(generation, ballot, serial, players)
};

struct WriteResult {
  Status status = Status::kOk;
  Version version = 0;
  int64_t number = 0;
  HOLDFAST_FIELDS(status, version, number)
};

enum class Effect : uint8_t {
  kNone,
  kStore,
  kStoreStaged,
  kStoreAll,  // The value is a list of Items from a snapshot.
  // The key is that of a user's log's record, at the result's number. The log's length follows it.
  kStoreRecord,
  kErase,
  kEraseAll,  // The value is a list of keys, and the entry has no key of its own.
  kLast = kEraseAll,
};

// An ordered write. It holds the effect, not the operation, so applying it needs no earlier state.
struct Entry {
  // It is ordered already, so a follower takes the memory for its value from the reserve if need
  // be.
  static constexpr bool kCannotBeRefused = true;

  Generation
      generation;  // In which it was ordered. With the ballot and sequence, this identifies it.
  WriteId id;
  uint64_t released = 0;
  WriteResult result;
  Effect effect = Effect::kNone;
  std::string key;
  Value value;                  // Left out of an Append for kStoreStaged: it travels in a Stage.
  uint64_t replaced_bytes = 0;  // Of the keys and values that it overwrites or erases.
  // The ID under which the value was staged, if that was not this write's own.
  std::optional<WriteId> upload;
  uint32_t ballot = 0;
  HOLDFAST_FIELDS(generation, id, released, result, effect, key, value, replaced_bytes, upload,
                  ballot)
};

// Makes an Append pass from follower to follower. The last one answers for all.
struct Chain {
  Member primary;
  Epoch epoch;                          // The primary's, when the round began.
  absl::InlinedVector<Rank, 4> onward;  // The followers after the receiver, the next one last.
  uint64_t room_kib = 0;                // The least of those before the receiver.
  Duration rest{};                      // The longest of theirs.
  bool is_reversed = false;             // It goes round the holders by rising rank.
  uint64_t freeing_kib = 0;             // As in Appended.
  HOLDFAST_FIELDS(primary, epoch, onward, room_kib, rest, is_reversed, freeing_kib)
};

// Primary to follower: entries from `first` on, and a round to confirm.
struct Append {
  Term term;
  uint64_t round = 0;
  Sequence committed = 0;
  Sequence inherited = 0;  // The end of the primary's log when its term began.
  Sequence first = 0;
  std::vector<Entry> entries;
  std::optional<Chain> chain;
  Duration hold{};    // For so long a snapshot keeps writes out of the log. A successor does too.
  Sequence kept = 0;  // So many of the committed entries may be missing at a benched holder.
  std::optional<Lineup> lineup;  // The leader's newest, until the follower has confirmed it.
  bool is_final = false;         // A promotion may follow, so the follower is to begin no ballot.
  // No writer of these entries had a newer view. A deputy needs none to lead, so it must be told.
  std::optional<Epoch> writers_epoch;
  HOLDFAST_FIELDS(term, round, committed, inherited, first, entries, chain, hold, kept, lineup,
                  is_final, writers_epoch)
};

enum class Lack : uint8_t { kNothing, kEntries, kValue, kLast = kValue };

struct Appended {
  Term term;
  uint32_t copy = 0;  // The learner's copy; 0 from a holder.
  uint64_t round = 0;
  Sequence matched = 0;
  Lack lack = Lack::kNothing;  // What keeps `matched` from rising.
  uint64_t room_kib = 0;       // For new user data.
  Duration rest{};             // As in ReturnPath.
  bool ends_chain = false;     // All this is true of every holder.
  uint64_t freeing_kib = 0;    // More room, once the tails of all the rank's ranges have committed.
  HOLDFAST_FIELDS(term, copy, round, matched, lack, room_kib, rest, ends_chain, freeing_kib)
};

// A block goes to the followers before it is ordered, so that it holds up no other write.
struct Stage {
  Term term;
  WriteId id;
  Value value;
  std::vector<Member> onward;  // The followers that are to get it from this one, in a chain.
  TimeLeft time_left;
  HOLDFAST_FIELDS(term, id, value, onward, time_left)
};

// After the last two, which only a slow value causes, another result follows.
enum class StageResult : uint8_t {
  kKept,
  kNoMemory,
  kTooLate,
  kArriving,
  kArrivingByDetour,  // From another follower.
  kLast = kArrivingByDetour
};

struct Staged {
  Term term;
  WriteId id;
  StageResult result = StageResult::kKept;
  HOLDFAST_FIELDS(term, id, result)
};

// What a range remembers of one origin's writes.
struct OriginImage {
  Member origin;
  uint64_t released = 0;
  std::vector<std::pair<uint64_t, WriteResult>> results;
  HOLDFAST_FIELDS(origin, released, results)
};

// Primary to learner: ask for pages. It is sent again when the learner is to follow the log.
struct CopyStart {
  Term term;
  uint32_t copy = 0;
  uint64_t memory_bytes = 0;
  bool is_urgent = false;
  std::optional<Sequence> follow_after;
  Sequence first = 0;  // The copy brings the keys written from this place on; with 0, all keys.
  bool is_log_only = false;  // The learner joins a thin list, and so needs no room for rows.
  HOLDFAST_FIELDS(term, copy, memory_bytes, is_urgent, follow_after, first, is_log_only)
};

// Primary to learner: this copy is given up, and no promotion rests on it.
struct CopyStop {
  Term term;
  uint32_t copy = 0;
  HOLDFAST_FIELDS(term, copy)
};

// The table comes first; then the keys that were written meanwhile, and the records.
enum class CopyStep : uint8_t { kRows, kChanges, kDone, kFull, kLast = kFull };

// A row that a learner has. A block keeps its version when it is rewritten to another stripe.
struct ManifestRow {
  std::string key;
  Version version = 0;
  std::optional<StripeName> stripe;
  HOLDFAST_FIELDS(key, version, stripe)
};

// Learner to primary. For rows: the manifest of what it has from the key `from` until before `to`,
// in the table's order. No key stands for the table's start or end.
struct CopyAsk {
  Term term;
  uint32_t copy = 0;
  CopyStep step = CopyStep::kRows;
  std::string from;
  std::string to;
  std::vector<ManifestRow> manifest;  // In that order.
  uint64_t first = 0;                 // For changes: the place in their list.
  bool follows_loss = false;          // It is repeated as the page may have been lost.
  HOLDFAST_FIELDS(term, copy, step, from, to, manifest, first, follows_loss)
};

// What differs from the manifest from the key `from` until before `to`, or the changes from the
// place `first` until before `next`. Recent keys follow those, and also go by `from` and `to`.
struct CopyPage {
  Term term;
  uint32_t copy = 0;
  CopyStep step = CopyStep::kRows;
  std::string from;
  std::string to;
  uint64_t first = 0;
  uint64_t next = 0;        // 0 at the end.
  bool is_urgent = false;   // As in View::needs_urgent_copy.
  bool is_at_rate = false;  // The copy waits for its set rate, so calls need not yield to it.
  std::vector<Fingerprint> drop;
  std::vector<Item> items;
  std::vector<OriginImage> records;
  HOLDFAST_FIELDS(term, copy, step, from, to, first, next, is_urgent, is_at_rate, drop, items,
                  records)
};

}  // namespace holdfast::core
