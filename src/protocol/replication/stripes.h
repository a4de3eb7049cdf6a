#pragma once

#include <map>
#include <memory>

#include "protocol/kademlia/codes.h"
#include "protocol/replication/pipeline.h"

namespace holdfast::core {

// What a primary knows of its range's stripes, and the one place that frees them.
//
// A stripe is dropped once no table, cut, write or read needs it. Only the primary that named it
// can order its head, and does so once. So a dropped name never becomes current again, and a Drop
// stays true however late it comes. See journal/coding.md.
class Stripes {
 public:
  using Hold = std::shared_ptr<const void>;
  struct Stored {
    std::string key;
    Version version = 0;
    Head head;
  };

  Stripes(const Services& services, const Replica& replica, Pipeline& pipeline, Term term)
      : services_(services), replica_(replica), pipeline_(pipeline), term_(term) {}

  // The stripe is not dropped while the result lasts. A new one must be held until its head has
  // committed.
  [[nodiscard]] Hold hold(const Head& head);
  // The block is being rewritten while the result lasts, and may already be whole in this rank's
  // memory. So it is not lost, whatever becomes of its keepers.
  [[nodiscard]] Hold note_rewrite(StripeName name);
  // A reader is about to gather it, so it outlasts an overwrite for a moment if there is room.
  void lend(const Head& head);
  // Whether a new stripe is held only in case its write is repeated, and so is no live data.
  void set_aside(const Head& head, bool is_aside);

  // The committed row. Nothing if this rank is a filler, and does not know that row to be right.
  [[nodiscard]] std::optional<Stored> find(StripeName name) const;
  // The rows that their keepers have confirmed, to the coder or since. Those may be down now.
  [[nodiscard]] RowSet confirmed(const Head& head) const;
  [[nodiscard]] Level level_of(const Head& head) const;  // By those that count.
  [[nodiscard]] bool is_safe(const Head& head) const { return level_of(head) >= Level::kThin; }
  [[nodiscard]] std::optional<Head> head_of(std::string_view key) const;  // The committed one.
  // Whether that write may have the new stripe for its value. A rewrite that falls short of a put
  // must keep promise 1 and gain some margin. So it leaves no block worse, and cannot loop.
  [[nodiscard]] bool may_order(const Request& write, const Head& head) const;
  [[nodiscard]] RowSet rows_within_reach(const Head& head) const;  // Those on keepers that are up.
  [[nodiscard]] bool is_within_reach(const Head& head) const {
    return rows_within_reach(head).size() >= head.data_rows;
  }
  // The whole block, if it is out of reach but a rewrite has left it with this rank.
  [[nodiscard]] const Value* last_copy_of(const Head& head) const;
  // Whether too few fragments of a committed head remain, on any process that might return.
  [[nodiscard]] bool lacks_fragments(const Head& head) const;
  [[nodiscard]] bool is_lost(const Head& head) const {
    return lacks_fragments(head) && !is_being_rewritten(head.name);
  }
  // A gather did not find those rows. If that would be a loss, their keepers are asked to confirm
  // it.
  void on_denied(const Head& head, RowSet rows);
  [[nodiscard]] uint64_t denials() const { return denials_; }  // How many they have confirmed.

  void on_commit(const Entry& entry);  // Before it is applied.
  void on(Member from, const Inventory& inventory);
  // The term ends within its generation, so keepers must ask the primary about what is undropped.
  void leave_to_primary();
  Time tick();

 private:
  // A stripe that may soon be needed no more.
  struct Watched {
    Head head;
    std::weak_ptr<const void> hold;
    Version version = Cuts::kNeverStored;  // Of its row, once that has been replaced.
    Time lent_until = Time::min();
    bool is_live = true;        // It is in the table, or a write may be about to put it there.
    bool keepers_know = false;  // That it is not.
  };
  // What keepers have said in this generation, where it differs from the head.
  struct Reports {
    RowSet listed;
    RowSet renounced;
    uint64_t round = 0;  // Until this is confirmed, a later primary may have dropped those rows.
  };

  Watched& watch(const Head& head);
  [[nodiscard]] bool is_in_table(StripeName name) const {
    return replica_.table.heads().keys().contains(name);
  }
  [[nodiscard]] int64_t spare_rows_of(const Head& head) const;
  [[nodiscard]] bool has_only_tail();
  [[nodiscard]] bool is_lost_without(const Head& head, RowSet missing) const;
  [[nodiscard]] bool is_being_rewritten(StripeName name) const;
  void note_listed(Member from, FragmentName name);
  [[nodiscard]] Time needed_until(const Watched& watched, bool lacks_room) const;
  void drop_unneeded(bool lacks_room);

  const Services& services_;
  const Replica& replica_;
  Pipeline& pipeline_;
  Term term_;
  std::map<StripeName, Watched> watched_;
  std::map<StripeName, Reports> reports_;
  StripeName rewritten_;
  std::weak_ptr<const void> rewrite_;
  uint64_t undropped_bytes_ = 0;                    // Of the blocks replaced since the last review.
  bool leaves_to_primary_ = pipeline_.is_deputy();  // It knows which cuts are away.
  uint64_t denials_ = 0;
  Time review_at_;
  Time due_ = kNever;
};

}  // namespace holdfast::core
