#include "replication/ranges.h"

namespace holdfast::core {
namespace {

// Copying adds load, and load breeds false suspicion.
constexpr Duration kHoldAfterMassSuspicion = std::chrono::seconds(2);

}  // namespace

Ranges::Ranges(const Context& context, Membership& membership, Replier& replier,
               Congestion& congestion)
    : services_{context,    membership, replier,
                congestion, repair_,    [this] { return memory_bytes(); }} {
  add_listed();
}

// A rank is listed without having been a learner only where a range starts empty.
void Ranges::add_listed() {
  for (const RangeId id : services_.context.view->ranges_of(services_.context.self)) {
    if (find(id) == nullptr) add(id);
  }
}

Range& Ranges::add(RangeId id) {
  ++services_.ranges_kept;
  return *ranges_.emplace_back(std::make_unique<Range>(services_, id));
}

Range* Ranges::find(RangeId id) const {
  const auto found = std::ranges::find(ranges_, id, &Range::id);
  return found == ranges_.end() ? nullptr : found->get();
}

void Ranges::on_view(const ViewNews& news) {
  const Context& context = services_.context;
  if (!news.down.empty() && context.view->mass_suspicion()) {
    services_.copying_held_until = context.now + kHoldAfterMassSuspicion;
  }
  for (const auto& range : ranges_) range->on_view();
  if (news.reset) add_listed();
}

void Ranges::on(Request&& request) {
  const Range* range = find(request.range);
  Primary* primary = range != nullptr ? range->primary() : nullptr;
  // Until the snapshot is loaded, "not found" could be wrong, and an erase could be undone.
  const bool early = services_.context.view->restoring() && request.op != Op::kRestore &&
                     request.op != Op::kSettle;
  if (primary == nullptr || !primary->serves() || early) {
    services_.context.count("request_refused");
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  } else if (request.op == Op::kSnapshot) {
    services_.replier.answer(std::move(request.path),
                             services_.context.host.snapshot(request.range, request.key));
  } else {
    primary->on(std::move(request));
  }
}

void Ranges::on_link_lost(Member peer) {
  for (const auto& range : ranges_) range->on_link_lost(peer);
}

Time Ranges::flush() {
  services_.ranges_kept -=
      std::erase_if(ranges_, [](const auto& range) { return range->is_useless(); });
  Time next = kNever;
  for (const auto& range : ranges_) next = std::min(next, range->flush());
  return next;
}

const Replica* Ranges::replica(RangeId id) const {
  const Range* range = find(id);
  return range != nullptr ? &range->replica() : nullptr;
}

uint64_t Ranges::memory_bytes() const {
  uint64_t bytes = 0;
  for (const auto& range : ranges_) bytes += range->replica().memory_bytes();
  return bytes;
}

void Ranges::add_to(Stats& stats) const {
  stats.memory_bytes = memory_bytes();
  stats.memory_budget = std::min(
      stats.memory_budget,
      std::max(stats.memory_bytes, services_.obtainable(stats.memory_budget, stats.memory_bytes)));
  for (const auto& range : ranges_) {
    const Table& table = range->replica().table;
    stats.records += range->replica().records.size() + range->replica().tail().size();
    stats.keys += table.size();
    stats.data_bytes += table.data_bytes();
    if (const Primary* primary = range->primary()) {
      stats.primary_keys += table.size();
      stats.primary_bytes += table.data_bytes();
      stats.learners += primary->repair().learners();
    }
  }
}

}  // namespace holdfast::core
