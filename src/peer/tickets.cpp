#include "peer/tickets.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTickets = size_t{1} << 18;

}  // namespace

// The top bit stays clear, as it marks the tickets of LateOutcomes.
Tickets::Tickets(const Context& context, uint64_t seed) : context_(context), salt_(seed >> 2) {}

uint64_t Tickets::issue(uint64_t number) {
  if (outcomes_.size() >= kMaxTickets) outcomes_.erase(outcomes_.begin());
  outcomes_[salt_ + number];
  return salt_ + number;
}

void Tickets::resolve(uint64_t number, const Outcome& outcome) {
  const uint64_t ticket = salt_ + number;
  context_.count(outcome.status == Status::kCancelled ? "settled_as_never" : "settled_as_done");
  if (const auto found = outcomes_.find(ticket); found != outcomes_.end()) found->second = outcome;
  std::erase_if(askers_, [&](const Asker& asker) {
    if (asker.ticket == ticket) context_.host.complete(asker.id, Outcome(outcome));
    return asker.ticket == ticket;
  });
}

void Tickets::settle(CallId id, uint64_t ticket, Time deadline) {
  const auto found = outcomes_.find(ticket);
  if (found == outcomes_.end()) {
    context_.host.complete(id, {.status = Status::kInvalid, .ticket = ticket});
  } else if (const std::optional<Outcome>& outcome = found->second) {
    context_.host.complete(id, Outcome(*outcome));
  } else if (context_.closed()) {
    context_.host.complete(id, {Status::kClosed});  // No range answers this process any more.
  } else {
    askers_.insert(std::ranges::upper_bound(askers_, deadline, {}, &Asker::deadline),
                   {id, ticket, deadline});
  }
}

void Tickets::give_up(CallId id) {
  const auto asker = std::ranges::find(askers_, id, &Asker::id);
  if (asker == askers_.end()) return;
  context_.host.complete(id, {.status = Status::kUnknown, .ticket = asker->ticket});
  askers_.erase(asker);
}

Time Tickets::tick(Duration margin) {
  auto asker = askers_.begin();
  for (; asker != askers_.end() && asker->deadline - margin <= context_.now; ++asker) {
    context_.host.complete(asker->id, {.status = Status::kUnknown, .ticket = asker->ticket});
  }
  askers_.erase(askers_.begin(), asker);
  return askers_.empty() ? kNever : askers_.front().deadline - margin;
}

}  // namespace holdfast::core
