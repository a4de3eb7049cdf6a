#include "peer/relay.h"

#include "storage/table.h"

namespace holdfast::core {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxHops = 40;
constexpr size_t kMaxGroups = size_t{1} << 16;
constexpr size_t kMaxSharers = size_t{1} << 16;
constexpr size_t kMaxEarly = 256;
constexpr Duration kUpstreamOverdue = milliseconds(300);
constexpr Duration kSweepInterval = milliseconds(100);

auto question(const Request& request) {
  return std::tie(request.op, request.generation, request.target, request.argument, request.hold,
                  request.key);
}

uint64_t share_of(const Request& request) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t hash = position_of(request.key) * kOdd + request.argument;
  hash = hash * kOdd + request.generation.value;
  return (hash * kOdd + (request.op == Op::kWait ? 2 : 0) + (request.hold ? 4 : 0)) | 1;
}

}  // namespace

Rank Relay::send_on(Request request) {
  const Rank next = request.value.large() ? request.target : router_.next_hop(request.target);
  if (request.path.hops.size() < kMaxHops) context_.send(next, std::move(request));
  return next;
}

void Relay::forward(Request&& request, Epoch epoch) {
  // Its origin tries another hop.
  if (request.value.is_refused()) return replier_.pass_back({request.path, Verdict::kRefused});
  if (epoch > context_.view->epoch() && early_.size() < kMaxEarly && !request.value.large()) {
    const Rank next_hop = router_.next_hop(request.target);
    if (next_hop != request.target) early_.push_back({request, epoch, next_hop});
  }
  if ((request.op == Op::kGet || request.op == Op::kWait) && groups_.size() < kMaxGroups &&
      !context_.host.spare_memory().critical) {
    if (request.path.share == 0) request.path.share = share_of(request);
    const auto [found, is_new] = groups_.try_emplace(request.path.share);
    Group& group = found->second;
    if (is_new || question(group.upstream) == question(request)) {
      if (group.waiting.size() < kMaxSharers) group.waiting.push_back(std::move(request.path));
      if (is_new) {
        group.upstream = std::move(request);
        send_next(group);
      }
      return;
    }
  }
  request.path.hops.push_back(context_.self.rank);
  send_on(std::move(request));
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
  }
  group.overdue_at =
      context_.now + kUpstreamOverdue + (group.upstream.hold ? 2 * kWaitHold : Duration{});
  sweep_at_ = std::min(sweep_at_, group.overdue_at);
  group.next_hop = send_on(group.upstream);
}

// An answer that this rank had no memory for fails only its own call. The others ask again.
void Relay::lose(Reply& reply) {
  context_.count("answer_without_memory");
  reply.outcome = {Status::kUnavailable};
  for (const ReturnPath& path : std::exchange(reply.onward, {})) {
    if (path.origin.rank.value >= context_.layout().size()) continue;
    replier_.pass_back({path, Verdict::kRefused});
  }
}

void Relay::on(Reply&& reply) {
  const bool is_lost = reply.outcome.value.is_refused();
  if (is_lost) lose(reply);
  if (!reply.onward.empty()) replier_.spread(std::exchange(reply.onward, {}), reply.outcome);
  const auto found = reply.path.share == 0 ? groups_.end() : groups_.find(reply.path.share);
  if (found != groups_.end() && found->second.upstream.path.origin == reply.path.origin &&
      found->second.upstream.path.number == reply.path.number) {
    Group& group = found->second;
    const bool is_merged = !group.sharers.empty();
    for (const ReturnPath& path : group.sharers) {
      if (is_lost) {
        replier_.pass_back({path, Verdict::kRefused});
      } else if (reply.verdict == Verdict::kAnswered) {
        replier_.answer(path, reply.outcome);
      } else {
        replier_.pass_back({path, reply.verdict});
      }
    }
    if (is_merged && reply.verdict == Verdict::kStreaming) {
      group.overdue_at = context_.now + context_.settings.call_deadline;
      group.next_hop.reset();
      return;
    }
    group.sharers.clear();
    if (group.waiting.empty()) {
      groups_.erase(found);
    } else {
      send_next(group);
    }
    if (is_merged) return;
  }
  if (reply.path.origin == context_.self && reply.path.hops.empty()) {
    origin_.on(std::move(reply));
  } else {
    replier_.pass_back(std::move(reply));
  }
}

// Gives up on upstream requests. Their sharers' origins try again by themselves, but those who
// came later should not have to.
void Relay::send_again(absl::FunctionRef<bool(const Group&)> affected) {
  std::vector<uint64_t> shares;
  for (const auto& [share, group] : groups_) {
    if (affected(group)) shares.push_back(share);
  }
  std::ranges::sort(shares);
  for (const uint64_t share : shares) {
    Group& group = groups_.at(share);
    group.sharers.clear();
    if (group.waiting.empty()) {
      groups_.erase(share);
    } else {
      send_next(group);
    }
  }
}

void Relay::on_view(const ViewNews& news) {
  if (!news.down.empty()) {
    send_again([&](const Group& group) {
      return group.next_hop != group.upstream.target ||
             !context_.view->is_up(group.upstream.target);
    });
  }
  for (Early& early : std::exchange(early_, {})) {
    if (!context_.view->is_up(early.next_hop)) {
      context_.count("request_rerouted");
      forward(std::move(early.request), early.epoch);
    } else if (early.epoch > context_.view->epoch()) {
      early_.push_back(std::move(early));
    }
  }
}

Time Relay::tick() {
  if (groups_.empty()) return sweep_at_ = kNever;
  if (context_.now >= sweep_at_) {
    send_again([&](const Group& group) { return context_.now >= group.overdue_at; });
    sweep_at_ = context_.now + kSweepInterval;
  }
  return sweep_at_;
}

}  // namespace holdfast::core
