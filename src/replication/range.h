#pragma once

#include <memory>

#include "replication/cut_reader.h"
#include "replication/follower.h"
#include "replication/primary.h"

namespace holdfast::core {

// A copy of a range at this rank, and the role that the view gives it: primary, follower, or none
// while it is a reserve, or is kept only in case the rank is taken back.
class Range {
 public:
  Range(const Services& services, RangeId id);

  void on_view();
  // Messages of the current generation.
  void on(Member from, Append&& append);
  void on(Member from, Appended&& appended);
  void on(Member from, Stage&& stage);
  void on(Member from, Staged&& staged);
  void on(Member from, CopyStart&& start);
  void on(Member from, CopyStop&& stop);
  void on(Member from, CopyAsk&& ask);
  void on(Member from, CopyPage&& page);
  [[nodiscard]] bool wants(const Stage& stage) const {
    return follower_ && follower_->wants(stage);
  }
  // For an offered write. Null unless this rank serves the range.
  [[nodiscard]] BlockRoom::Ticket ask_for_room(const Request& request, uint64_t bytes);
  // An offered value has not arrived: that of `stage`, or if it is null, that of a page.
  void on_missed(const Stage* stage, bool is_lost);
  void on_link_lost(Member peer);
  void read_own_cut(Request&& request) { cut_reader_.on(std::move(request)); }
  Time flush();

  [[nodiscard]] RangeId id() const { return id_; }
  [[nodiscard]] const Replica& replica() const { return replica_; }
  [[nodiscard]] Table take_table() { return std::move(replica_.table); }
  [[nodiscard]] Cuts& cuts() { return replica_.cuts; }
  [[nodiscard]] Primary* primary() const { return primary_.get(); }
  [[nodiscard]] uint64_t freeing_bytes() const;  // How much of its memory is about to be freed.
  [[nodiscard]] bool is_useless() const {
    return services_.context.now >= discard_at_ && replica_.cuts.is_idle();
  }

 private:
  void begin_generation(const RangeState& state);
  void prepare_replica(const RangeState& state);
  void discard_recent_keys();
  void consider_discarding();
  [[nodiscard]] bool is_spare() const { return discard_at_ != kNever; }  // No view counts on it.
  [[nodiscard]] bool is_unused() const {
    return is_spare() || !services_.context.view->serves(id_);
  }
  [[nodiscard]] Learner* learner() const { return follower_ ? follower_->learner() : nullptr; }

  const Services& services_;
  RangeId id_;
  Replica replica_;
  CutReader cut_reader_{services_, replica_};
  RangeState state_;
  RanksUntil awaited_;
  uint32_t newest_copy_ = 0;                 // In this generation.
  BlockRoom block_room_{services_.context};  // Blocks that are arriving outlive a generation.
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Follower> follower_;
  Time discard_at_ = kNever;
  Time unused_since_ = kNever;  // A copy that fails does not end that.
};

}  // namespace holdfast::core
