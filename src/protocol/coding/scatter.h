#pragma once

#include <optional>

#include "protocol/coding/fragment_sender.h"
#include "protocol/coding/keeper.h"
#include "protocol/coding/pace.h"
#include "protocol/coding/parts.h"
#include "protocol/coding/policy.h"

namespace holdfast::core {

// Codes one block, and gets its fragments to the keepers that its primary has chosen. It runs at
// the primary or at the write's origin.
//
// It ends well once the stripe has its full margin and no keeper is worth waiting for. Otherwise it
// ends thin, or fails if not even promise 1 holds. Timers decide only which of those it is.
class Scatter {
 public:
  struct Task {
    Head head;
    KeepTerms terms;
    Value block;
    bool is_repeat = false;         // As in ScatterOrder.
    std::optional<BlockId> source;  // The block's name at this rank's sender, if it has one.
  };

  Scatter(CodingParts& parts, FragmentSender& sender, Task task);

  [[nodiscard]] std::optional<ScatterResult> result() const { return result_; }
  // With the checksums, and the rows that have been confirmed.
  [[nodiscard]] const Head& head() const { return task_.head; }
  // Whether it has ended well, and a keeper that it left out may yet get its fragment.
  [[nodiscard]] bool serves_stragglers() const;
  [[nodiscard]] bool may_succeed() const;  // Or has.
  [[nodiscard]] double share_delivered() const;
  [[nodiscard]] std::optional<BlockId> source() const { return task_.source; }
  // Whether the block would be stored much sooner in whole copies, which cross the coder's link
  // only once. They load the other links more, so that never holds while many ranks put blocks.
  [[nodiscard]] bool is_slower_than_copies(const Keeper& own_keeper) const;

  void on(Member from, const Kept& kept);
  void on_delivered(uint64_t bytes) { pace_.on_delivered(bytes, parts_.context.now); }
  void withdraw();  // Tells the keepers to wait for no more pieces.
  // The fragment that a keeper is pulling, or null.
  const Value* on_pull(Member from, uint32_t row, bool wants_bytes);
  void on_view() { due_ = parts_.context.now; }
  void on_link_lost(Member peer);
  // `work` is how many more bytes this rank may code before it looks at its sockets again.
  Time tick(int64_t& work);

 private:
  struct Row {
    Value fragment;
    Time first_sent = kNever;
    Time send_at = Time::min();
    Time quiet_from = kNever;  // A keeper that runs is heard again before this.
    bool was_heard = false;
  };

  [[nodiscard]] Member keeper_of(uint32_t row) const { return task_.head.rows[row].keeper; }
  [[nodiscard]] FragmentName name_of(uint32_t row) const {
    return {task_.head.name, static_cast<uint8_t>(row)};
  }
  [[nodiscard]] bool is_from_keeper(Member from, uint32_t row) const {
    return row < rows_.size() && keeper_of(row) == from && rows_[row].first_sent != kNever;
  }
  void encode(int64_t& work);
  void note_word(Row& row);
  void excuse(Row& row);
  void on_full(uint32_t row);
  Time send(uint32_t number);
  Time report_stall() const;
  Time await_margin(bool expects_rows, Duration patience);
  Time judge();
  void end(ScatterResult result);

  CodingParts& parts_;
  FragmentSender& sender_;
  Task task_;
  std::optional<FragmentEncoder> encoder_;
  std::vector<Row> rows_;  // None until the block has been coded.
  std::optional<ScatterResult> result_;
  RowSet seem_full_;  // By their keepers' word.
  RowSet with_room_ = RowSet::all();
  ScatterPace pace_;
  Time coded_at_;
  Time last_kept_;
  Time safe_since_ = kNever;
  Time ended_;
  Duration slowest_word_{};  // From a fragment's sending to its keeper's first answer.
  Time due_;
};

}  // namespace holdfast::core
