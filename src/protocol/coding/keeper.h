#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "protocol/coding/pace.h"
#include "protocol/coding/parts.h"

namespace holdfast::core {

// Holds this rank's fragments, for all the ranges of its crew. It knows nothing of keys or heads,
// and frees a fragment only when a primary says so. It lists each fragment to the range's primary
// until that has either committed its head or dropped it, so none is left behind by a failed write.
class Keeper {
 public:
  struct Stored {
    Value bytes;
    RangeId range;
    Epoch made_in;
    uint8_t row = 0;       // Or kRenouncedRow, with no bytes.
    bool is_held = false;  // As in Drop.
  };
  using Fragments = absl::btree_map<StripeName, Stored>;

  explicit Keeper(CodingParts& parts) : parts_(parts) {}

  [[nodiscard]] const Fragments& fragments() const { return fragments_; }
  [[nodiscard]] const Value* find(FragmentName name) const;
  [[nodiscard]] bool has_any_of(RangeId range) const;
  // What the live fragments will take once the writes under way have replaced older ones.
  [[nodiscard]] uint64_t memory_bytes() const {
    return left_of(bytes_, replaced_bytes_ + held_.bytes());
  }
  // Whether Drops may have been missed, so that some of those are not live at all.
  [[nodiscard]] bool is_unsure() const { return parts_.context.now < unsure_until_; }
  // Of the fragments that other ranks' puts have lately sent here, or are still sending.
  [[nodiscard]] uint64_t bytes_put_by_others() const;

  void on(Member from, Keep&& keep);
  void on(const Drop& drop);  // Only once this rank has its sender's view.
  void on_view();
  void on_link_lost(Member peer);
  Time tick();
  // Stores a fragment and tells nobody, so that a model of a job can start with terabytes.
  void preload(const Keep& keep);

 private:
  // The fragments of one range.
  struct Shelf {
    absl::btree_set<StripeName> stored;    // The primary has said that their heads are committed.
    absl::btree_set<StripeName> doubtful;  // All others.
    Generation generation;
    uint64_t replaced_bytes = 0;  // That Drops are expected to free.
    StripeName page_from;
    std::optional<StripeName> next_page;
    uint64_t page_number = 0;  // Of the Inventory that has that page.
    uint64_t answered = 0;     // The highest number so far.
    Time list_at = kNever;
    Time list_all_at = kNever;
    Time waits_since = kNever;        // For a turn of the background budget.
    bool has_warned = false;          // The primary, that the next listing may be late.
    bool is_awaited = false;          // A call waits for the next listing, so it needs no turn.
    Time unsure_until = Time::min();  // Or until the primary has judged all of them anew.
    bool must_list_all = false;       // That listing has yet to begin.
  };
  // A fragment that waits for room, or is being pulled.
  struct Arrival {
    Member coder;
    Keep keep;
    Time came;
    Time report_at;
    bool has_room = false;
    uint64_t room_asked = 0;  // The number of the Inventories that asked for it.
  };
  using Arrivals = std::map<StripeName, Arrival>;

  // A model's fragments have no bytes to check.
  [[nodiscard]] static bool is_damaged(const Value& fragment) {
    return fragment.bytes().size() == fragment.size() && !fragment.intact();
  }
  [[nodiscard]] const Value* find_same(const Keep& keep) const;
  [[nodiscard]] uint64_t bytes_put_by_other(const Arrival& arrival) const;
  [[nodiscard]] bool is_full() const {
    return parts_.room(/*with_repair_room=*/false) < 2 * kMostLoggedBytes;
  }
  [[nodiscard]] bool fits(const Keep& keep) const;
  [[nodiscard]] bool must_wait(const Arrival& arrival) const;
  void take(Arrivals::iterator arrival);
  void on_pulled(StripeName name, const Value& bytes, BlockReceiver::Arrival how);
  void store(const Keep& keep, const Value& bytes);
  void end(Arrivals::iterator arrival, std::optional<KeepResult> result);
  void review(Arrivals::iterator arrival);
  Time review_held();
  void ask_for_room();
  [[nodiscard]] bool have_all_answered(uint64_t number) const;

  Shelf& shelf_of(RangeId range);
  void expect_less_freed(Shelf& shelf, uint64_t bytes);
  void set_held(Stored& fragment, bool is_held);
  void note_held(Shelf& shelf, StripeName name);
  void on_page_answered(Shelf& shelf, const Drop& drop);
  void list_or_renounce(RangeId range, StripeName name);
  void scrub();
  void list_all_soon(Shelf& shelf);
  [[nodiscard]] Time list_in_turn(RangeId range, Shelf& shelf);
  void list(RangeId range, Shelf& shelf);
  void send(RangeId range, Inventory&& inventory);

  CodingParts& parts_;
  Fragments fragments_;
  std::map<RangeId, Shelf> shelves_;
  Arrivals arrivals_;
  uint64_t bytes_ = 0;           // With the arrivals that have room.
  uint64_t replaced_bytes_ = 0;  // Of all shelves.
  MemoryAccount::Charge held_{parts_.context.memory, MemoryAccount::Use::kHeld};
  bool held_too_much_ = false;       // Ever since the last request for room.
  Time unsure_until_ = Time::min();  // The latest of the shelves'.
  RecentBytes put_by_others_;        // Without the arrivals.
  uint64_t last_inventory_ = 0;
  Epoch up_since_;
  StripeName scrub_from_;
  Time scrub_at_;  // No tick is asked for it, as heartbeats bring enough.
  Time may_ask_at_ = Time::min();
  Time review_at_ = kNever;  // The earliest of the arrivals'.
  Time list_at_ = kNever;    // And of the shelves'.
};

}  // namespace holdfast::core
