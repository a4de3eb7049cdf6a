#pragma once

#include <algorithm>

#include "client/recipes/shared_record.h"

// What a ledger stores. Snapshots hold these records, so a new field goes at the end, and must be
// one whose default is encoded as a zero byte.
namespace holdfast::core {

// Decodes a record that earlier releases wrote without so many of its last fields.
template <class Record>
std::optional<Record> decode_shorter(const Value& value, std::initializer_list<size_t> missing) {
  for (const size_t fields : missing) {
    if (auto record = decode<Record>(std::string(value.bytes()).append(fields, '\0')))
      return record;
  }
  return std::nullopt;
}

// One task's place in a page.
struct TaskSlot {
  enum class Stage : uint8_t {
    kFree,
    kClaimed,
    kFinished,
    kFinishedApart,
    kFailed,
    kPutBack,  // Free again after it failed.
    kLast = kPutBack,
  };

  // A task's first claim draws these bits of its ID, and each later one inherits them.
  static constexpr uint64_t kLineBits = uint64_t{UINT32_MAX} << 30;

  Stage stage = Stage::kFree;
  uint64_t claim = 0;  // The latest, or the one that finished the task.
  Owner owner;         // A guest's `member` is its seat: see Client::guest_seat.
  uint64_t lease_ms = 0;
  uint64_t renewals = 0;
  std::string result;  // Unless it is kept apart, under its result_name.

  [[nodiscard]] bool is_finished() const {
    return stage == Stage::kFinished || stage == Stage::kFinishedApart;
  }
  [[nodiscard]] bool has_failed() const { return stage == Stage::kFailed; }
  // Whether that claim was made on this slot, and not in an earlier ledger of the same name.
  [[nodiscard]] bool has_had(uint64_t id) const { return claim != 0 && (id & kLineBits) == line(); }
  [[nodiscard]] uint64_t line() const { return claim & kLineBits; }
  // A finished slot has no lease, and keeps two of Client::signature in its place, or 0. Clients
  // with copies of one claim so store results under different keys, and only one's repeat is true.
  // The first is mixed with the result's checksum.
  [[nodiscard]] uint64_t result_name() const { return claim ^ lease_ms; }
  [[nodiscard]] bool is_signed() const { return renewals != 0; }
  [[nodiscard]] bool is_signed_by(uint32_t signature) const {
    TaskSlot own;
    own.sign(signature);
    return renewals == own.renewals && owner.fields() == own.owner.fields();
  }
  // Seven bits go into each unused number, so that the page does not grow: the store may be full.
  void sign(uint32_t signature) {
    const auto part = [&](int index) { return signature >> (7 * index) & 0x7F; };
    renewals = part(0);
    owner = {.job = {part(1)}, .member = {{part(2)}, {part(3)}}};
  }
  HOLDFAST_FIELDS(stage, claim, owner, lease_ms, renewals, result)
};

// One owner of a task that has been taken over.
struct TaskTry {
  uint8_t place = 0;  // Of the task in its page.
  Owner owner;
  // Owners that had the task at the same time in one failure domain share a group. One power cut
  // may kill them all, so their crashes count as one.
  uint32_t group = 0;
  bool has_crashed = false;
  HOLDFAST_FIELDS(place, owner, group, has_crashed)
};

// A larger payload has a key of its own, and is nothing here.
using SmallPayload = std::optional<std::string>;

// The tasks that a finish has added, until their own pages have them.
struct Brood {
  uint64_t first = 0;
  uint64_t count = 0;
  std::vector<SmallPayload> payloads;  // Of the first few. The others have keys of their own.
  HOLDFAST_FIELDS(first, count, payloads)
};

// What a page has only in a ledger that grows. journal/growing-ledger.md has the invariant.
struct PageGrowth {
  std::vector<std::pair<uint8_t, SmallPayload>> added;  // With their places.
  std::vector<Brood> broods;
  bool is_fenced = false;  // It takes children, but no task from an `add` that the seal overtook.

  [[nodiscard]] const SmallPayload* find(size_t place) const {
    const auto found = std::ranges::find(added, place, [](const auto& each) { return each.first; });
    return found == added.end() ? nullptr : &found->second;
  }
  bool add(size_t place, const SmallPayload& payload) {  // Returns whether it is new.
    if (find(place) != nullptr) return false;
    added.emplace_back(place, payload);
    return true;
  }
  HOLDFAST_FIELDS(added, broods, is_fenced)
};

// Some tasks under one key. Each claim and each finish is one conditional put of its page.
struct TaskPage {
  // Not 0 once somebody has found the ledger in use after this key was made, so that retiring it
  // will erase the key and so end all that holders of its version can do. Until then the page takes
  // no claim. It is 1 more than the tasks of a full page, or 1 if the first release wrote it.
  uint8_t confirmation = 0;
  std::vector<TaskSlot> slots;  // Up to the last that was ever claimed.
  std::vector<TaskTry> tries;   // Only of unfinished tasks, oldest first.
  std::optional<PageGrowth> growth;

  static std::optional<TaskPage> from_first_format(const Value& value) {
    return decode_shorter<TaskPage>(value, {1, 2});
  }
  // What retiring makes of a page before it erases it. It is no longer than any page with a claim.
  [[nodiscard]] TaskPage closed() const {
    return {0, {{.lease_ms = failed_places(), .renewals = finished()}}};
  }
  [[nodiscard]] bool is_confirmed() const { return confirmation != 0; }
  [[nodiscard]] uint64_t page_tasks() const { return is_confirmed() ? confirmation - 1 : 0; }
  [[nodiscard]] bool is_closed() const { return !is_confirmed() && !slots.empty(); }
  [[nodiscard]] uint64_t finished() const;
  [[nodiscard]] uint64_t failed_places() const;  // As a mask.
  [[nodiscard]] uint64_t settled() const;        // Finished or failed.
  [[nodiscard]] bool has_added(size_t place) const {
    return growth && growth->find(place) != nullptr;
  }
  [[nodiscard]] bool has_broods() const { return growth && !growth->broods.empty(); }
  [[nodiscard]] bool is_fenced() const { return growth && growth->is_fenced; }
  PageGrowth& grow() { return growth ? *growth : growth.emplace(PageGrowth{}); }
  void forget_tries(size_t place) {
    std::erase_if(tries, [&](const TaskTry& each) { return each.place == place; });
  }
  HOLDFAST_FIELDS(confirmation, slots, tries, growth)
};

struct LedgerHeader {
  // As `stood_after`, until somebody has seen the header stand after the copy's key was made. The
  // ledger may have been erased before that, so such a copy never brings a header back.
  static constexpr uint64_t kUnconfirmed = UINT64_MAX;

  uint64_t tasks = 0;
  uint64_t page_tasks = 0;
  uint64_t seals = 0;  // Retiring writes so many keys, so that no one key is asked by all.
  bool is_over = false;
  std::optional<uint64_t> finished_when_retired;
  std::vector<uint64_t> failed_when_retired;
  uint64_t id = 0;  // Random, to tell it from an erased ledger of the same name.
  std::vector<uint64_t> passed_on_when_retired;  // See LedgerPages::note_passed_on.
  // A Crew::last_reset that had not taken the header. In the header itself it is the last only if
  // the ledger was begun after that.
  uint64_t stood_after = 0;
  bool has_copies = false;  // Enough are confirmed.
  // Only of a ledger that grows, which begins with `tasks`: Crew::last_reset when it was made.
  std::optional<uint64_t> grows_since;

  static std::optional<LedgerHeader> from_first_format(const Value& value) {
    return decode_shorter<LedgerHeader>(value, {1, 2, 3, 5, 6});
  }
  HOLDFAST_FIELDS(tasks, page_tasks, seals, is_over, finished_when_retired, failed_when_retired, id,
                  passed_on_when_retired, stood_after, has_copies, grows_since)
};

// The news that all tasks which are left have failed. Putting them back makes it out of date, so it
// holds only while the first one's page is at `version`.
struct FailedEnd {
  uint64_t first_task = 0;
  uint64_t count = 0;
  Version version = 0;
  HOLDFAST_FIELDS(first_task, count, version)
};

// See LedgerWatch.
struct LedgerSeat {
  uint64_t handle = 0;  // 0 if it is vacant.
  Owner holder;
  bool is_over = false;
  std::optional<uint64_t> lead;  // The page on which its last holder found a task.
  bool has_ended_well = false;   // It is over, and known to have no failed task.
  std::optional<FailedEnd> failed_end;

  static std::optional<LedgerSeat> from_first_format(const Value& value) {
    return decode_shorter<LedgerSeat>(value, {2});
  }
  HOLDFAST_FIELDS(handle, holder, is_over, lead, has_ended_well, failed_end)
};

}  // namespace holdfast::core
