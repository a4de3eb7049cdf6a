#include "protocol/replication/replier.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr size_t kMaxSent = size_t{1} << 14;

}  // namespace

void Replier::answer(ReturnPath path, Outcome outcome) {
  outcome.epoch = std::max(outcome.epoch, epoch());
  const auto size = static_cast<int64_t>(outcome.value.size());
  const bool is_large = outcome.value.large();
  const bool is_own = path.origin == context_.self && path.hops.empty();
  const bool is_oversize =
      is_large ? path.sharing == Sharing::kMerged : path.credit != 0 && size > path.credit;
  if (is_oversize && !is_own) {
    context_.count("answer_oversize");
    pass_back({std::move(path), Verdict::kOversize, {.number = size}});
  } else if (is_own || !is_large) {
    pass_back({std::move(path), Verdict::kAnswered, std::move(outcome)});
  } else if (path.by_hops && !path.hops.empty()) {
    const Value value = std::exchange(outcome.value, {});
    Reply reply{std::move(path), Verdict::kAnswered, std::move(outcome)};
    offer_back(reply, value);
    pass_back(std::move(reply));
  } else if (size <= path.credit && !outcome.value.is_block() && !path.asks_alone()) {
    send_directly(std::move(path), std::move(outcome));
  } else {
    const uint32_t node = context_.layout().node_of(path.origin.rank).value;
    const BlockHandle handle =
        blocks_.share({path.origin, node, path.number}, std::exchange(outcome.value, {}),
                      /*wants_direct=*/path.sharing == Sharing::kDirect);
    pass_back({std::move(path), Verdict::kAnswered, std::move(outcome), handle});
  }
}

void Replier::offer_back(Reply& reply, const Value& value) {
  const auto& hops = reply.path.hops;
  if (!hops.empty() && hops.back().value >= context_.layout().size()) return;
  context_.count("answer_offered_by_hops");
  reply.block =
      blocks_.offer(hops.empty() ? reply.path.origin : context_.view->member(hops.back()), value);
  reply.is_carried = true;
}

void Replier::send_directly(ReturnPath path, Outcome outcome) {
  // The hops must learn that the read which they forwarded is over.
  if (!path.hops.empty()) {
    pass_back({path, Verdict::kStreaming, {.number = static_cast<int64_t>(outcome.value.size())}});
  }
  path.hops.clear();
  sent_.push_back({context_.now + context_.settings.call_deadline, path});
  while (sent_.size() > kMaxSent || sent_.front().awaited_until < context_.now) sent_.pop_front();
  pass_back({std::move(path), Verdict::kAnswered, std::move(outcome)});
}

void Replier::pass_back(Reply&& reply) {
  auto& hops = reply.path.hops;
  if (!hops.empty()) {
    const Rank hop = hops.back();
    hops.pop_back();
    if (hop.value < context_.layout().size()) context_.send(hop, std::move(reply));
  } else if (const Member origin = reply.path.origin; origin == context_.self) {
    own.push_back(std::move(reply));
  } else {
    context_.send(origin, std::move(reply));
  }
}

void Replier::on_link_lost(Member peer) {
  for (Sent& sent : std::exchange(sent_, {})) {
    if (sent.awaited_until < context_.now) continue;
    if (sent.path.origin == peer) {
      context_.count("lost_answer_reported");
      pass_back({std::move(sent.path), Verdict::kRefused});
    } else {
      sent_.push_back(std::move(sent));
    }
  }
}

}  // namespace holdfast::core
