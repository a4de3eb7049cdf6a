#include "protocol/membership/lifecycle/joins.h"

#include "protocol/membership/council/council_client.h"
#include "protocol/membership/council/requests.h"
#include "protocol/membership/lifecycle/old_values.h"
#include "protocol/membership/lifecycle/recoveries.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxPendingJoins = 1024;

}  // namespace

void Joins::on_call(CallId id, const Call& call) {
  std::optional<Join> join = decode_value<Join>(call.value);
  if (!join || join->nonce == 0 || join->replaces.rank.value >= context_.layout().size()) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  if (pending_.size() == kMaxPendingJoins)
    return context_.host.complete(id, {Status::kUnavailable});
  pending_.push_back({id, *join, context_.now + context_.settings.call_deadline});
  request_if_spared(pending_.back());
  on_view();
  const View& view = *context_.view;
  if (join->exited && needs_force(join->replaces, view) && !is_settled(*join, view)) {
    recoveries_.force_join(*join);
  }
}

// Without proof of its end, the old process may yet return with its fragments.
bool Joins::request_if_spared(Pending& pending) {
  const Join& join = pending.join;
  // No poll can judge a keeper that is up. The launcher has surveyed the blocks instead.
  const bool is_given_up = join.exited || (join.evicts && context_.view->is_up(join.replaces));
  if (pending.is_requested ||
      (!is_given_up && context_.need_for_keeper(join.replaces) >= KeeperNeed::kForReads)) {
    return false;
  }
  pending.is_requested = true;
  council_client_.request({.joins = {join}});
  return true;
}

void Joins::on_view() {
  const View& view = *context_.view;
  Value image;
  std::erase_if(pending_, [&](const Pending& pending) {
    const Join& join = pending.join;
    if (!is_settled(join, view)) return false;
    const RankState& state = view.state(join.replaces.rank);
    if (state.nonce == join.nonce) {
      if (image.bytes().empty()) image = encode_value(view.image());
      context_.count("join_granted");
      context_.host.complete(pending.id, {.value = image});
    } else if (view.admission_of(join) == Admission::kAllowed) {
      context_.host.complete(pending.id, {});
    } else {
      context_.count("join_superseded");
      context_.host.complete(pending.id, {Status::kConflict});
    }
    return true;
  });
}

void Joins::end_all(Status status) {
  for (const Pending& pending : std::exchange(pending_, {})) {
    context_.host.complete(pending.id, {status});
  }
}

Time Joins::tick() {
  while (!pending_.empty() && context_.now >= pending_.front().deadline) {
    const Pending late = pending_.front();
    pending_.erase(pending_.begin());
    if (std::ranges::count(pending_, late.join, &Pending::join) == 0)
      council_client_.withdraw(late.join);
    if (!late.is_requested) context_.count("join_kept_from_last_fragments");
    context_.host.complete(late.id,
                           {late.is_requested ? Status::kUnavailable : Status::kCancelled});
  }
  bool has_requested = false;
  for (Pending& pending : pending_) has_requested |= request_if_spared(pending);
  if (has_requested) return context_.now;  // For the request to be sent.
  return pending_.empty() ? kNever : pending_.front().deadline;
}

}  // namespace holdfast::core
