#include "replication/staging.h"

namespace holdfast::core {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxOutBytes = size_t{16} << 20;
constexpr size_t kMaxOutValues = 32;
constexpr Duration kQueuedLife = milliseconds(1400);
constexpr Duration kOutLife = milliseconds(5000);
constexpr Duration kSendAfterLinkLoss = milliseconds(50);

}  // namespace

void Staging::add(Request&& request) {
  const size_t limit = std::max(kMaxValueBytes, context_.settings.memory_budget / 2);
  if (queued_bytes_ > limit) return context_.count("write_shed");
  queued_bytes_ += request.value.size();
  queued_.push_back({std::move(request), context_.now + kQueuedLife});
}

void Staging::begin(Pending&& pending) {
  const WriteId id = pending.request.write_id();
  if (out_.contains(id)) return;
  for (const auto& link : pipeline_.links()) pending.awaited.push_back(link.member);
  pending.send_at = context_.now;
  pending.expires = context_.now + kOutLife;
  out_bytes_ += pending.request.value.size();
  out_.emplace(id, std::move(pending));
}

bool Staging::on(Member from, const Staged& staged) {
  const auto found = out_.find(staged.id);
  if (found == out_.end()) return false;
  Members& awaited = found->second.awaited;
  awaited.erase(std::remove(awaited.begin(), awaited.end(), from), awaited.end());
  if (staged.refused) {
    Value& value = found->second.request.value;
    value = Value::refused(value.size());
    awaited.clear();
  }
  return true;
}

void Staging::on_link_lost(Member peer) {
  for (auto& [id, pending] : out_) {
    if (std::ranges::count(pending.awaited, peer) == 0) continue;
    pending.send_at = std::min(pending.send_at, context_.now + kSendAfterLinkLoss);
  }
}

std::vector<Request> Staging::take_ready() {
  std::vector<Request> ready;
  for (auto next = out_.begin(); next != out_.end();) {
    Pending& pending = next->second;
    const bool complete = std::ranges::none_of(
        pending.awaited, [&](Member member) { return pipeline_.find(member) != nullptr; });
    if (!complete && context_.now < pending.expires) {
      ++next;
      continue;
    }
    out_bytes_ -= pending.request.value.size();
    if (complete) ready.push_back(std::move(pending.request));
    next = out_.erase(next);
  }
  return ready;
}

Time Staging::tick() {
  for (; !queued_.empty(); queued_.pop_front()) {
    const bool expired = context_.now >= queued_.front().expires;
    if (!expired && (out_bytes_ >= kMaxOutBytes || out_.size() >= kMaxOutValues)) break;
    queued_bytes_ -= queued_.front().request.value.size();
    if (expired) {
      context_.count("write_shed");
    } else {
      begin(std::move(queued_.front()));
    }
  }

  Time next = queued_.empty() ? kNever : queued_.front().expires;
  for (auto& [id, pending] : out_) {
    if (context_.now >= pending.send_at) {
      for (const Member member : pending.awaited) {
        context_.send(member, Stage{term_, id, pending.request.value});
      }
      pending.send_at = kNever;  // Only a lost link loses a Stage.
    }
    next = std::min({next, pending.send_at, pending.expires});
  }
  return next;
}

}  // namespace holdfast::core
