#include "testing/sim/checks/memory_rules.h"

#include <fmt/format.h>

#include "protocol/coding/keeper.h"
#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/price.h"
#include "protocol/replication/replica.h"

namespace holdfast::sim {
namespace {

constexpr Span kMeasuringPeriod = 50ms;
constexpr Span kTimeToFree = 200ms;  // From the end of a write until its Drops have arrived.

}  // namespace

MemoryRules::MemoryRules(Cluster& cluster, uint64_t budget) : cluster_(cluster), budget_(budget) {
  cluster.watch(*this);
}

bool MemoryRules::is_live(StripeName name, RangeId range) const {
  return std::ranges::any_of(cluster_.processes(), [&](const Process& process) {
    const Table* table = process.live() ? process.peer().table(range) : nullptr;
    return table != nullptr && table->heads().keys().contains(name);
  });
}

// Nobody can judge the fragments of a range that is down or being filled.
MemoryRules::Bytes MemoryRules::bytes_of(const Process& process) const {
  const View& view = cluster_.view();
  Bytes bytes;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    const Replica* replica = process.peer().replica(id);
    if (replica == nullptr) continue;
    bytes.live += replica->memory_bytes();
    bytes.all += replica->memory_bytes() + replica->cuts.memory_bytes();
  }
  for (const auto& [name, fragment] : process.peer().keeper().fragments()) {
    const uint64_t size = memory_of_fragment(fragment.bytes.size());
    const RangeId range = fragment.range;
    bytes.all += size;
    if (!view.serves(range) || view.is_filling(range) || is_live(name, range)) bytes.live += size;
  }
  return bytes;
}

uint64_t MemoryRules::under_way() {
  for (; !ended_.empty() && cluster_.now() >= ended_.front().first; ended_.pop_front()) {
    under_way_ -= ended_.front().second;
  }
  return under_way_;
}

void MemoryRules::on_call(const Process& /*at*/, const Call& call, const Outcome* outcome) {
  if (!is_write(call.op)) return;
  const uint64_t bytes = call.key.size() + call.value.size();
  if (outcome != nullptr) {
    ended_.emplace_back(cluster_.now() + kTimeToFree, bytes);
    return;
  }
  written_ += bytes;
  under_way_ += bytes;
  largest_ = std::max(largest_, bytes);
  most_under_way_ = std::max(most_under_way_, under_way());
}

void MemoryRules::on_view(const Process& process) {
  const View& view = process.peer().view();
  for (RangeId id; !may_overdraw_ && id.value < view.layout().size(); id = id.next()) {
    may_overdraw_ = !view.serves(id) || view.is_filling(id);
  }
}

void MemoryRules::measure() {
  measured_at_ = cluster_.now();
  const uint64_t bound =
      budget_ * (may_overdraw_ ? kOverdraft : 1) + budget_ / 16 + most_under_way_;
  for (Process& process : cluster_.processes()) {
    if (!process.live()) continue;
    // No rank has more than two copies of a value.
    const Bytes bytes = 4 * written_ < budget_ ? Bytes{} : bytes_of(process);
    if (bytes.all > bound) {
      throw Violation(
          "memory",
          fmt::format("rank {} has {} bytes, with a budget of {} and at most {} under way",
                      process.rank().value, bytes.all, budget_, most_under_way_));
    }
    if (bytes.live + under_way() + largest_ >= for_user_data(budget_)) {
      full_until_ = cluster_.now() + kPromisedBound;
    }
  }
}

void MemoryRules::on_send(const Process& from, Member /*to*/, const Envelope& envelope) {
  if (cluster_.now() >= measured_at_ + kMeasuringPeriod) measure();
  const auto* append = std::get_if<Append>(&envelope.message);
  if (append == nullptr) return;
  const View& view = from.peer().view();
  for (const Entry& entry : append->entries) {
    if (entry.result.status != Status::kFull || is_rewrite(entry.id) ||
        entry.generation != append->term.generation || !refused_.insert(entry.id).second) {
      continue;
    }
    measure();
    // An uneven job keeps room free for its small nodes, and a thin list takes no values.
    if (cluster_.now() <= full_until_ || view.capacity() > 0 ||
        !view.stores_values(append->term.range) ||
        std::ranges::any_of(cluster_.processes(),
                            [](Process& each) { return each.memory().was_limited(); })) {
      continue;
    }
    throw Violation("memory",
                    fmt::format("a write to range {} ends Full, but live data fills no rank",
                                append->term.range.value));
  }
}

}  // namespace holdfast::sim
