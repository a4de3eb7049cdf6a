#include "protocol/replication/staging.h"

#include "protocol/replication/follower.h"
#include "protocol/replication/ready_uploads.h"

namespace holdfast::core {

void Staging::add(Request&& request, const BlockRoom::Ticket& room, bool is_whole) {
  const auto [entry, is_new] = pending_.try_emplace(request.write_id());
  Pending& pending = entry->second;
  if (!is_new && (pending.has_failed || (pending.is_whole && !is_whole))) return;
  const Time now = services_.context.now;
  if (is_new) pending.moved_at = now;
  if (is_whole && !pending.is_whole) {
    pending.doubt_at = now + kHoldUp;
    if (!is_new) pending.arrived_in = now - std::exchange(pending.moved_at, now);
  }
  if (is_whole && request.value.is_block() && !request.value.is_refused()) {
    pending.name = services_.blocks.hold_name(request.value);
  }
  pending.request = std::move(request);
  pending.request.room = pending.room = room;
  pending.is_whole = is_whole;
}

bool Staging::renew(const Request& upload) {
  const auto found = pending_.find(upload.write_id());
  if (found == pending_.end() || !found->second.is_whole) return false;
  core::renew(found->second.request, upload);
  return true;
}

void Staging::on_missed(WriteId id) {
  const auto entry = pending_.find(id);
  if (entry != pending_.end() && !entry->second.is_whole) pending_.erase(entry);
}

void Staging::on_lacking(Member follower) {
  const Pipeline::Link* link = pipeline_.find(follower);
  if (link == nullptr || !link->lacks_value) return;
  const Sequence first = std::max(link->matched, replica_.stable()) + 1;
  for (Sequence sequence = first; sequence <= replica_.last(); ++sequence) {
    const Entry& entry = replica_.at(sequence);
    if (entry.effect != Effect::kStoreStaged) continue;
    Pending& pending = pending_[entry.id];
    if (pending.ordered == 0) {
      pending = {.request = {.value = entry.value}, .ordered = sequence, .is_whole = true};
    }
    // It may have kept the later ones, but has certainly lost this one if it ever had it.
    if (sequence == first && contains(pending.kept_by, follower)) {
      pending.kept_by.erase(std::ranges::find(pending.kept_by, follower));
      pending.send_again_at = services_.context.now;
    }
  }
}

bool Staging::on(Member from, const Staged& staged) {
  const auto found = pending_.find(staged.id);
  if (found == pending_.end()) return false;
  Pending& pending = found->second;
  if (staged.result == StageResult::kArriving || staged.result == StageResult::kArrivingByDetour) {
    // As in turn_chain. The hop may be in the chain itself, and then carries each block twice.
    if (staged.result == StageResult::kArrivingByDetour && pending.chain.size() > 2) {
      chain_head_ = from;
    }
    if (!contains(pending.arriving_at, from)) pending.arriving_at.push_back(from);
    return false;
  }
  Request& request = pending.request;
  if (staged.result == StageResult::kKept) {
    if (!contains(pending.kept_by, from)) pending.kept_by.push_back(from);
    if (pending.is_whole && pending.ordered == 0) {
      const Time now = services_.context.now;
      const Duration took = now - std::exchange(pending.moved_at, now);
      if (is_far_later(pending.arrived_in + took, pending.arrived_in)) {
        services_.membership.on_held_up(from, took, request.value.size());
      }
    }
  } else if (pending.ordered == 0 && !std::exchange(pending.has_failed, true)) {
    request.value = Value::refused(request.value.size());
    if (staged.result == StageResult::kTooLate) request.cancel();
  }
  return pending.ordered == 0;
}

void Staging::on_link_lost(Member peer) {
  for (auto& [id, pending] : pending_) {
    if (!contains(pending.sent_to, peer) || contains(pending.kept_by, peer)) continue;
    pending.send_again_at = std::min(pending.send_again_at, services_.context.now + kSetbackPause);
  }
}

void Staging::send_back() {
  for (auto& [id, pending] : pending_) {
    if (pending.ordered == 0) services_.replier.send_back(std::move(pending.request.path));
  }
}

std::vector<Request> Staging::take_ready() {
  std::vector<Request> ready;
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    Pending& pending = entry->second;
    if (pending.ordered != 0) {
      entry = pending.ordered <= replica_.stable() ? pending_.erase(entry) : std::next(entry);
      continue;
    }
    const bool is_everywhere =
        pending.is_whole && std::ranges::all_of(pipeline_.links(), [&](const Pipeline::Link& link) {
          return contains(pending.kept_by, link.member);
        });
    const bool is_late =
        (!is_everywhere || pending.has_failed) &&
        (services_.context.now >= pending.request.expires || pending.room->is_recalled ||
         replica_.records.find(entry->first) != nullptr);
    if (!is_everywhere && !is_late && !pending.has_failed) {
      ++entry;
      continue;
    }
    ready.push_back(pending.request);
    if (is_late) {
      ready.back().cancel();
      turn_chain(pending);
    }
    entry = pending_.erase(entry);
  }
  return ready;
}

// A learner would drop a value that overtook its CopyStart, so it gets none until it has answered.
void Staging::send(WriteId id, Pending& pending) {
  const Context& context = services_.context;
  const Request& request = pending.request;
  Stage stage{term_, id};
  for (const Pipeline::Link& link : pipeline_.links()) {
    const bool needs_it = pending.ordered == 0 ? link.copy == 0 || link.round > 0
                                               : link.lacks_value && link.matched < pending.ordered;
    if (needs_it && !contains(pending.sent_to, link.member)) {
      stage.onward.push_back(link.member);
      pending.sent_to.push_back(link.member);
    }
  }
  if (stage.onward.empty()) return;
  if (pending.ordered != 0) context.count("value_restaged");
  stage.value = request.value;
  stage.time_left = TimeLeft::until(request.expires, context.now);
  pending.send_again_at = std::min(pending.send_again_at, context.now + context.backstop());
  std::vector<Member> chain;
  for (const Member follower : std::exchange(stage.onward, {})) {
    // The origin still has the value, and its port is busy with the first link of the chain. A
    // follower that has a value of the log already would not pass it on.
    if (follower != request.path.origin && pending.ordered == 0) {
      chain.push_back(follower);
    } else {
      services_.blocks.send(follower, Stage(stage), 0, request.expires);
    }
  }
  std::ranges::rotate(chain, std::ranges::find(chain, chain_head_));
  if (pending.chain.empty()) pending.chain = chain;
  stage.onward = std::move(chain);
  pass_on(services_, std::move(stage));
}

// If a block stopped between two followers, later ones begin at the second. They then do not cross
// that link, which may be cut and which no path test covers. A link that is only full is no reason,
// as the usual order loads the links more evenly.
void Staging::turn_chain(const Pending& pending) {
  const auto stop = std::ranges::find_if(
      pending.chain, [&](Member each) { return !contains(pending.kept_by, each); });
  if (stop == pending.chain.begin() || stop == pending.chain.end()) return;
  if (!contains(pending.arriving_at, *stop)) chain_head_ = *stop;
}

void Staging::doubt_followers(Pending& pending) {
  pending.doubt_at = kNever;
  pipeline_.want_direct_round();
  for (const Pipeline::Link& link : pipeline_.links()) {
    if (!contains(pending.kept_by, link.member))
      services_.membership.doubt_path(link.member, /*is_block=*/true);
  }
}

// A block waits even for a benched follower.
Time Staging::report_stall(const Pending& pending) const {
  if (pending.ordered != 0 || !services_.context.view->has_ballots(term_.range)) return kNever;
  Time due = kNever;
  for (const Pipeline::Link& link : pipeline_.links()) {
    if (link.copy != 0 || contains(pending.kept_by, link.member)) continue;
    due = std::min(due, services_.membership.on_stalled_by(link.member, pending.moved_at));
  }
  return due;
}

// Sending again only repeats the offer, which costs nothing where the value is arriving already.
Time Staging::tick() {
  Time next = kNever;
  for (auto& [id, pending] : pending_) {
    // Such as this rank's own block, which it did not have to pull.
    if (pending.room && !pending.room->is_granted) {
      pending.doubt_at = services_.context.now + kHoldUp;
      next = std::min(next, pending.request.expires);
      continue;
    }
    if (services_.context.now >= pending.send_again_at) {
      turn_chain(pending);
      pending.sent_to = pending.kept_by;
      pending.send_again_at = kNever;
    }
    if (services_.context.now >= pending.doubt_at) doubt_followers(pending);
    send(id, pending);
    next = std::min({next, report_stall(pending), pending.doubt_at, pending.send_again_at,
                     pending.request.expires});
  }
  return next;
}

}  // namespace holdfast::core
