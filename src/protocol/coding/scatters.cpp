#include "protocol/coding/scatters.h"

namespace holdfast::core {
namespace {

// Of the blocks that stay in memory only for keepers that were left out.
constexpr uint64_t kMostStragglerBytes = uint64_t{32} << 20;
// The others wait here. At the keepers, one coder's backlog would hide the fragments of all others.
constexpr int kMostScattersAtOnce = 6;

}  // namespace

// A primary names a stripe again only for the same bytes, and while it has dropped no fragment.
std::shared_ptr<const Scatter> Scatters::begin(Scatter::Task task) {
  parts_.has_news = true;
  task.source = blocks_.name_of(task.block);
  Scatter*& named = by_name_[task.head.name];
  const auto earlier =
      std::ranges::find_if(line_, [&](const auto& each) { return each.get() == named; });
  if (earlier != line_.end() && named->may_succeed()) {
    parts_.context.count("scatter_resumed");
    return *earlier;
  }
  if (earlier != line_.end()) line_.erase(earlier);
  named = line_.emplace_back(std::make_shared<Scatter>(parts_, sender_, std::move(task))).get();
  return line_.back();
}

Scatter* Scatters::find(StripeName name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : nullptr;
}

void Scatters::on(Member from, ScatterOrder&& order) {
  const Value block = blocks_.find_whole(order.block);
  if (!order.head.is_well_formed() || block.size() != order.head.size) {
    return parts_.send(from, Scattered{order.term, order.id, order.head, ScatterResult::kFailed});
  }
  Order& known = orders_[order.id];
  if (!known.scatter || known.scatter->head().name != order.head.name) {
    known = {.scatter = begin({std::move(order.head), order.terms, block, order.is_repeat})};
  }
  known.primary = from;
  known.term = order.term;
  known.block = order.block;
  known.deadline = order.time_left.from(parts_.context.now);
  known.has_reported = false;
}

void Scatters::on(Member from, const Kept& kept) {
  const uint64_t delivered = sender_.on_answer(kept.name);
  Scatter* scatter = find(kept.name.stripe);
  if (scatter == nullptr) return;
  if (delivered > 0) {
    scatter->on_delivered(delivered);
    if (const auto source = scatter->source())
      blocks_.note_scattered(*source, scatter->share_delivered());
  }
  scatter->on(from, kept);
}

void Scatters::on(const Drop& drop) {
  for (const StripeName name : drop.names) {
    Scatter* scatter = find(name);
    if (scatter == nullptr || scatter->result()) continue;
    scatter->withdraw();
    std::erase_if(orders_, [&](const auto& each) { return each.second.scatter.get() == scatter; });
  }
}

const Value* Scatters::on(Member from, const Pull& pull) {
  const FragmentName name = fragment_of(pull.block);
  if (pull.bytes == 0) sender_.forget(name);
  Scatter* scatter = find(name.stripe);
  return scatter != nullptr ? scatter->on_pull(from, name.row, pull.bytes > 0) : nullptr;
}

void Scatters::on_view() {
  for (const auto& scatter : line_) scatter->on_view();
  std::erase_if(orders_, [&](const auto& each) {
    const Term term = each.second.term;
    return parts_.context.view->range(term.range).generation != term.generation;
  });
}

void Scatters::on_link_lost(Member peer) {
  sender_.on_link_lost(peer);
  for (const auto& scatter : line_) scatter->on_link_lost(peer);
}

void Scatters::report(WriteId id, Order& order) {
  const Scatter& scatter = *order.scatter;
  if (!order.has_advised && scatter.is_slower_than_copies(keeper_)) {
    order.has_advised = true;
    parts_.send(order.primary, Scattered{order.term, id, scatter.head(), ScatterResult::kSlow});
  }
  const std::optional<ScatterResult> result = scatter.result();
  if (!result || std::exchange(order.has_reported, true)) return;
  if (result == ScatterResult::kFailed &&
      is_safe(*parts_.context.view, scatter.head(), RowSet::all())) {
    parts_.context.keepers_missed_at = parts_.context.now;
  }
  parts_.send(order.primary, Scattered{order.term, id, scatter.head(), *result});
}

// An order lasts as long as its upload. The primary repeats it for each try of the put, and may do
// so while the report is on its way.
void Scatters::forget_unwanted() {
  std::erase_if(orders_, [&](const auto& each) {
    const Order& order = each.second;
    return parts_.context.now >= order.deadline || blocks_.find_whole(order.block).size() == 0;
  });
  uint64_t straggler_bytes = 0;
  std::erase_if(line_, [&](const std::shared_ptr<Scatter>& scatter) {
    if (scatter.use_count() > 1) return false;
    if (scatter->serves_stragglers() && straggler_bytes < kMostStragglerBytes) {
      straggler_bytes += scatter->head().size;
      return false;
    }
    sender_.cancel_pushes(scatter->head().name);
    by_name_.erase(scatter->head().name);
    return true;
  });
}

Time Scatters::tick() {
  Time next = sender_.tick();
  if (line_.empty() && orders_.empty()) return next;
  forget_unwanted();
  int64_t work = kCodedBytesPerTurn;
  int under_way = 0;
  for (const auto& scatter : line_) {
    if (!scatter->result() && under_way == kMostScattersAtOnce) continue;
    next = std::min(next, scatter->tick(work));
    if (!scatter->result()) ++under_way;
  }
  for (auto& [id, order] : orders_) report(id, order);
  // Owners drop their scatters without a word, so look again even if nothing is due.
  return std::min({next, sender_.due(), parts_.context.now + kSetbackPause});
}

}  // namespace holdfast::core
