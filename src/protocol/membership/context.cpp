#include "protocol/membership/context.h"

namespace holdfast::core {

// One block can fill a shared link, so such work gives way to half the queue that messages do.
bool Context::meets_queues() const {
  return std::max(round_patience.limit(), call_patience.limit()) > kOverdue + kWitnessWait;
}

Time Context::background_turn_at(Time since, BackgroundBudget::Work work) const {
  const Duration most =
      work == BackgroundBudget::Work::kMessages ? 2 * kMostQueueDelay : kMostQueueDelay;
  const Duration for_processors = kLegsOfCall * lateness.usual();
  const bool sees_queue = work == BackgroundBudget::Work::kBlocksInDanger
                              ? queue_of_repair() > most
                              : queue() > most || for_processors > kMostQueueDelay;
  return background.turn_at({self.rank, layout().size(), sees_queue}, work, since, now);
}

void Context::send_past_bad_links(Member to, Message&& message) const {
  const std::optional<Member> hop = detours.hop_for(to, message, now);
  if (!hop) return send_directly(to, std::move(message));
  if (auto inner = repacked<Forwardable>(std::move(message))) send_by(*hop, to, std::move(*inner));
}

void Context::send_by(Member hop, Member to, Forwardable&& message) const {
  if (hop != to) return send_directly(hop, Forwarded{self, to, view->epoch(), std::move(message)});
  if (auto whole = repacked<Message>(std::move(message))) send_directly(to, std::move(*whole));
}

}  // namespace holdfast::core
