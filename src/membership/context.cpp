#include "membership/context.h"

namespace holdfast::core {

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
