#include "protocol/peer/tickets.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTickets = size_t{1} << 18;

}  // namespace

// The top bit stays clear, as it marks the tickets of LateOutcomes.
Tickets::Tickets(const Context& context, uint64_t seed) : context_(context), salt_(seed >> 2) {}

uint64_t Tickets::issue(uint64_t number) {
  if (outcomes_.size() >= kMaxTickets) {
    if (!outcomes_.begin()->second) overdue_.insert(outcomes_.begin()->first);
    outcomes_.erase(outcomes_.begin());
  }
  outcomes_[salt_ + number];
  return salt_ + number;
}

void Tickets::resolve(uint64_t number, const Outcome& outcome) {
  const uint64_t ticket = salt_ + number;
  context_.count(outcome.status == Status::kCancelled ? "settled_as_never" : "settled_as_done");
  if (const auto found = outcomes_.find(ticket); found != outcomes_.end()) found->second = outcome;
  overdue_.erase(ticket);
  const auto is_answered = [&](const Asker& asker) {
    if (asker.ticket == ticket) context_.host.complete(asker.id, Outcome(outcome));
    return asker.ticket == ticket;
  };
  std::erase_if(askers_, is_answered);
  std::erase_if(patient_askers_, is_answered);
}

void Tickets::settle(CallId id, uint64_t ticket, Time deadline, bool is_patient) {
  const auto found = outcomes_.find(ticket);
  const bool is_kept = found != outcomes_.end();
  if (!is_kept && !overdue_.contains(ticket)) {
    context_.host.complete(id, {.status = Status::kInvalid, .ticket = ticket});
  } else if (std::optional<Outcome> outcome = is_kept ? found->second : std::nullopt) {
    context_.host.complete(id, std::move(*outcome));
  } else if (context_.closed()) {
    context_.host.complete(id, {Status::kClosed});  // No range answers this process any more.
  } else {
    std::vector<Asker>& askers = is_patient ? patient_askers_ : askers_;
    askers.insert(std::ranges::upper_bound(askers, deadline, {}, &Asker::deadline),
                  {id, ticket, deadline});
  }
}

void Tickets::give_up(CallId id) {
  for (std::vector<Asker>* askers : {&askers_, &patient_askers_}) {
    const auto asker = std::ranges::find(*askers, id, &Asker::id);
    if (asker == askers->end()) continue;
    context_.host.complete(id, {.status = Status::kUnknown, .ticket = asker->ticket});
    askers->erase(asker);
  }
}

Time Tickets::tick(Duration margin) {
  const Time next = end_overdue(askers_, margin);
  return std::min(next, end_overdue(patient_askers_, {}));
}

Time Tickets::end_overdue(std::vector<Asker>& askers, Duration margin) {
  auto asker = askers.begin();
  for (; asker != askers.end() && asker->deadline - margin <= context_.now; ++asker) {
    context_.host.complete(asker->id, {.status = Status::kUnknown, .ticket = asker->ticket});
  }
  askers.erase(askers.begin(), asker);
  return askers.empty() ? kNever : askers.front().deadline - margin;
}

}  // namespace holdfast::core
