#include "protocol/replication/stripes.h"

#include "protocol/coding/policy.h"

namespace holdfast::core {
namespace {

// The Drops of this period share their messages, unless the blocks that they free add up to so many
// bytes, or to this part of the free room. Each message wakes a keeper.
constexpr Duration kDropPeriod = milliseconds(100);
constexpr uint64_t kMostUndroppedBytes = uint64_t{8} << 20;
constexpr uint64_t kRoomPerUndroppedByte = 16;

}  // namespace

Stripes::Watched& Stripes::watch(const Head& head) {
  const auto [entry, is_new] = watched_.try_emplace(head.name);
  if (is_new) entry->second.head = head;
  return entry->second;
}

Stripes::Hold Stripes::hold(const Head& head) {
  Watched& watched = watch(head);
  Hold hold = watched.hold.lock();
  if (!hold) watched.hold = hold = std::make_shared<char>();
  return hold;
}

Stripes::Hold Stripes::note_rewrite(StripeName name) {
  Hold hold = std::make_shared<char>();
  rewritten_ = name;
  rewrite_ = hold;
  return hold;
}

void Stripes::lend(const Head& head) {
  watch(head).lent_until = services_.context.now + kHoldUp + services_.context.slack();
}

void Stripes::set_aside(const Head& head, bool is_aside) {
  Watched& watched = watch(head);
  watched.is_live = !is_aside;
  watched.keepers_know = false;
}

std::optional<Stripes::Stored> Stripes::find(StripeName name) const {
  const HeadIndex::Keys& keys = replica_.table.heads().keys();
  const auto key = keys.find(name);
  if (key == keys.end() || !replica_.knows(key->second, services_.own_first(term_.range))) {
    return std::nullopt;
  }
  const std::optional<Row> row = replica_.table.find(key->second);
  std::optional<Head> head = row ? row->head() : std::nullopt;
  if (!row || !head) return std::nullopt;
  return Stored{key->second, row->version(), std::move(*head)};
}

RowSet Stripes::confirmed(const Head& head) const {
  const auto found = reports_.find(head.name);
  if (found == reports_.end()) return head.sure;
  return {(head.sure.bits | found->second.listed.bits) & ~found->second.renounced.bits};
}

Level Stripes::level_of(const Head& head) const {
  return level_in(*services_.context.view, head, confirmed(head));
}

std::optional<Head> Stripes::head_of(std::string_view key) const {
  const std::optional<Row> row = replica_.table.find(key);
  return row ? row->head() : std::nullopt;
}

int64_t Stripes::spare_rows_of(const Head& head) const {
  return int64_t{rows_that_count(*services_.context.view, head, confirmed(head)).size()} -
         head.data_rows;
}

bool Stripes::may_order(const Request& write, const Head& head) const {
  const Level level = level_of(head);
  if (!is_rewrite(write.write_id())) return level >= level_of_puts(*services_.context.view);
  if (level != Level::kThin) return level == Level::kFull;
  const std::optional<Head> old = head_of(write.key);
  return old &&
         std::pair(level_of(*old), spare_rows_of(*old)) < std::pair(level, spare_rows_of(head));
}

RowSet Stripes::rows_within_reach(const Head& head) const {
  const RowSet known = confirmed(head);
  const auto is_there = [&](uint32_t row) {
    return known.has(row) && services_.context.view->is_up(head.rows[row].keeper);
  };
  return head.rows_where(is_there);
}

const Value* Stripes::last_copy_of(const Head& head) const {
  const Value* block = services_.coding.whole_blocks.find(head.name);
  return block != nullptr && (!is_within_reach(head) || lacks_fragments(head)) ? block : nullptr;
}

bool Stripes::is_lost_without(const Head& head, RowSet missing) const {
  const RowSet left = head.rows_where([&](uint32_t row) {
    return !missing.has(row) && !services_.context.view->is_gone(head.rows[row].keeper);
  });
  return left.size() < head.data_rows;
}

bool Stripes::is_being_rewritten(StripeName name) const {
  if (name == rewritten_ && !rewrite_.expired()) return true;
  if (std::ranges::count(services_.coding.whole_blocks.known_of(term_.range), name) > 0)
    return true;
  if (replica_.committed() >= pipeline_.inherited() || !is_in_table(name)) return false;
  const std::string& key = replica_.table.heads().keys().at(name);
  return std::ranges::any_of(
      replica_.tail(), [&](const Entry& each) { return is_rewrite(each.id) && each.key == key; });
}

bool Stripes::lacks_fragments(const Head& head) const {
  const auto found = reports_.find(head.name);
  const bool has_reports = found != reports_.end() && found->second.round <= pipeline_.confirmed();
  return is_lost_without(head, has_reports ? found->second.renounced : RowSet{});
}

void Stripes::on_denied(const Head& head, RowSet rows) {
  if (rows.size() == 0 || !is_lost_without(head, rows)) return;
  if (!is_in_table(head.name)) {
    // Another primary has dropped it while the cut was away. Giving a cut up needs no proof.
    if (replica_.cuts.needs(head.name)) reports_[head.name].renounced = rows;
    return;
  }
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    if (!rows.has(row)) continue;
    services_.coding.send(head.rows[row].keeper, Drop{.range = term_.range, .missed = {head.name}});
  }
}

void Stripes::on_commit(const Entry& entry) {
  if (replica_.table.heads().empty()) return;
  for_each_key(entry, [&](const std::string& key) {
    const std::optional<Row> row = replica_.table.find(key);
    const std::optional<Head> replaced = row ? row->head() : std::nullopt;
    if (!replaced) return;
    Watched& watched = watch(*replaced);
    watched.is_live = false;
    watched.version = row->version();
    reports_.erase(replaced->name);
    services_.coding.whole_blocks.forget(replaced->name);
    undropped_bytes_ += replaced->size;
    // The caller of an erase may want the room next.
    if (!entry.value.is_head() ||
        undropped_bytes_ >=
            std::min(kMostUndroppedBytes, services_.room().now / kRoomPerUndroppedByte)) {
      review_at_ = services_.context.now;
    }
  });
}

// Whether no player can have an entry that this primary has neither committed nor made itself.
// Until a lineup is in force, one that the view has dropped may yet be listed again, with its tail.
bool Stripes::has_only_tail() {
  if (pipeline_.round() == 0) pipeline_.want_round();
  return services_.context.view->serves(term_.range) && pipeline_.confirmed() > 0 &&
         replica_.committed() >= pipeline_.inherited() && pipeline_.lineups().has_any_in_force();
}

void Stripes::note_listed(Member from, FragmentName name) {
  const std::optional<Stored> stored = find(name.stripe);
  if (!stored) return;
  const Head& head = stored->head;
  const auto row = static_cast<uint32_t>(
      std::ranges::find(head.rows, from, &Head::Fragment::keeper) - head.rows.begin());
  if (row == head.rows.size()) return;
  if (name.row == row && !confirmed(head).has(row)) {
    services_.context.count("late_fragment_confirmed");
    reports_[name.stripe].listed.add(row);
  } else if (name.row == kRenouncedRow && !reports_[name.stripe].renounced.has(row)) {
    ++denials_;
    if (head.sure.has(row)) services_.context.count("confirmed_fragment_renounced");
    Reports& reports = reports_[name.stripe];
    reports.renounced.add(row);
    reports.round = pipeline_.want_round();
  }
}

void Stripes::on(Member from, const Inventory& inventory) {
  if (const View& view = *services_.context.view; view.is_current(from) && !view.is_up(from)) {
    services_.absence_of(from.rank).present_until =
        services_.context.now + 2 * kPromisedBound +
        (inventory.is_out_of_turn ? BackgroundBudget::kRound : Duration::zero());
  }
  if (inventory.number == 0 && inventory.names.empty()) return;
  if (inventory.lacks_room) drop_unneeded(/*lacks_room=*/true);
  // To a filler, an unknown name may be that of a head which it has yet to get.
  const bool knows_all = has_only_tail() && services_.own_first(term_.range) == kWholeLog;
  Drop answer{.range = term_.range, .inventory = inventory.number, .knows_all = knows_all};
  for (const FragmentName name : inventory.names) {
    if (is_in_table(name.stripe)) {
      answer.stored.push_back(name.stripe);
      note_listed(from, name);
    } else if (const auto watched = watched_.find(name.stripe); watched != watched_.end()) {
      if (!watched->second.is_live) answer.held.push_back(name.stripe);
    } else if (replica_.cuts.needs(name.stripe)) {
      answer.held.push_back(name.stripe);
    } else if (knows_all) {
      services_.context.count("orphan_fragment_dropped");
      answer.names.push_back(name.stripe);
    }
  }
  services_.coding.send(from, std::move(answer));
}

// When to look again at a stripe that is not in the table. Not after now, if nothing needs it.
Time Stripes::needed_until(const Watched& watched, bool lacks_room) const {
  const Time now = services_.context.now;
  if (!watched.hold.expired() || leaves_to_primary_) return kNever;
  if (now < watched.lent_until && !lacks_room) return watched.lent_until;
  return replica_.cuts.needs(watched.head.name, watched.version) ? now + kHoldUp : now;
}

// A watched stripe was named by this primary, or was in its table. If it is neither held nor there
// now, it was never ordered, or a committed entry has replaced it.
void Stripes::drop_unneeded(bool lacks_room) {
  const Time now = services_.context.now;
  std::map<Member, Drop> drops;
  due_ = kNever;
  undropped_bytes_ = 0;
  const auto is_done_with = [&](StripeName name, Watched& watched) {
    if (is_in_table(name)) {
      if (now < watched.lent_until) due_ = std::min(due_, watched.lent_until);
      return watched.hold.expired() && now >= watched.lent_until;
    }
    const auto tell_keepers = [&](std::vector<StripeName> Drop::*list) {
      for (const Head::Fragment& row : watched.head.rows) (drops[row.keeper].*list).push_back(name);
    };
    if (const Time until = needed_until(watched, lacks_room); now < until) {
      due_ = std::min(due_, until);
      if (!watched.is_live && !std::exchange(watched.keepers_know, true)) tell_keepers(&Drop::held);
      return leaves_to_primary_ && watched.hold.expired();
    }
    tell_keepers(&Drop::names);
    services_.coding.gathers.forget(name);
    reports_.erase(name);
    return true;
  };
  for (auto each = watched_.begin(); each != watched_.end();) {
    each = is_done_with(each->first, each->second) ? watched_.erase(each) : std::next(each);
  }
  for (auto& [keeper, drop] : drops) {
    drop.range = term_.range;
    // A keeper that returns lists all that it has.
    if (services_.context.view->is_up(keeper)) services_.coding.send(keeper, std::move(drop));
  }
}

void Stripes::leave_to_primary() {
  leaves_to_primary_ = true;
  drop_unneeded(/*lacks_room=*/false);
}

Time Stripes::tick() {
  if (watched_.empty()) return kNever;
  const Time now = services_.context.now;
  if (now < review_at_) return review_at_;
  review_at_ = now + kDropPeriod;
  drop_unneeded(/*lacks_room=*/false);
  return due_;
}

}  // namespace holdfast::core
