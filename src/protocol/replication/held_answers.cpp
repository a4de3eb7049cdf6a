#include "protocol/replication/held_answers.h"

namespace holdfast::core {
namespace {

constexpr Duration kHeldReviewPeriod = milliseconds(5);

}  // namespace

// Keepers that leave stay for as long as a head needs them. One that was let go before another
// failed may still be up, though. So they count only if none has failed.
Level HeldAnswers::level_with_leavers(const Head& head) const {
  const View& view = *services_.context.view;
  const RowSet failed = head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    return !view.is_up(keeper) &&
           !(view.is_current(keeper) && view.is_leaving(keeper.rank) && view.is_dead(keeper));
  });
  return failed.size() == 0 ? level_of(view.layout(), head, stripes_.rows_within_reach(head))
                            : stripes_.level_of(head);
}

std::optional<Outcome> HeldAnswers::answer_for(const Outcome& outcome, bool is_settle) {
  if (outcome.status != Status::kOk || replica_.table.heads().empty()) return outcome;
  bool waits = false;
  for (const StripeName name : replica_.table.heads().of_version(outcome.version)) {
    // A filler may have been sent the head, and the write's result, before it can rewrite the
    // block.
    const std::optional<Head> head = stripes_.head_of(replica_.table.heads().keys().at(name));
    if (!head || level_with_leavers(*head) >= level_of_puts(*services_.context.view)) continue;
    if (is_settle &&
        (!stripes_.find(name) || stripes_.is_lost(*head) || rewrites_.has_failed(name))) {
      services_.context.count("settle_left_unknown");
      return Outcome{Status::kUnknown};
    }
    rewrites_.hurry(name);
    waits = true;
  }
  return waits ? std::nullopt : std::optional(outcome);
}

void HeldAnswers::answer(ReturnPath path, Outcome outcome, bool is_settle) {
  if (std::optional<Outcome> ready = answer_for(outcome, is_settle)) {
    return services_.replier.answer(std::move(path), std::move(*ready));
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
      std::optional<Outcome> ready = answer_for(held.outcome, held.is_settle);
      if (!ready) return now >= held.until;
      services_.replier.answer(held.path, std::move(*ready));
      return true;
    });
  }
  return held_.empty() ? kNever : review_at_;
}

}  // namespace holdfast::core
