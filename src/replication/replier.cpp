#include "replication/replier.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// Demand for one value above this rate is more than a port should be asked to carry.
constexpr size_t kBytesPerMicrosecond = 2000;
constexpr int64_t kBranches = 3;
constexpr size_t kMaxTransfers = 64;
constexpr size_t kMaxWaiting = size_t{1} << 14;
constexpr size_t kMaxSent = size_t{1} << 14;

Duration sending_time(const Value& value) { return Duration(value.size() / kBytesPerMicrosecond); }

}  // namespace

void Replier::answer(ReturnPath path, Outcome outcome) {
  const bool is_own = path.origin == context_.self && path.hops.empty();
  const auto size = static_cast<int64_t>(outcome.value.size());
  if (!is_own && !outcome.value.large() && path.credit != 0 && size > path.credit) {
    context_.count("answer_oversize");
    return pass_back({std::move(path), Verdict::kOversize, {.number = size}});
  }
  if (is_own || !outcome.value.large()) {
    return pass_back({std::move(path), Verdict::kAnswered, std::move(outcome)});
  }
  // Hops never carry large values, but must learn that the read which they forwarded is over.
  const bool has_hops = !path.hops.empty();
  if (has_hops) pass_back({path, Verdict::kStreaming, {.number = size}});
  path.hops.clear();

  const Time now = context_.now;
  const Duration one_send = sending_time(outcome.value);
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& other) {
    return other.bytes == outcome.value.bytes().data() && other.version == outcome.version;
  });
  if (transfer == transfers_.end()) {
    if (transfers_.size() < kMaxTransfers) {
      transfers_.push_back({outcome.value.bytes().data(), outcome.version, now + one_send});
    }
  } else if (transfer->waiting.empty() && transfer->busy_until < now + kBranches * one_send) {
    transfer->busy_until = std::max(transfer->busy_until, now) + one_send;
  } else if (transfer->waiting.size() < kMaxWaiting) {
    // It will come through other ranks, whose failure the origin must look out for.
    if (!has_hops) pass_back({path, Verdict::kStreaming, {.number = size}});
    transfer->outcome = std::move(outcome);
    transfer->waiting.push_back(std::move(path));
    return;
  }
  pass_back({std::move(path), Verdict::kAnswered, std::move(outcome)});
}

void Replier::spread(std::vector<ReturnPath> paths, const Outcome& outcome) {
  // A rank that is not up may be gone, so nobody is made to depend on it.
  std::erase_if(paths, [&](const ReturnPath& path) {
    if (path.origin.rank.value >= context_.layout().size()) return true;
    if (context_.view->is_up(path.origin) && path.origin != context_.self) return false;
    pass_back({path, Verdict::kAnswered, outcome});
    return true;
  });
  const auto count = std::ssize(paths);
  for (int64_t branch = 0; branch < kBranches; ++branch) {
    const auto first = paths.begin() + count * branch / kBranches;
    const auto last = paths.begin() + count * (branch + 1) / kBranches;
    if (first == last) continue;
    if (last - first > 1) context_.count("block_sent_down_a_tree");
    pass_back({*first, Verdict::kAnswered, outcome, {first + 1, last}});
  }
}

Time Replier::tick() {
  Time next = kNever;
  for (Transfer& transfer : transfers_) {
    if (transfer.waiting.empty()) continue;
    if (context_.now < transfer.busy_until) {
      next = std::min(next, transfer.busy_until);
      continue;
    }
    const int64_t sends = std::min(kBranches, std::ssize(transfer.waiting));
    transfer.busy_until = context_.now + sends * sending_time(transfer.outcome.value);
    spread(std::exchange(transfer.waiting, {}), std::exchange(transfer.outcome, {}));
  }
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    return transfer.waiting.empty() && transfer.busy_until <= context_.now;
  });
  return next;
}

void Replier::pass_back(Reply&& reply) {
  auto& hops = reply.path.hops;
  if (!hops.empty()) {
    const Rank hop = hops.back();
    hops.pop_back();
    if (hop.value < context_.layout().size()) context_.send(hop, std::move(reply));
  } else if (const Member origin = reply.path.origin; origin == context_.self) {
    own.push_back(std::move(reply));
  } else if (reply.outcome.value.large()) {
    remember(origin, reply);
    const uint32_t credit = reply.path.credit;
    const bool has_wait =
        reply.path.is_wait || std::ranges::any_of(reply.onward, &ReturnPath::is_wait);
    blocks_.send(origin, std::move(reply), credit,
                 has_wait ? kNever : context_.now + context_.settings.call_deadline);
  } else {
    context_.send(origin, std::move(reply));
  }
}

void Replier::remember(Member through, const Reply& reply) {
  const Time until = context_.now + context_.settings.call_deadline;
  sent_.push_back({until, through, reply.path});
  for (const ReturnPath& path : reply.onward) sent_.push_back({until, through, path});
  while (sent_.size() > kMaxSent || sent_.front().awaited_until < context_.now) sent_.pop_front();
}

void Replier::on_link_lost(Member peer) {
  for (Sent& sent : std::exchange(sent_, {})) {
    if (sent.awaited_until < context_.now) continue;
    if (sent.through == peer) {
      context_.count("lost_answer_reported");
      pass_back({std::move(sent.path), Verdict::kRefused});
    } else {
      sent_.push_back(std::move(sent));
    }
  }
}

}  // namespace holdfast::core
