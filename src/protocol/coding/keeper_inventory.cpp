// How a keeper lists its fragments to the primaries, and frees those that they drop.
#include "protocol/coding/keeper.h"
#include "protocol/coding/policy.h"

namespace holdfast::core {
namespace {

constexpr size_t kInventoryNames = 1024;
constexpr Duration kInventoryPageGap = milliseconds(10);
// Most writes have ended by then, and a failover is over.
constexpr Duration kInventoryDelay = seconds(1);
// All fragments are listed again so often, in case a Drop was lost without a sign.
constexpr Duration kWholeInventoryPeriod = seconds(60);
// A request for room goes to every primary of the crew.
constexpr Duration kRoomRequestGap = milliseconds(50);
// A scrub reads 10 MiB a second.
constexpr uint64_t kScrubStepBytes = uint64_t{1} << 20;
constexpr Duration kScrubStepGap = milliseconds(100);
// Between two passes, or a keeper with one fragment would be as busy as a full one.
constexpr Duration kScrubRest = seconds(10);

}  // namespace

Keeper::Shelf& Keeper::shelf_of(RangeId range) {
  const Context& context = parts_.context;
  const auto [entry, is_new] = shelves_.try_emplace(range);
  Shelf& shelf = entry->second;
  if (is_new) {
    shelf.generation = context.view->range(range).generation;
    shelf.list_all_at = context.now + kWholeInventoryPeriod;
  }
  shelf.list_at = std::min(shelf.list_at, context.now + kInventoryDelay);
  list_at_ = std::min(list_at_, shelf.list_at);
  return shelf;
}

void Keeper::store(const Keep& keep, const Value& bytes) {
  bytes.note_stored();
  bytes.sum_pieces();
  fragments_[keep.name.stripe] = {bytes, keep.terms.range, keep.terms.made_in, keep.name.row};
  shelf_of(keep.terms.range).doubtful.insert(keep.name.stripe);
}

void Keeper::preload(const Keep& keep) {
  bytes_ += memory_of_fragment(keep.bytes.size());
  store(keep, keep.bytes);
}

void Keeper::expect_less_freed(Shelf& shelf, uint64_t bytes) {
  bytes = std::min(bytes, shelf.replaced_bytes);
  shelf.replaced_bytes -= bytes;
  replaced_bytes_ -= bytes;
}

void Keeper::set_held(Stored& fragment, bool is_held) {
  if (std::exchange(fragment.is_held, is_held) == is_held) return;
  const uint64_t bytes = memory_of_fragment(fragment.bytes.size());
  held_.set(is_held ? held_.bytes() + bytes : held_.bytes() - bytes);
}

// It is listed until it is dropped, as a cut outlives the generation that watches its stripes.
void Keeper::note_held(Shelf& shelf, StripeName name) {
  if (shelf.stored.erase(name) == 0 && !shelf.doubtful.contains(name)) return;
  Stored& fragment = fragments_.at(name);
  shelf_of(fragment.range).doubtful.insert(name);
  if (!fragment.is_held) expect_less_freed(shelf, memory_of_fragment(fragment.bytes.size()));
  set_held(fragment, true);
}

// A put may leave a keeper out, and its coder may deliver that row at any later time. A block that
// was called lost must not come back by that. The note is swept as a fragment is.
void Keeper::list_or_renounce(RangeId range, StripeName name) {
  const Context& context = parts_.context;
  if (range.value >= context.layout().size() || arrivals_.contains(name)) return;
  const Stored note{{}, range, context.view->epoch(), kRenouncedRow};
  const auto [entry, is_new] = fragments_.try_emplace(name, note);
  if (is_new) context.count("fragment_renounced");
  if (Stored& stored = entry->second; !stored.bytes.intact()) {
    set_held(stored, false);
    bytes_ -= memory_of_fragment(std::exchange(stored.bytes, {}).size());
    stored.row = kRenouncedRow;
  }
  Shelf& shelf = shelf_of(entry->second.range);
  shelf.stored.erase(name);
  shelf.doubtful.insert(name);
  shelf.is_awaited = true;
  list_at_ = shelf.list_at = context.now;
}

// A fragment that nobody reads would otherwise count as safe for ever, once it is damaged.
void Keeper::scrub() {
  uint64_t bytes = 0;
  auto next = fragments_.lower_bound(scrub_from_);
  for (; next != fragments_.end() && bytes < kScrubStepBytes;
       next = fragments_.upper_bound(scrub_from_)) {
    scrub_from_ = next->first;
    const Value& fragment = next->second.bytes;
    bytes += std::max(fragment.size(), kLargeValueBytes);
    if (is_damaged(fragment)) list_or_renounce(next->second.range, scrub_from_);
  }
  scrub_from_ = next == fragments_.end() ? StripeName{} : next->first;
  scrub_at_ = parts_.context.now +
              kScrubStepGap * std::max<int64_t>(static_cast<int64_t>(bytes / kScrubStepBytes), 1);
  if (next != fragments_.end() || bytes == 0) return;
  parts_.context.count("fragments_scrubbed");
  scrub_at_ += kScrubRest;
}

void Keeper::on(const Drop& drop) {
  for (const StripeName name : drop.missed) list_or_renounce(drop.range, name);
  for (const StripeName name : drop.names) {
    const auto arrival = arrivals_.find(name);
    if (arrival != arrivals_.end()) end(arrival, std::nullopt);
  }
  const auto found = shelves_.find(drop.range);
  if (found == shelves_.end()) return;
  Shelf& shelf = found->second;
  for (const StripeName name : drop.names) {
    if (shelf.stored.erase(name) + shelf.doubtful.erase(name) == 0) continue;
    Stored fragment = std::move(fragments_.extract(name).mapped());
    const uint64_t bytes = memory_of_fragment(fragment.bytes.size());
    bytes_ -= bytes;
    if (!fragment.is_held) expect_less_freed(shelf, bytes);
    set_held(fragment, false);
  }
  for (const StripeName name : drop.held) note_held(shelf, name);
  shelf.answered = std::max(shelf.answered, drop.inventory);
  if (drop.inventory != 0 && drop.inventory == shelf.page_number) on_page_answered(shelf, drop);
}

void Keeper::on_page_answered(Shelf& shelf, const Drop& drop) {
  for (const StripeName name : drop.stored) {
    if (shelf.doubtful.erase(name) == 0) continue;
    shelf.stored.insert(name);
    set_held(fragments_.at(name), false);
  }
  if (is_unsure() && drop.knows_all && !shelf.next_page && !shelf.must_list_all) {
    shelf.unsure_until = unsure_until_ = Time::min();
    for (const auto& [range, each] : shelves_) {
      unsure_until_ = std::max(unsure_until_, each.unsure_until);
    }
  }
  shelf.page_from = shelf.next_page.value_or(StripeName{});
  if (shelf.next_page) shelf.list_at = parts_.context.now + kInventoryPageGap;
  list_at_ = std::min(list_at_, shelf.list_at);
}

void Keeper::list_all_soon(Shelf& shelf) {
  const Context& context = parts_.context;
  const Duration delay = is_full() ? kRoomRequestGap : kInventoryDelay;
  shelf.list_all_at = std::min(shelf.list_all_at, context.now + delay);
  if (!shelf.stored.empty() || !shelf.doubtful.empty()) {
    shelf.must_list_all = true;
    shelf.unsure_until = unsure_until_ = context.now + kPromisedBound;
  }
  list_at_ = std::min(list_at_, shelf.list_all_at);
}

// A primary's Drops end with its generation, and may not reach a rank that is suspended.
void Keeper::on_view() {
  const View& view = *parts_.context.view;
  const Epoch since = view.state(parts_.context.self.rank).since;
  const bool was_away = std::exchange(up_since_, since) != since;
  for (auto& [range, shelf] : shelves_) {
    const Generation generation = view.range(range).generation;
    if (std::exchange(shelf.generation, generation) != generation || was_away) list_all_soon(shelf);
    if (was_away && !view.is_up(parts_.context.self)) list_at_ = shelf.list_at = parts_.context.now;
    shelf.has_warned = shelf.has_warned && !was_away;
  }
}

void Keeper::on_link_lost(Member peer) {
  for (auto& [range, shelf] : shelves_) {
    if (parts_.context.view->primary(range) == peer) list_all_soon(shelf);
  }
}

// A listing that finds no turn is not made up for, so one that gets no answer backs off too.
// Returns when to look again.
Time Keeper::list_in_turn(RangeId range, Shelf& shelf) {
  const Context& context = parts_.context;
  const auto due = [&] { return std::min(shelf.list_at, shelf.list_all_at); };
  if (context.now < due()) return due();
  // Rewrites wait for a suspended keeper only while they hear of it, which costs less than they do.
  const std::optional<Member> primary = context.view->primary(range);
  const bool shows_presence = !shelf.has_warned && !context.view->is_up(context.self) && primary &&
                              context.is_linked(primary->rank);
  if (!shelf.is_awaited && !is_full() && !shows_presence) {
    shelf.waits_since = std::min(shelf.waits_since, context.now);
    const Time turn = context.background_turn_at(shelf.waits_since);
    if (turn > context.now) return turn;
  }
  list(range, shelf);
  if (!shelf.next_page) {
    shelf.waits_since = kNever;
    shelf.is_awaited = false;
  }
  return due();
}

void Keeper::list(RangeId range, Shelf& shelf) {
  const Context& context = parts_.context;
  if (context.now >= shelf.list_all_at) {
    shelf.list_all_at = context.now + kWholeInventoryPeriod;
    if (shelf.stored.size() > shelf.doubtful.size()) shelf.stored.swap(shelf.doubtful);
    shelf.doubtful.merge(shelf.stored);
    if (std::exchange(shelf.must_list_all, false)) shelf.page_from = {};
  }
  expect_less_freed(shelf, shelf.replaced_bytes);
  // Repair waits for a suspended keeper that goes on listing, even if it has nothing new to say.
  const bool is_out = !context.view->is_up(context.self) && !context.view->is_dead(context.self);
  shelf.list_at = shelf.doubtful.empty() && !is_out ? kNever : context.now + kInventoryDelay;
  if (shelf.doubtful.empty()) {
    shelf.next_page.reset();
    return is_out ? send(range, {}) : void();
  }

  Inventory page{.number = shelf.page_number = ++last_inventory_,
                 .lacks_room = parts_.room(/*with_repair_room=*/false) == 0};
  auto next = shelf.doubtful.lower_bound(shelf.page_from);
  for (; next != shelf.doubtful.end() && page.names.size() < kInventoryNames; ++next) {
    // The primary that this rank knows of would take a later one's stripe for an orphan.
    const Stored& fragment = fragments_.at(*next);
    if (fragment.made_in <= context.view->epoch()) page.names.push_back({*next, fragment.row});
  }
  shelf.next_page = next == shelf.doubtful.end() ? std::nullopt : std::optional(*next);
  send(range, std::move(page));
}

void Keeper::send(RangeId range, Inventory&& inventory) {
  const View& view = *parts_.context.view;
  const std::optional<Member> primary = view.primary(range);
  if (!primary || !view.serves(range)) return;
  inventory.term = {range, view.range(range).generation};
  inventory.is_out_of_turn = parts_.context.background_turn_at() > parts_.context.now;
  shelves_.at(range).has_warned = inventory.is_out_of_turn;
  parts_.send(*primary, std::move(inventory));
}

// Each answer follows the Drops for all that its primary had erased by then.
void Keeper::ask_for_room() {
  may_ask_at_ = parts_.context.now + kRoomRequestGap;
  const uint64_t number = ++last_inventory_;
  const bool holds_too_much = held_.bytes() > 0 && parts_.context.memory.holds_too_much();
  const bool still_does = std::exchange(held_too_much_, holds_too_much) && holds_too_much;
  for (auto& [range, shelf] : shelves_) {
    if (shelf.must_list_all) list_at_ = shelf.list_all_at = parts_.context.now;
    shelf.is_awaited = shelf.is_awaited || shelf.must_list_all;
    send(range, {.number = number, .lacks_room = true, .holds_too_much = still_does});
  }
  for (auto& [name, arrival] : arrivals_) {
    if (arrival.room_asked == 0) arrival.room_asked = number;
  }
}

bool Keeper::have_all_answered(uint64_t number) const {
  return number != 0 && std::ranges::all_of(shelves_, [&](const auto& each) {
           return each.second.answered >= number;
         });
}

}  // namespace holdfast::core
