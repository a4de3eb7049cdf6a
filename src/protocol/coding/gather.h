#pragma once

#include <map>
#include <memory>

#include "protocol/coding/keeper.h"
#include "protocol/coding/policy.h"

namespace holdfast::core {

// Keepers that have lately held up a gather, and until when others are asked in their place.
using DoubtedKeepers = std::map<Member, Time>;

// Pulls enough fragments of one stripe, and puts the block together. It runs at the primary or at
// the reader. It prefers the data rows, which need no decoding, and turns to another row when a
// keeper is late or declines.
class Gather : public std::enable_shared_from_this<Gather> {
 public:
  enum class State : uint8_t {
    kUnderWay,
    kWhole,    // Or refused, if there was no memory for it.
    kTooLate,  // It goes on from what it has if it is wanted again, as after the next.
    kFailed,
  };
  // Only a primary that gathers for a call keeps trying keepers that seem out of reach. A reader
  // can ask the primary instead, and a rewrite can be done later.
  enum class Purpose : uint8_t { kReader, kRewrite, kPrimary };

  Gather(CodingParts& parts, const Keeper& keeper, DoubtedKeepers& doubted, Head head);

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] const Head& head() const { return head_; }
  [[nodiscard]] const Value& block() const { return block_; }  // Once it is whole.
  [[nodiscard]] RowSet denied() const { return denied_; }  // Their keepers lacked them when asked.
  [[nodiscard]] double share_received() const;
  // Those that are up in the view, and whose rows have failed to arrive.
  [[nodiscard]] Members unreached_keepers() const;

  void want(Purpose purpose, Time deadline);
  // Reports the data rows as they arrive, to the last reader that has asked for that.
  void watch(std::function<void(const AnswerPart&)> watcher) const {
    watcher_ = std::move(watcher);
  }
  void stop(State state);
  void on_denied(Member from, uint32_t row);
  Time tick(int64_t& work);  // As in Scatter.

 private:
  struct Row {
    uint32_t fetch = 0;  // Counts the fetches that have ended.
    Time deadline;
    Time retry_at = Time::min();
    uint32_t received = 0;  // In the present fetch.
    bool has_bytes = false;
  };

  [[nodiscard]] BlockId block_id(uint32_t row) const {
    return block_of({head_.name, static_cast<uint8_t>(row)});
  }
  [[nodiscard]] bool may_exist(uint32_t row) const;
  [[nodiscard]] Time doubted_until(uint32_t row) const;
  [[nodiscard]] bool is_trusted(uint32_t row) const { return doubted_until(row) == Time::min(); }
  [[nodiscard]] std::optional<uint32_t> best_other_row() const;
  void doubt(uint32_t row);
  void pass_over(uint32_t row);
  void fetch(uint32_t row);
  void cancel(uint32_t row);
  void on_arrival(uint32_t row, const Value& bytes, BlockReceiver::Arrival how);
  void report(uint32_t row, const Value& bytes, uint32_t received);
  void note_failed(uint32_t row);
  void replace_late_rows();
  void fetch_enough();
  void add(uint32_t row, const Value& bytes);
  [[nodiscard]] bool has_enough() const { return arrived_.size() >= head_.data_rows; }
  [[nodiscard]] Value place_for(uint32_t row);
  bool join_in_place();
  void decode(int64_t& work);

  CodingParts& parts_;
  const Keeper& keeper_;
  DoubtedKeepers& doubted_;
  Head head_;
  mutable std::function<void(const AnswerPart&)> watcher_;
  std::vector<Fragment> fragments_;
  std::optional<FragmentDecoder> decoder_;
  Value place_;  // Data rows arrive in their parts of it, so it often becomes the block.
  Value block_;
  std::vector<Row> rows_;
  RowSet arrived_;
  RowSet placed_;  // They have been given their part.
  RowSet fetching_;
  RowSet denied_;
  RowSet declined_;  // They come after the other trusted rows, and cannot be declined again.
  State state_ = State::kTooLate;
  Purpose purpose_ = Purpose::kReader;
  bool has_failed_row_ = false;
  bool is_out_of_time_ = false;
  Time asked_at_ = kNever;                 // When it began to fetch.
  Duration first_wait_ = Duration::max();  // From then until any keeper's bytes came.
  Time deadline_;
  Time due_;
  Time review_at_;
};

}  // namespace holdfast::core
