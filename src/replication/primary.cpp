#include "replication/primary.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxUnconfirmed = size_t{1} << 18;

}  // namespace

Primary::Primary(Services& services, Replica& replica, Term term, const RanksUntil& awaited)
    : services_(services),
      replica_(replica),
      serves_(services.context.view->serves(term.range)),
      pipeline_(services, replica, term),
      writes_(services, replica, pipeline_, term.generation),
      staging_(services.context, pipeline_, term),
      reads_(services, replica.table),
      repair_(services, replica, pipeline_, term, awaited) {}

void Primary::on(Request&& request) {
  if (!is_write(request.op)) {
    await_round(std::move(request));
  } else if (!writes_.admit(request)) {
    return;
  } else if (request.value.large()) {
    staging_.add(std::move(request));
  } else {
    order(std::move(request));
  }
}

// Room may have been freed since the followers last reported, so ask them before saying "full".
void Primary::order(Request&& request) {
  if (!writes_.order(request, /*room_is_fresh=*/false)) await_round(std::move(request));
}

// The round begins after the request arrived. If every follower confirms it, no later generation
// can have served before then, however long this rank was paused and whatever its clock says.
void Primary::await_round(Request&& request) {
  if (unconfirmed_.size() >= kMaxUnconfirmed) {
    services_.context.count("read_shed");
    return;
  }
  unconfirmed_.push_back({pipeline_.want_round(), std::move(request)});
}

void Primary::on(Member from, const Appended& appended) { pipeline_.on(from, appended); }

void Primary::on(Member from, const Staged& staged) {
  if (!staging_.on(from, staged)) pipeline_.on_value_restaged(from);
}

void Primary::on_link_lost(Member peer) {
  pipeline_.on_link_lost(peer);
  staging_.on_link_lost(peer);
}

void Primary::advance() {
  // With too few holders up, a write on all of them is still not on every listed holder.
  if (!serves_) return;
  for (const Sequence matched = pipeline_.matched(); replica_.committed() < matched;) {
    reads_.on_commit(replica_.at(replica_.committed() + 1));
    writes_.commit_next();
  }
  // An earlier primary may have acknowledged any part of the inherited tail.
  if (replica_.committed() < pipeline_.inherited()) return;
  const uint64_t confirmed = pipeline_.confirmed();
  for (; !unconfirmed_.empty() && unconfirmed_.front().round <= confirmed;
       unconfirmed_.pop_front()) {
    Request& request = unconfirmed_.front().request;
    if (!is_write(request.op)) {
      reads_.answer(std::move(request));
    } else if (writes_.admit(request)) {
      writes_.order(request, /*room_is_fresh=*/true);
    }
  }
}

Time Primary::flush() {
  const Time repair_at = repair_.tick();
  for (Request& request : staging_.take_ready()) {
    if (writes_.admit(request)) order(std::move(request));
  }
  advance();
  Time pipeline_at = pipeline_.flush();
  // With no follower to wait for, a round is confirmed as it begins.
  while (serves_ && pipeline_.links().empty() &&
         (!unconfirmed_.empty() || replica_.committed() < replica_.last())) {
    advance();
    pipeline_at = pipeline_.flush();
  }
  return std::min({repair_at, pipeline_at, staging_.tick(), reads_.tick()});
}

}  // namespace holdfast::core
