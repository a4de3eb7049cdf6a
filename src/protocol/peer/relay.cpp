#include "protocol/peer/relay.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/peer/hedges.h"
#include "protocol/storage/table.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxHops = 40;
constexpr size_t kMaxGroups = size_t{1} << 16;
constexpr size_t kMaxSharers = size_t{1} << 16;
constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;

auto question(const Request& request) {
  return std::tuple(request.op, request.generation, request.target, request.argument, request.hold,
                    std::string_view(request.key), request.value.bytes());
}

uint64_t share_of(const Request& request) {
  uint64_t hash = position_of(request.key) * kOdd + request.argument;
  hash = hash * kOdd + request.generation.value;
  hash += uint64_t{request.value.checksum()} << 32;  // Of its excerpt.
  return (hash * kOdd + (request.op == Op::kWait ? 2 : 0) + uint64_t{4} * request.hold) | 1;
}

// A merged read is known by its share, which is odd, and any other request by an even number.
uint64_t key_of(const ReturnPath& path) {
  return path.share != 0 ? path.share : (path.number * kOdd + path.origin.rank.value) * 2;
}

}  // namespace

void Relay::refuse(ReturnPath path) {
  context_.count("hop_refused");
  replier_.pass_back({std::move(path), Verdict::kRefused});
}

Rank Relay::next_hop_of(const Request& request) const {
  if (request.hedge != Hedge::kNone) return hop_by_seat(context_, router_, request.target);
  return request.is_block() ? request.target : router_.next_hop(request.target);
}

Rank Relay::send_on(Request request) {
  const Rank next = next_hop_of(request);
  request.note_departure(context_.now);
  if (request.value.large()) {
    const auto [credit, expires] = std::pair(request.path.credit, request.expires);
    blocks_.send(context_.view->member(next), std::move(request), credit, expires);
  } else {
    origin_.wait_links().on_sent(next, request);
    context_.send(next, std::move(request));
  }
  return next;
}

void Relay::forward(Request&& request) {
  if (request.value.is_refused() || request.path.hops.size() >= kMaxHops)
    return refuse(request.path);
  // A hedge must not wait behind the attempt that it is to overtake.
  if (request.hedge != Hedge::kNone || groups_.size() >= kMaxGroups ||
      context_.host.spare_memory().critical) {
    // Passing it on costs less than refusing it. If it is lost, the origin has its backstop.
    request.path.hops.push_back(context_.self.rank);
    send_on(std::move(request));
    return;
  }
  const bool is_read =
      (request.op == Op::kGet || request.op == Op::kWait) && !request.path.asks_alone();
  if (is_read && request.path.share == 0) request.path.share = share_of(request);
  const auto [found, is_new] = groups_.try_emplace(key_of(request.path));
  Group& group = found->second;
  if (!is_read) {
    request.path.hops.push_back(context_.self.rank);
    group.upstream = std::move(request);
    send_upstream(group);
  } else if (is_new) {
    group.waiting.push_back(std::move(request.path));
    group.upstream = std::move(request);
    send_next(group);
  } else if (question(group.upstream) != question(request)) {
    request.path.hops.push_back(context_.self.rank);
    send_on(std::move(request));
  } else if (group.waiting.size() < kMaxSharers) {
    group.waiting.push_back(std::move(request.path));
    group.upstream.expires = std::max(group.upstream.expires, request.expires);
  } else {
    refuse(request.path);
  }
}

void Relay::send_upstream(Group& group) {
  group.overdue_at = context_.now + kResendBackstop + group.upstream.hold_time();
  // A primary drops a late read in silence, and those who came later must not wait for its answer.
  if (group.upstream.op == Op::kGet) {
    group.overdue_at = std::min(group.overdue_at, group.upstream.expires);
  }
  sweep_at_ = std::min(sweep_at_, group.overdue_at);
  group.next_hop = next_hop_of(group.upstream);
  if (!gate_.admit(group.upstream)) return on_held(group);
  send_on(group.upstream);
}

// The origins must not take the wait for a queue on their other paths, nor send again by another.
void Relay::on_held(Group& group) {
  group.overdue_at = context_.now + context_.settings.call_deadline;
  for (const ReturnPath& path : group.sharers) replier_.pass_back({path, Verdict::kHeld});
  if (!group.sharers.empty()) return;
  ReturnPath path = group.upstream.path;
  path.hops.pop_back();
  replier_.pass_back({std::move(path), Verdict::kHeld});
}

// Sends one request for all who wait. Their own arrival is then behind it.
void Relay::send_next(Group& group) {
  ReturnPath& path = group.upstream.path;
  std::swap(group.sharers, group.waiting);
  if (group.sharers.size() == 1) {
    path = std::move(group.sharers.front());
    path.hops.push_back(context_.self.rank);
    group.sharers.clear();
  } else {
    context_.count("reads_merged");
    path = {context_.self, origin_.draw_number(), {}, group.sharers.front().share};
    path.sharing = Sharing::kMerged;
  }
  send_upstream(group);
}

void Relay::on(Reply&& reply) {
  // It says nothing of another attempt that has passed here.
  const bool is_of_hedge = reply.verdict == Verdict::kHedgeTaken;
  if (!is_of_hedge) gate_.on(reply);
  const auto found =
      groups_.empty() || is_of_hedge ? groups_.end() : groups_.find(key_of(reply.path));
  if (found != groups_.end() && found->second.upstream.path.origin == reply.path.origin &&
      found->second.upstream.path.number == reply.path.number) {
    Group& group = found->second;
    const bool is_merged = !group.sharers.empty();
    for (ReturnPath& path : group.sharers) {
      if (path.sharing == Sharing::kAllowed) path.sharing = Sharing::kCrowded;
      if (reply.verdict == Verdict::kAnswered) {
        replier_.answer(path, reply.outcome);
      } else {
        replier_.pass_back({path, reply.verdict, {.number = reply.outcome.number}});
      }
    }
    if (group.upstream.hold > 0) drop_answered(group, reply.path);
    if (reply.verdict == Verdict::kHeld) {
      group.overdue_at = context_.now + context_.settings.call_deadline;
    } else {
      move_on(found->first);
    }
    if (is_merged) return;
  }
  if (reply.path.origin == context_.self && reply.path.hops.empty()) {
    origin_.on(std::move(reply));
  } else {
    replier_.pass_back(std::move(reply));
  }
}

// A wait is held again before its last hold is over. One answer does for both.
void Relay::drop_answered(Group& group, const ReturnPath& onward) {
  absl::flat_hash_set<ReturnPath::Way> answered{onward.way()};
  for (const ReturnPath& path : group.sharers) answered.insert(path.way());
  std::erase_if(group.waiting,
                [&](const ReturnPath& path) { return !answered.insert(path.way()).second; });
}

// The upstream request is over.
void Relay::move_on(uint64_t key) {
  const auto found = groups_.find(key);
  found->second.sharers.clear();
  found->second.waiting.empty() ? groups_.erase(found) : send_next(found->second);
}

std::vector<uint64_t> Relay::keys_where(absl::FunctionRef<bool(const Group&)> holds) const {
  std::vector<uint64_t> keys;
  for (const auto& [key, group] : groups_) {
    if (holds(group)) keys.push_back(key);
  }
  std::ranges::sort(keys);
  return keys;
}

// If the target is down, the view wakes the origins too.
void Relay::on_view(const ViewNews& news) {
  if (news.down.empty()) return;
  const auto is_down = [&](Rank rank) { return std::ranges::count(news.down, rank) > 0; };
  for (const uint64_t key :
       keys_where([&](const Group& group) { return is_down(group.next_hop); })) {
    Group& group = groups_.at(key);
    if (is_down(group.upstream.target)) {
      move_on(key);
    } else if (group.upstream.hold > 0) {
      refuse_all(key);  // No window covers these, so their origins must pace them.
    } else {
      context_.count("request_rerouted");
      send_upstream(group);
    }
  }
}

void Relay::on_link_lost(Member peer) {
  for (const uint64_t key :
       keys_where([&](const Group& group) { return group.next_hop == peer.rank; })) {
    refuse_all(key);
  }
}

void Relay::refuse_all(uint64_t key) {
  auto node = groups_.extract(key);
  Group& group = node.mapped();
  if (group.sharers.empty()) {
    group.upstream.path.hops.pop_back();
    refuse(std::move(group.upstream.path));
  }
  for (ReturnPath& path : group.sharers) refuse(std::move(path));
  for (ReturnPath& path : group.waiting) refuse(std::move(path));
}

// The origins of an overdue request try again by themselves. Those who came later need not.
Time Relay::tick() {
  const auto pass_on = [&](Request&& request) { send_on(std::move(request)); };
  const auto give_back = [&](Request&& request) {
    if (!request.path.hops.empty()) request.path.hops.pop_back();
    replier_.own.push_back({std::move(request.path), Verdict::kRefused});
  };
  if (groups_.empty()) sweep_at_ = kNever;
  if (context_.now >= sweep_at_) {
    const auto is_overdue = [&](const Group& group) { return context_.now >= group.overdue_at; };
    for (const uint64_t key : keys_where(is_overdue)) move_on(key);
    sweep_at_ = context_.now + kResendBackstop / 8;
  }
  return std::min(sweep_at_, gate_.tick(pass_on, give_back));
}

}  // namespace holdfast::core
