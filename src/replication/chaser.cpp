#include "replication/chaser.h"

#include <algorithm>

#include "replication/pipeline.h"

namespace holdfast::core {
namespace {

constexpr Duration kChaseInterval = std::chrono::milliseconds(100);
constexpr Duration kChaseAfterLinkLoss = std::chrono::milliseconds(10);

}  // namespace

void Chaser::on_link_lost() {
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
  if (now >= chase_at_) chase(pipeline);
  chase_at_ = std::min(chase_at_, now + kChaseInterval + pipeline.slack());
  return chase_at_;
}

// Something was lost, or a follower is slow. An empty Append finds out which, and costs little.
void Chaser::chase(Pipeline& pipeline) {
  const Time now = services_.context.now;
  // A rank that was itself held up has no grounds to blame others.
  if (now - chase_at_ > kChaseInterval) waiting_since_ = now;
  chase_at_ = kNever;
  const Duration waited = now - waiting_since_;
  if (pipeline.awaits_chain()) {
    each_asked_ = now;
    return pipeline.ask_each();
  }
  // Where every follower is slow, the fault is not with one of them.
  const bool others_were_prompt =
      one_finished_ <= std::max(waiting_since_, each_asked_) + waited / 4;
  for (const Pipeline::Link& link : pipeline.links()) {
    if (!pipeline.owes(link)) continue;
    if (link.round < pipeline.round() && !pipeline.can_drop(link) &&
        waited >= kHoldUp + services_.context.slack()) {
      services_.membership.complain(link.member);
    }
    if (others_were_prompt && !pipeline.can_drop(link) && waited >= kHoldUp)
      services_.membership.doubt_path(link.member, /*is_block=*/false);
    pipeline.repeat_to(link.member);
  }
}

}  // namespace holdfast::core
