#include "protocol/replication/held_answers.h"

namespace holdfast::core {
namespace {

constexpr Duration kHeldReviewPeriod = milliseconds(5);

}  // namespace

// Keepers that leave stay for as long as a head needs them. One that was let go before another
// failed may still be up, though. So they count only if none has failed.
bool HeldAnswers::is_safe_with_leavers(const Head& head) const {
  const View& view = *services_.context.view;
  const RowSet failed = head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    return !view.is_up(keeper) &&
           !(view.is_current(keeper) && view.is_leaving(keeper.rank) && view.is_dead(keeper));
  });
  return failed.size() == 0 &&
         survives_faults(view.layout(), head, stripes_.rows_within_reach(head));
}

bool HeldAnswers::must_wait(const Outcome& outcome, bool is_settle) {
  if (outcome.status != Status::kOk || replica_.table.heads().empty()) return false;
  bool waits = false;
  for (const StripeName name : replica_.table.heads().of_version(outcome.version)) {
    // A filler may have been sent the head, and the write's result, before it can rewrite the
    // block.
    const std::optional<Row> row = replica_.table.find(replica_.table.heads().keys().at(name));
    const std::optional<Head> head = row ? row->head() : std::nullopt;
    if (!head || stripes_.is_safe(*head) || is_safe_with_leavers(*head)) continue;
    if (is_settle &&
        (!stripes_.find(name) || stripes_.is_lost(*head) || rewrites_.has_failed(name)))
      continue;
    rewrites_.hurry(name);
    waits = true;
  }
  return waits;
}

void HeldAnswers::answer(ReturnPath path, Outcome outcome, bool is_settle) {
  if (!must_wait(outcome, is_settle)) {
    return services_.replier.answer(std::move(path), std::move(outcome));
  }
  services_.context.count("answer_held_for_rewrite");
  held_.push_back({std::move(path), std::move(outcome), is_settle,
                   services_.context.now + kSilentBackstops * kResendBackstop});
}

Time HeldAnswers::tick() {
  const Time now = services_.context.now;
  if (!held_.empty() && now >= review_at_) {
    review_at_ = now + kHeldReviewPeriod;
    std::erase_if(held_, [&](const Held& held) {
      if (must_wait(held.outcome, held.is_settle)) return now >= held.until;
      services_.replier.answer(held.path, held.outcome);
      return true;
    });
  }
  return held_.empty() ? kNever : review_at_;
}

}  // namespace holdfast::core
