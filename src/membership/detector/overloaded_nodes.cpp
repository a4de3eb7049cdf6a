#include "membership/detector/overloaded_nodes.h"

#include "membership/council/council_client.h"

namespace holdfast::core {
namespace {

// More than the smallest window allows a whole call, which crosses the network four times.
constexpr Duration kLongestQueue = 5 * kMostQueueDelay;

}  // namespace

void OverloadedNodes::on_heartbeat(Member from, const Heartbeat& heartbeat) {
  const Time now = context_.now;
  const Layout& layout = context_.layout();
  const Duration queue = milliseconds(heartbeat.queue_ms);
  // Where this rank has a queue too, others could carry the load no better.
  if (queue == Duration::zero() || !context_.view->is_up(from) ||
      layout.node_of(from.rank) == layout.node_of(context_.self.rank) ||
      context_.congestion.standing_queue(now) > kMostQueueDelay) {
    return forget_if([&](const Queue& each) { return each.at == from; });
  }
  auto known = std::ranges::find(queues_, from, &Queue::at);
  // Once it is that long, it counts until it has drained. Lost packets make it come and go.
  if (queue < kLongestQueue) return;
  if (known == queues_.end()) known = queues_.insert(known, {from, now});
  known->last_told = now;
  // A burst is gone by then, as all of its calls have ended.
  if (now < known->first_told + kCallDeadline || std::exchange(known->reported, true)) return;
  context_.count("queue_reported");
  council_client_.complain(from, PathFault::kQueue);
}

void OverloadedNodes::tick() {
  forget_if([&](const Queue& each) { return context_.now >= each.last_told + kCallDeadline; });
}

void OverloadedNodes::forget_if(absl::FunctionRef<bool(const Queue&)> is_over) {
  std::erase_if(queues_, [&](const Queue& each) {
    if (!is_over(each)) return false;
    if (each.reported) council_client_.withdraw(each.at, PathFault::kQueue);
    return true;
  });
}

}  // namespace holdfast::core
