#include "replication/staging.h"

namespace holdfast::core {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxStagingBytes = size_t{512} << 20;
constexpr Duration kSendAfterLinkLoss = milliseconds(50);
// By then the origin has given up and is settling the write.
constexpr Duration kLife = milliseconds(2000);

}  // namespace

void Staging::add(Request&& request) {
  const WriteId id{request.path.origin, request.path.number};
  if (pending_.contains(id)) return;
  if (bytes_ > kMaxStagingBytes) {
    context_.count("write_shed");
    return;
  }
  bytes_ += request.value.size();
  Pending& pending =
      pending_[id] = {.request = std::move(request), .expires = context_.now + kLife};
  for (const auto& link : pipeline_.links()) pending.awaited.push_back(link.member);
  send(id, pending);
}

void Staging::send(const WriteId& id, Pending& pending) {
  for (const Member member : pending.awaited) {
    context_.send(member, Stage{term_, id, pending.request.value});
  }
  pending.send_at = kNever;  // Only a lost link loses a Stage.
}

bool Staging::on(Member from, const Staged& staged) {
  const auto found = pending_.find(staged.id);
  if (found == pending_.end()) return false;
  Members& awaited = found->second.awaited;
  awaited.erase(std::remove(awaited.begin(), awaited.end(), from), awaited.end());
  return true;
}

void Staging::on_link_lost(Member peer) {
  for (auto& [id, pending] : pending_) {
    if (std::ranges::count(pending.awaited, peer) == 0) continue;
    pending.send_at = std::min(pending.send_at, context_.now + kSendAfterLinkLoss);
  }
}

std::vector<Request> Staging::take_ready() {
  std::vector<Request> ready;
  for (auto next = pending_.begin(); next != pending_.end();) {
    Pending& pending = next->second;
    const bool complete = std::ranges::none_of(
        pending.awaited, [&](Member member) { return pipeline_.find(member) != nullptr; });
    if (!complete && context_.now < pending.expires) {
      ++next;
      continue;
    }
    bytes_ -= pending.request.value.size();
    if (complete) ready.push_back(std::move(pending.request));
    next = pending_.erase(next);
  }
  return ready;
}

Time Staging::tick() {
  Time next = kNever;
  for (auto& [id, pending] : pending_) {
    if (context_.now >= pending.send_at) send(id, pending);
    next = std::min({next, pending.send_at, pending.expires});
  }
  return next;
}

}  // namespace holdfast::core
