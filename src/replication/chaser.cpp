#include "replication/chaser.h"

#include <algorithm>

#include "replication/pipeline.h"

namespace holdfast::core {
namespace {

constexpr Duration kChaseInterval = std::chrono::milliseconds(100);
constexpr Duration kChaseAfterLinkLoss = std::chrono::milliseconds(10);
constexpr Duration kComplainAfter = std::chrono::milliseconds(400);

}  // namespace

void Chaser::on_link_lost() {
  chase_at_ = std::min(chase_at_, services_.context.now + kChaseAfterLinkLoss);
}

Time Chaser::poll(Pipeline& pipeline) {
  const Time now = services_.context.now;
  if (std::ranges::none_of(pipeline.links(),
                           [&](const auto& link) { return pipeline.owes(link); })) {
    waiting_since_ = chase_at_ = kNever;
    return kNever;
  }
  waiting_since_ = std::min(waiting_since_, now);
  if (now >= chase_at_) chase(pipeline);
  chase_at_ = std::min(chase_at_, now + kChaseInterval + services_.context.slack());
  return chase_at_;
}

// Something was lost, or a follower is slow. An empty Append finds out which, and costs little.
void Chaser::chase(Pipeline& pipeline) {
  const Time now = services_.context.now;
  // A rank that was itself held up has no grounds to blame others.
  if (now - chase_at_ > kChaseInterval) waiting_since_ = now;
  chase_at_ = kNever;
  for (const Pipeline::Link& link : pipeline.links()) {
    if (!pipeline.owes(link)) continue;
    if (link.round < pipeline.round() && !pipeline.can_drop(link) &&
        now - waiting_since_ >= kComplainAfter + services_.context.slack()) {
      services_.membership.complain(link.member);
    }
    pipeline.repeat_to(link.member);
  }
}

}  // namespace holdfast::core
