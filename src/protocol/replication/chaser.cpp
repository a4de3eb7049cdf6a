#include "protocol/replication/chaser.h"

#include <algorithm>

#include "protocol/replication/pipeline.h"

namespace holdfast::core {
namespace {

constexpr Duration kChaseInterval = std::chrono::milliseconds(100);
constexpr Duration kChaseAfterLinkLoss = std::chrono::milliseconds(10);

}  // namespace

void Chaser::on_link_lost() {
  has_lost_link_ = true;
  chase_at_ = std::min(chase_at_, services_.context.now + kChaseAfterLinkLoss);
}

Time Chaser::poll(Pipeline& pipeline) {
  const Time now = services_.context.now;
  const auto owes = [&](const Pipeline::Link& link) { return pipeline.owes(link); };
  if (std::ranges::none_of(pipeline.links(), owes)) {
    on_progress();
    return kNever;
  }
  waiting_since_ = std::min(waiting_since_, now);
  if (one_finished_ == kNever && !std::ranges::all_of(pipeline.links(), owes)) one_finished_ = now;
  asked_at_ = std::min(asked_at_, now);
  if (now >= chase_at_) {
    // The answers that show a full link may have come after this time was set.
    const Time restrained_until = asked_at_ + kChaseInterval + services_.context.restraint();
    if (now < restrained_until && !has_lost_link_) return chase_at_ = restrained_until;
    chase(pipeline);
  }
  // On a full link each repeat lengthens the wait, so they back off.
  const Duration backoff = std::min(now - waiting_since_, 2 * services_.context.restraint());
  chase_at_ = std::min(chase_at_, now + std::max(kChaseInterval + pipeline.slack(), backoff));
  return chase_at_;
}

// Something was lost, or a follower is slow. An empty Append finds out which, and costs little.
void Chaser::chase(Pipeline& pipeline) {
  const Time now = services_.context.now;
  // A rank that was itself held up has no grounds to blame others.
  if (now - chase_at_ > kChaseInterval) waiting_since_ = now;
  chase_at_ = kNever;
  asked_at_ = now;
  has_lost_link_ = false;
  const Duration waited = now - waiting_since_;
  if (pipeline.awaits_chain()) {
    each_asked_ = now;
    return pipeline.ask_each();
  }
  // Where every follower is slow, the fault is not with one of them.
  const bool others_were_prompt =
      one_finished_ <= std::max(waiting_since_, each_asked_) + waited / 4;
  const Duration restraint = 2 * services_.context.restraint();  // For a chain, and then directly.
  // If none has answered, this rank's own link is likely full, and inquiries would add to that.
  const Duration patience =
      one_finished_ == kNever && restraint > Duration{} ? kCallDeadline : kHoldUp;
  for (const Pipeline::Link& link : pipeline.links()) {
    if (!pipeline.owes(link)) continue;
    if (link.round < pipeline.round() && !pipeline.can_drop(link) &&
        waited >= patience + services_.context.slack() + restraint) {
      services_.membership.complain(link.member);
    }
    if (others_were_prompt && !pipeline.can_drop(link) && waited >= kHoldUp + restraint)
      services_.membership.doubt_path(link.member, /*is_block=*/false);
    pipeline.repeat_to(link.member);
  }
}

}  // namespace holdfast::core
