#include "protocol/membership/lifecycle/drains.h"

#include "protocol/membership/council/council_client.h"
#include "protocol/membership/council/requests.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxPendingDrains = 1024;

}  // namespace

void Drains::on_call(CallId id, const Call& call) {
  const std::optional<Drain> drain = decode_value<Drain>(call.value);
  const auto unknown = [&](Member who) { return who.rank.value >= context_.layout().size(); };
  if (!drain || std::ranges::any_of(drain->members, unknown)) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  // The caller may have named the members by a later view than this rank's.
  const auto is_news = [&](Member who) { return who > context_.view->member(who.rank); };
  if (pending_.size() == kMaxPendingDrains || std::ranges::any_of(drain->members, is_news)) {
    return context_.host.complete(id, {Status::kUnavailable});
  }
  pending_.push_back({id, *drain, context_.now + context_.settings.call_deadline});
  on_view();
}

void Drains::on_view() {
  const View& view = *context_.view;
  std::erase_if(pending_, [&](const Pending& pending) {
    const bool granted = is_granted(pending.drain, view);
    if (!granted && view.can_grant(pending.drain)) {
      Drain request = pending.drain;
      request.epoch = view.epoch();
      council_client_.request({.drains = {request}});
      return false;
    }
    context_.count(granted ? "drain_granted" : "drain_refused");
    context_.host.complete(pending.id, {granted ? Status::kOk : Status::kConflict});
    return true;
  });
}

void Drains::end_all(Status status) {
  for (const Pending& pending : std::exchange(pending_, {})) {
    context_.host.complete(pending.id, {status});
  }
}

Time Drains::tick() {
  while (!pending_.empty() && context_.now >= pending_.front().deadline) {
    const Pending late = pending_.front();
    pending_.erase(pending_.begin());
    if (std::ranges::count(pending_, late.drain, &Pending::drain) == 0) {
      council_client_.withdraw(late.drain);
    }
    context_.host.complete(late.id, {Status::kUnknown});
  }
  return pending_.empty() ? kNever : pending_.front().deadline;
}

}  // namespace holdfast::core
