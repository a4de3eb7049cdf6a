// How a keeper takes fragments in.
#include "protocol/coding/keeper.h"

#include "protocol/coding/policy.h"

namespace holdfast::core {
namespace {

// A primary that does not answer a request for room by then is not waited for.
constexpr Duration kAwaitRoom = kHoldUp / 2;
// A fragment's first pull tells the coder that its keeper runs, so no report is sent this soon.
constexpr Duration kAwaitFirstPull = kWaitingReportPeriod / 16;
constexpr Duration kRoomReviewPeriod = milliseconds(5);
// Only rewrites that do not grow may use this last part of a budget. Without it, keepers that have
// filled up during a failure could not make their blocks safe once the others are back.
constexpr uint64_t kBudgetPerRewriteByte = 32;

// A rewrite gets no credit for what it replaces, so it never takes a keeper past its budget.
uint32_t credit_for(const Keep& keep) {
  const KeepTerms& terms = keep.terms;
  if (terms.is_rewrite || !terms.replacing.has(keep.name.row)) return 0;
  return std::min(keep.size, terms.replaced_bytes);
}

}  // namespace

const Value* Keeper::find(FragmentName name) const {
  const auto found = fragments_.find(name.stripe);
  return found != fragments_.end() && found->second.row == name.row ? &found->second.bytes
                                                                    : nullptr;
}

// The two stripes then share the bytes, and each is dropped by its own name.
const Value* Keeper::find_same(const Keep& keep) const {
  const Value* old = keep.terms.mends ? find({*keep.terms.mends, keep.name.row}) : nullptr;
  const bool is_same =
      old != nullptr && old->size() == keep.size && old->checksum() == keep.checksum;
  return is_same && !is_damaged(*old) ? old : nullptr;
}

bool Keeper::has_any_of(RangeId range) const {
  const auto shelf = shelves_.find(range);
  return shelf != shelves_.end() &&
         !(shelf->second.stored.empty() && shelf->second.doubtful.empty());
}

uint64_t Keeper::bytes_put_by_other(const Arrival& arrival) const {
  const bool counts = arrival.coder != parts_.context.self && !arrival.keep.terms.is_rewrite;
  return counts ? arrival.keep.size : 0;
}

uint64_t Keeper::bytes_put_by_others() const {
  uint64_t bytes = put_by_others_.at(parts_.context.now);
  for (const auto& [name, arrival] : arrivals_) bytes += bytes_put_by_other(arrival);
  return bytes;
}

void Keeper::on(Member from, Keep&& keep) {
  const Context& context = parts_.context;
  if (keep.terms.range.value >= context.layout().size() || keep.size == 0 ||
      keep.size > kMaxValueBytes || keep.kept > keep.size || keep.name.row >= kMostRows) {
    return;
  }
  if (keep.terms.is_rewrite && from != context.self) {
    context.background.on_rewrite_of_other(context.now);
  }
  const FragmentName name = keep.name;
  if (find(name) != nullptr) return parts_.send(from, Kept{name});
  if (fragments_.contains(name.stripe)) return;  // It has been renounced.
  const auto [entry, is_new] = arrivals_.try_emplace(name.stripe);
  Arrival& arrival = entry->second;
  arrival.coder = from;
  if (is_new) {
    arrival.keep = std::move(keep);
    arrival.came = context.now;
    if (const Value* same = find_same(arrival.keep)) {
      context.count("fragment_kept_in_place");
      arrival.keep.bytes = *same;
    }
  } else if (keep.bytes.size() > 0) {
    arrival.keep.bytes = std::move(keep.bytes);
  }
  if (arrival.has_room) return take(entry);
  const bool has_space = fits(arrival.keep);
  if (has_space && !must_wait(arrival)) return take(entry);
  context.count("fragment_awaited_room");
  parts_.send(from, Kept{name, has_space ? KeepResult::kWaiting : KeepResult::kSeemsFull});
  arrival.report_at = context.now + kWaitingReportPeriod;
  review_at_ = context.now;
}

// A write that takes no more memory needs no room, so a full store can still be overwritten.
bool Keeper::fits(const Keep& keep) const {
  if (parts_.context.host.spare_memory().critical) return false;
  const KeepTerms& terms = keep.terms;
  const uint64_t bytes = memory_of_fragment(keep.size - credit_for(keep));
  if (bytes <= parts_.room(/*with_repair_room=*/false)) return true;
  const bool grows = keep.size > terms.replaced_bytes;
  const uint64_t spared = grows ? parts_.context.settings.memory_budget / kBudgetPerRewriteByte : 0;
  return terms.may_use_repair_room && bytes + spared <= parts_.room(/*with_repair_room=*/true);
}

// For bytes that are not live to be freed. Beyond the budget an overwrite's credit holds only once
// its primary has answered, as by then all that earlier ones have replaced is dropped or held.
bool Keeper::must_wait(const Arrival& arrival) const {
  const MemoryAccount& memory = parts_.context.memory;
  if (memory.holds_too_much()) return true;
  const auto shelf = shelves_.find(arrival.keep.terms.range);
  if (shelf == shelves_.end() || shelf->second.replaced_bytes == 0) return false;
  const bool has_answered = arrival.room_asked != 0 && shelf->second.answered >= arrival.room_asked;
  return !has_answered && replaced_bytes_ > memory.room_to_hold();
}

void Keeper::take(Arrivals::iterator arrival) {
  auto& [coder, keep, came, report_at, has_room, room_asked] = arrival->second;
  const StripeName name = arrival->first;
  if (!std::exchange(has_room, true)) {
    bytes_ += memory_of_fragment(keep.size);
    const uint64_t freed = memory_of_fragment(credit_for(keep));
    shelf_of(keep.terms.range).replaced_bytes += freed;
    replaced_bytes_ += freed;
  }
  if (keep.bytes.size() == keep.size) {
    return on_pulled(name, keep.bytes, BlockReceiver::Arrival::kWhole);
  }
  report_at = parts_.context.now + kAwaitFirstPull;
  review_at_ = std::min(review_at_, report_at);
  // It has no deadline, and ends when its coder no longer has it. After a late block the receiver
  // would take the oldest first, and so all keepers would wait for the same coder's link.
  using enum BlockReceiver::Priority;
  parts_.receiver.fetch(
      {.block = block_of(keep.name),
       .size = keep.size,
       .kept = keep.kept,
       .checksum = keep.checksum,
       .source = coder,
       .ready = keep.size},
      {.priority = keep.terms.is_rewrite ? kCopy : kUnderWay,
       .is_scattered = true,
       .is_wanted = [this, name] { return arrivals_.contains(name); },
       .has_room = [] { return true; },
       .on_arrival = [this, name](const Value& bytes, auto how) { on_pulled(name, bytes, how); }});
}

// The coder offers a fragment again if it hears nothing.
void Keeper::on_pulled(StripeName name, const Value& bytes, BlockReceiver::Arrival how) {
  const auto arrival = arrivals_.find(name);
  if (how == BlockReceiver::Arrival::kBegun || arrival == arrivals_.end() ||
      !arrival->second.has_room) {
    return;
  }
  if (how != BlockReceiver::Arrival::kWhole) return end(arrival, std::nullopt);
  if (bytes.is_refused()) return end(arrival, KeepResult::kFull);
  // It may have been cleared to go already, and the stripe's primary may not know that it leaves.
  if (parts_.context.view->is_leaving(parts_.context.self.rank)) return end(arrival, std::nullopt);
  store(arrival->second.keep, bytes);
  end(arrival, KeepResult::kKept);
}

void Keeper::end(Arrivals::iterator arrival, std::optional<KeepResult> result) {
  const Keep& keep = arrival->second.keep;
  if (result == KeepResult::kFull) parts_.context.count("fragment_refused");
  if (result) parts_.send(arrival->second.coder, Kept{keep.name, *result});
  if (arrival->second.has_room && result != KeepResult::kKept) {
    bytes_ -= memory_of_fragment(keep.size);
    expect_less_freed(shelf_of(keep.terms.range), memory_of_fragment(credit_for(keep)));
  }
  put_by_others_.add(bytes_put_by_other(arrival->second), parts_.context.now);
  arrivals_.erase(arrival);
}

void Keeper::review(Arrivals::iterator arrival) {
  const Time now = parts_.context.now;
  auto& [coder, keep, came, report_at, has_room, room_asked] = arrival->second;
  if (!has_room) {
    if (fits(keep)) {
      if (!must_wait(arrival->second)) return take(arrival);
    } else if (!is_unsure() && (now >= came + kAwaitRoom || have_all_answered(room_asked))) {
      return end(arrival, KeepResult::kFull);
    }
    if (now >= came + kExpectedBack) return end(arrival, std::nullopt);
    if (now >= may_ask_at_ && (room_asked == 0 || now >= report_at)) ask_for_room();
    review_at_ = std::min(review_at_, now + kRoomReviewPeriod);
  }
  // The coder hears of a fragment that waits for its turn here, but not of one that is stuck.
  if (now >= report_at) {
    report_at = now + kWaitingReportPeriod;
    if (!parts_.receiver.awaited_for(block_of(keep.name))) {
      parts_.send(coder, Kept{keep.name, KeepResult::kWaiting});
    }
  }
  review_at_ = std::min(review_at_, report_at);
}

// The rank's other writes wait for held fragments too.
Time Keeper::review_held() {
  if (held_.bytes() == 0 || !parts_.context.memory.holds_too_much()) {
    held_too_much_ = false;
    return kNever;
  }
  if (parts_.context.now >= may_ask_at_) ask_for_room();
  return may_ask_at_;
}

Time Keeper::tick() {
  const Time now = parts_.context.now;
  if (now >= review_at_ || arrivals_.empty()) {
    review_at_ = kNever;
    for (auto next = arrivals_.begin(); next != arrivals_.end();) review(next++);
  }
  if (now >= scrub_at_) scrub();
  if (now >= list_at_) {
    list_at_ = kNever;
    std::erase_if(shelves_, [](const auto& each) {
      const Shelf& shelf = each.second;
      return shelf.stored.empty() && shelf.doubtful.empty() && shelf.replaced_bytes == 0;
    });
    for (auto& [range, shelf] : shelves_) list_at_ = std::min(list_at_, list_in_turn(range, shelf));
  }
  const Time ask_at = review_held();
  return std::min({review_at_, list_at_, ask_at});
}

}  // namespace holdfast::core
