#pragma once

#include <memory>

#include "protocol/replication/cut_reader.h"
#include "protocol/replication/election.h"
#include "protocol/replication/follower.h"
#include "protocol/replication/leader_doubt.h"
#include "protocol/replication/primary.h"

namespace holdfast::core {

// A copy of a range at this rank, and the role that the view gives it: primary, follower, or none
// while it is a reserve, or is kept only in case the rank is taken back.
//
// Where the range has ballots, its holders may give the lead to another of them for a while. That
// is in range_ballots.cpp.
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
  void on(Member from, AskVote&& ask);
  void on(Member from, Vote&& vote);
  void on(Member from, Noted&& noted);
  void on(Member from, Doubting&& doubting);
  void on(Member from, SignOfLife&& sign);
  void on(Member from, Summons&& summons);
  // Whether the request has to wait until this rank leads, or has lost its election.
  [[nodiscard]] bool is_too_early(const Request& request) const;
  // Passes a small call on if another holder leads. Returns whether it has.
  bool passes_on(Request& request);
  [[nodiscard]] Vote vote_in(Term term) const {
    return {term, services_.lineups.find(id_), replica_.committed()};
  }
  [[nodiscard]] Term term() const { return {id_, state_.generation, ballot_}; }
  [[nodiscard]] std::optional<Member> leader() const {
    return services_.context.view->leader(term());
  }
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
  [[nodiscard]] Table& table() { return replica_.table; }
  [[nodiscard]] Table take_table() { return std::move(replica_.table); }
  [[nodiscard]] Cuts& cuts() { return replica_.cuts; }
  [[nodiscard]] Primary* primary() const { return primary_.get(); }
  // By the view, as primary() is none during each election, and a deputy serves no scans.
  [[nodiscard]] bool serves_scans() const { return serves_scans_; }
  [[nodiscard]] uint64_t freeing_bytes() const;  // How much of its memory is about to be freed.
  [[nodiscard]] bool is_useless() const {
    return services_.context.now >= discard_at_ && replica_.cuts.is_idle();
  }

 private:
  // What a follower knows that bears on standing for the next ballot.
  struct Outlook {
    uint64_t round = 0;  // The newest of this ballot.
    bool is_pledged = false;
    uint32_t hedges_out = 0;
    Time hedge_passed_at = Time::min();
    Time stand_at = kNever;  // Only at the view's primary.
  };

  void begin_generation(const RangeState& state);
  void begin_term();
  void lead(const Mandate& mandate);
  [[nodiscard]] bool is_primary() const {
    return services_.context.view->primary(id_) == services_.context.self;
  }
  [[nodiscard]] bool is_player(Member who) const;
  bool hears(Member from, Term term);
  void enter_ballot(uint32_t ballot);
  void on_round(const Append& append);
  void on_leader_heard();
  void doubt_leader(const Request& hedge);
  void stand(std::optional<Member> late);
  void on_elected();
  Time review_ballot();
  void prepare_replica(const RangeState& state);
  void discard_recent_keys();
  void consider_discarding();
  [[nodiscard]] bool is_spare() const { return discard_at_ != kNever; }  // No view counts on it.
  [[nodiscard]] bool is_unused() const { return is_spare() || !is_served_; }
  [[nodiscard]] Learner* learner() const { return follower_ ? follower_->learner() : nullptr; }

  const Services& services_;
  RangeId id_;
  Replica replica_;
  CutReader cut_reader_{services_, replica_};
  RangeState state_;
  RanksUntil awaited_;
  uint32_t ballot_ = 0;
  uint32_t newest_copy_ = 0;                 // In this term.
  BlockRoom block_room_{services_.context};  // Blocks that are arriving outlive a generation.
  std::unique_ptr<Primary> primary_;
  std::vector<CodedWrites::Unfinished> unfinished_;  // Of this rank's last term in this generation.
  std::unique_ptr<Follower> follower_;
  std::optional<Election> election_;
  std::optional<Member> late_leader_;  // That election is to replace it.
  Outlook outlook_;
  std::optional<LeaderDoubt> doubt_;
  bool serves_scans_ = false;
  bool must_step_up_ = false;       // Another rank was the primary when this one last led.
  uint32_t fruitless_ballots_ = 0;  // Since a leader was last heard.
  uint32_t relapses_ = 0;           // Takeovers in quick succession.
  Time handed_back_at_ = Time::min();
  bool is_served_ = false;  // As the view says. Every turn asks.
  Time discard_at_ = kNever;
  Time unused_since_ = kNever;  // A copy that fails does not end that.
};

}  // namespace holdfast::core
