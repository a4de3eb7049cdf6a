#include "coding/scatters.h"

namespace holdfast::core {
namespace {

// Of the blocks that stay in memory only for keepers that were left out.
constexpr uint64_t kMostStragglerBytes = uint64_t{32} << 20;
// The others wait here. At the keepers, one coder's backlog would hide the fragments of all others.
constexpr int kMostScattersAtOnce = 6;
// As many as a rank's window of blocks always lets out.
constexpr size_t kMostUnfinished = 2;
// On busy processors the repeat is held back until the scatter has ended. See NodeTurns.
constexpr Duration kLongestUnfinished = kExpectedBack / 3;
// The order's way here, the report's way back, and the round that commits the write.
constexpr int kRoundTripsToCommit = 2;

constexpr auto kHasResult = [](const auto& each) {
  return each.second.scatter->result().has_value();
};

}  // namespace

// A primary names a stripe again only for the same bytes, and while it has dropped no fragment.
std::shared_ptr<const Scatter> Scatters::begin(Scatter::Task task) {
  parts_.has_news = true;
  unfinished_.erase(task.head.name);
  Scatter*& named = by_name_[task.head.name];
  const auto earlier =
      std::ranges::find_if(line_, [&](const auto& each) { return each.get() == named; });
  if (earlier != line_.end() && named->is_worth_resuming()) {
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
  if (known.scatter && known.scatter->head().name == order.head.name) return;
  const Time deadline = order.time_left.from(parts_.context.now);
  known = {from, order.term, order.block, deadline,
           begin({std::move(order.head), order.terms, block, order.is_repeat})};
  known.may_be_put_off = order.is_repeat && !known.scatter->result() &&
                         parts_.context.lateness.is_short_of_processors(parts_.context.now);
}

void Scatters::on(Member from, const Kept& kept) {
  const uint64_t delivered = sender_.on_answer(kept.name);
  Scatter* scatter = find(kept.name.stripe);
  if (scatter == nullptr) return;
  if (delivered > 0) scatter->on_delivered(delivered);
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

// Returns whether the order is over. A write cannot be ordered without this report. So an origin
// that has withdrawn its block, and told its caller that the write did not happen, sends none.
bool Scatters::report(WriteId id, Order& order) {
  const Time now = parts_.context.now;
  const std::optional<ScatterResult> result = order.scatter->result();
  // A write that is ordered too late for its answer ends unknown, and its repeat then begins anew.
  const Time too_late =
      order.deadline - (order.may_be_put_off && result == ScatterResult::kSafe
                            ? slack_for(kRoundTripsToCommit, parts_.context.slack())
                            : Duration{});
  if (now >= too_late && (keep_unfinished(order.scatter) || now >= order.deadline)) return true;
  if (!order.has_advised && order.scatter->is_slower_than_copies(keeper_)) {
    order.has_advised = true;
    parts_.send(order.primary,
                Scattered{order.term, id, order.scatter->head(), ScatterResult::kSlow});
  }
  if (!result) return false;
  if (blocks_.find_whole(order.block).size() == 0) {
    keep_unfinished(order.scatter);
    return true;
  }
  if (result == ScatterResult::kSafe) blocks_.note_left(order.block);
  if (result == ScatterResult::kFailed &&
      is_safe(*parts_.context.view, order.scatter->head(), RowSet::all())) {
    parts_.context.keepers_missed_at = now;
  }
  parts_.send(order.primary, Scattered{order.term, id, order.scatter->head(), *result});
  return true;
}

bool Scatters::keep_unfinished(std::shared_ptr<const Scatter> scatter) {
  if (!scatter->is_worth_resuming()) return false;
  if (unfinished_.size() == kMostUnfinished) std::erase_if(unfinished_, kHasResult);
  if (unfinished_.size() == kMostUnfinished) return false;
  const Context& context = parts_.context;
  const bool is_short = context.lateness.is_short_of_processors(context.now);
  const StripeName name = scatter->head().name;
  unfinished_[name] = {std::move(scatter),
                       context.now + (is_short ? kLongestUnfinished : kResumeWithin)};
  return true;
}

void Scatters::forget_unwanted() {
  const Time now = parts_.context.now;
  for (const auto& scatter : line_) {
    if (scatter.use_count() == 1 && !scatter->result()) keep_unfinished(scatter);
  }
  std::erase_if(unfinished_, [&](const auto& each) { return now >= each.second.until; });
  // An order may outlast its put, by the time that it took to come.
  parts_.context.has_unfinished_scatter =
      !std::ranges::all_of(unfinished_, kHasResult) || !std::ranges::all_of(orders_, kHasResult);
  uint64_t straggler_bytes = 0;
  std::erase_if(line_, [&](const std::shared_ptr<Scatter>& scatter) {
    if (scatter.use_count() > 1) return false;
    if (scatter->serves_stragglers() && straggler_bytes < kMostStragglerBytes) {
      straggler_bytes += scatter->head().size;
      return false;
    }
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
  for (auto each = orders_.begin(); each != orders_.end();) {
    each = report(each->first, each->second) ? orders_.erase(each) : std::next(each);
  }
  // Owners drop their scatters without a word, so look again even if nothing is due.
  return std::min(next, parts_.context.now + kSetbackPause);
}

}  // namespace holdfast::core
