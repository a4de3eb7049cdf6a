#include "protocol/replication/leader_doubt.h"

#include "protocol/membership/view/rosters.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostHedgesKept = 256;

}  // namespace

LeaderDoubt::LeaderDoubt(const Services& services, Term term, Duration patience)
    : services_(services), term_(term), patience_(patience), began_(services.context.now) {}

void LeaderDoubt::keep(const Request& hedge) {
  if (hedges_.size() < kMostHedgesKept) hedges_.emplace_back(hedge).hedge = Hedge::kNone;
}

void LeaderDoubt::on(Member from, const SignOfLife& sign) {
  const Context& context = services_.context;
  if (asked_at_ == kNever || sign.stamp != stamp_of(asked_at_) || contains(answered_, from)) return;
  answered_.push_back(from);
  if (late_at_ != kNever || !is_quorum(*context.view, term_.range, answered_)) return;
  late_at_ = std::max(began_ + patience_, context.now + 3 * (context.now - asked_at_));
}

bool LeaderDoubt::is_over() const {
  return late_at_ == kNever && services_.context.now >= began_ + patience_ + kHoldUp;
}

Time LeaderDoubt::tick() {
  const Context& context = services_.context;
  const Time ask_at = began_ + patience_ / 3;
  // A rank that was itself held up has no grounds to blame the leader.
  if (late_at_ != kNever && context.now > late_at_ + patience_) {
    began_ = context.now;
    asked_at_ = late_at_ = kNever;
    return context.now + patience_ / 3;
  }
  if (asked_at_ != kNever) return late_at_ != kNever ? late_at_ : began_ + patience_ + kHoldUp;
  if (context.now < ask_at) return ask_at;
  asked_at_ = context.now;
  answered_ = {context.self};
  const std::optional<Lineup> lineup = services_.lineups.find(term_.range);
  for (const Member holder : context.view->range(term_.range).holders) {
    if (holder != context.view->leader(term_) && (!lineup || contains(lineup->players, holder))) {
      context.send(holder, Doubting{term_, stamp_of(asked_at_), asked_at_ - began_});
    }
  }
  return began_ + patience_ + kHoldUp;
}

}  // namespace holdfast::core
