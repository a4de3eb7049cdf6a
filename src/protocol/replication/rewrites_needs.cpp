// Which of a range's blocks need rewriting, and how soon.
#include "protocol/replication/rewrites.h"

namespace holdfast::core {
namespace {

constexpr int kHeadsScannedAtOnce = 256;
constexpr int kRowsWalkedAtOnce = 4096;
// By then a keeper that runs has listed its fragments, even if it had to wait for its turn.
constexpr Duration kImprovementDelay = BackgroundBudget::kRound + 2 * kPromisedBound;
// One missing keeper is within the odds that codes are chosen for, and is not worth the traffic.
constexpr uint32_t kMissingKeepersWorthARewrite = 2;
// Keepers that fall silent within this time have one cause.
constexpr Duration kOneFault = seconds(1);
// A keeper that was only frozen has shown that it runs by then.
constexpr Duration kLongestFreeze = seconds(1);
// Beyond the repair delay. The budget then takes up to 8 s to open.
constexpr Duration kLongestDoubtOfCut = kExpectedBack / 2;
// A keeper that runs but stays out for so many repair delays is replaced all the same.
constexpr int kDelaysForPresentKeeper = 4;

constexpr bool is_only_slow(PathFault fault) {
  return fault == PathFault::kLate || fault == PathFault::kSlow;
}

}  // namespace

Rewrites::Rewrites(const Services& services, const Replica& replica, Stripes& stripes,
                   CodedWrites& writes, Term term, AskForRoom ask_for_room)
    : services_(services),
      replica_(replica),
      stripes_(stripes),
      writes_(writes),
      term_(term),
      ask_for_room_(std::move(ask_for_room)),
      improve_from_(services.context.now + kImprovementDelay) {}

// It has the heads scanned again when that ends.
bool Rewrites::lasts_until(Time end) {
  if (services_.context.now < end) scan_at_ = std::min(scan_at_, end);
  return services_.context.now < end;
}

// Whether it is up, or is suspended and shows that it still has its fragments. Such a keeper counts
// only here. It is sent no new fragment, and makes no write safe.
bool Rewrites::is_present(Member keeper) {
  const Context& context = services_.context;
  if (context.view->is_up(keeper)) return true;
  if (!context.view->is_current(keeper) || context.view->is_leaving(keeper.rank)) return false;
  const RankState& state = context.view->state(keeper.rank);
  // An Inventory may pass a bad link that a fragment would not.
  if (state.standing != Standing::kSilent ||
      (state.bad_path && !is_only_slow(state.bad_path->fault))) {
    return false;
  }
  const Absence& absence = services_.absence_of(keeper.rank);
  return lasts_until(
      std::min(absence.present_until,
               absence.noticed + kDelaysForPresentKeeper * context.settings.repair_delay));
}

// Whether a keeper has fallen silent while another had been so for a while. Waiting pays if one cut
// or pause is the cause. Here the next loss is likelier than a return.
bool Rewrites::fail_in_turn(const Head& head, RowSet present) const {
  const View& view = *services_.context.view;
  Time first = kNever;
  Time last = Time::min();
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    const Member keeper = head.rows[row].keeper;
    if (present.has(row) || !view.is_current(keeper) || view.is_dead(keeper)) continue;
    const Time noticed = services_.absence_of(keeper.rank).noticed;
    first = std::min(first, noticed);
    last = std::max(last, noticed);
  }
  return first != kNever && last - first > kOneFault;
}

// Those whose keepers have been silent for less than `span`.
RowSet Rewrites::rows_lately_silent(const Head& head, Duration span) {
  const View& view = *services_.context.view;
  return head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    return view.is_current(keeper) && !view.is_leaving(keeper.rank) &&
           view.state(keeper.rank).standing == Standing::kSilent &&
           lasts_until(services_.absence_of(keeper.rank).noticed + span);
  });
}

// How much a block that has a spare row is in danger, if at all. As with whole copies, silent ranks
// are not awaited if two more crashes could lose it. But while a freeze or a cut may be the whole
// cause, it keeps to the budget. Otherwise each would begin a rewrite in every range at once.
std::optional<Rewrites::Urgency> Rewrites::danger_to(const Head& head, RowSet present,
                                                     RowSet hopeful) {
  const Context& context = services_.context;
  const RowSet confirmed = stripes_.confirmed(head);
  const auto level_with = [&](RowSet rows, RowSet more) {
    return level_of(context.layout(), head, {(rows.bits | more.bits) & confirmed.bits});
  };
  const bool is_critical = level_with(present, {}) == Level::kCritical;
  if (!is_critical && level_with(hopeful, {}) == Level::kFull) return std::nullopt;
  if (level_with(present, rows_lately_silent(head, kLongestFreeze)) == Level::kCritical) {
    return Urgency::kCritical;
  }
  const Level at_best = level_with(
      hopeful, rows_lately_silent(head, context.settings.repair_delay + kLongestDoubtOfCut));
  if (at_best < Level::kThin) return Urgency::kUnsafe;
  return at_best == Level::kThin ? Urgency::kThin : Urgency::kInDoubt;
}

// The confirmed rows whose keepers count, or may soon.
RowSet Rewrites::hopeful_rows(const Head& head, RowSet present) {
  const Context& context = services_.context;
  const View& view = *context.view;
  const RowSet confirmed = stripes_.confirmed(head);
  const bool awaits_silent = !fail_in_turn(head, present);
  return head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    if (!view.is_current(keeper) || view.is_leaving(keeper.rank)) return false;
    if (!confirmed.has(row)) return false;
    if (present.has(row)) return true;
    return awaits_silent && view.state(keeper.rank).keeps_its_places() &&
           lasts_until(services_.absence_of(keeper.rank).noticed + context.settings.repair_delay);
  });
}

std::optional<Rewrites::Need> Rewrites::need_of(const Row& row) {
  const View& view = *services_.context.view;
  const CodeChoice* choice = writes_.code();
  const auto need = [&](Urgency urgency, uint32_t spare_rows) {
    return Need{urgency, spare_rows, std::string(row.key())};
  };
  if (!replica_.knows(row.key(), services_.own_first(term_.range))) return std::nullopt;
  const std::optional<Head> head = row.head();
  if (!head) {
    if (choice == nullptr || row.value_size() <= kMostLoggedBytes) return std::nullopt;
    return need(Urgency::kImprovable, kMostRows);
  }
  if (stripes_.lacks_fragments(*head) &&
      services_.coding.whole_blocks.find(head->name) == nullptr) {
    return std::nullopt;
  }
  if (hurried_.contains(head->name)) return need(Urgency::kAwaited, 0);

  const RowSet up =
      head->rows_where([&](uint32_t each) { return view.is_up(head->rows[each].keeper); });
  const RowSet present =
      head->rows_where([&](uint32_t each) { return is_present(head->rows[each].keeper); });
  const uint32_t sure = RowSet{present.bits & stripes_.confirmed(*head).bits}.size();
  const uint32_t spare_rows = sure - std::min(sure, head->data_rows);
  if (up.size() < head->data_rows) return need(Urgency::kOutOfReach, 0);
  if (spare_rows == 0 || (rows_that_count(view, *head, up) != up && !stripes_.is_safe(*head))) {
    return need(Urgency::kCritical, spare_rows);
  }
  const RowSet hopeful = hopeful_rows(*head, present);
  if (const auto danger = danger_to(*head, present, hopeful)) return need(*danger, spare_rows);
  const std::optional<Urgency> gain =
      choice != nullptr ? gain_from(*choice, *head, hopeful) : std::nullopt;
  const bool may_be_listed = (up.bits & ~stripes_.confirmed(*head).bits) != 0;
  if (!gain || (may_be_listed && lasts_until(improve_from_))) return std::nullopt;
  return need(*gain, spare_rows);
}

// Whether a third fault after two could lose it. Its code was chosen so that one fault leaves
// enough.
bool Rewrites::lacks_slack(const Head& head, RowSet rows) const {
  const Layout& layout = services_.context.layout();
  return !is_one_fault(layout, keepers_in(head, {~rows.bits})) &&
         !survives_faults(layout, head.data_rows + 1, keepers_in(head, rows));
}

// For a block that has its full margin on `rows`.
std::optional<Rewrites::Urgency> Rewrites::gain_from(const CodeChoice& choice, const Head& head,
                                                     RowSet rows) {
  const uint32_t keepers = rows.size();
  if (head.data_rows + choice.code.parity > keepers && lacks_slack(head, rows)) {
    return Urgency::kImprovable;
  }
  if (choice.keepers.size() >= keepers + kMissingKeepersWorthARewrite &&
      head.data_rows + choice.code.parity > keepers) {
    return Urgency::kNarrow;
  }
  if (choice.code.data <= head.data_rows) return std::nullopt;
  // It was written while keepers were out. A rewrite would only save room, so it waits until half
  // of the room is used.
  if (services_.room_beside_live().later < services_.memory_bytes()) return Urgency::kNarrow;
  scan_at_ = std::min(scan_at_, services_.context.now + kExpectedBack);
  return std::nullopt;
}

std::optional<Rewrites::Need> Rewrites::need_of(StripeName name) {
  const HeadIndex::Keys& keys = replica_.table.heads().keys();
  const auto key = keys.find(name);
  const std::optional<Row> row =
      key != keys.end() ? replica_.table.find(key->second) : std::nullopt;
  return row ? need_of(*row) : std::nullopt;
}

void Rewrites::consider(StripeName name) {
  if (std::optional<Need> need = need_of(name)) line_.insert(std::move(*need));
}

void Rewrites::hurry(StripeName name) {
  if (stripes_.find(name) && hurried_.insert(name).second) consider(name);
}

// An earlier rewrite may have gathered a block that its keepers can no longer give.
Time Rewrites::rescue_last_copies() {
  WholeBlocks& whole_blocks = services_.coding.whole_blocks;
  Time next = kNever;
  for (const StripeName name : whole_blocks.known_of(term_.range)) {
    std::optional<Stripes::Stored> stored = stripes_.find(name);
    if (!stored || stripes_.is_within_reach(stored->head)) continue;
    if (whole_blocks.find(name) == nullptr) {
      stored->head.sure = stripes_.confirmed(stored->head);
      next = std::min(next, whole_blocks.fetch(term_.range, stored->head));
    } else if (!failed_.contains(name)) {
      hurry(name);
    }
  }
  return next;
}

void Rewrites::on_commit(const Entry& entry) {
  const Context& context = services_.context;
  if (!stores(entry.effect) || !context.view->codes_blocks()) return;
  if (entry.value.is_block()) walk_at_ = std::min(walk_at_, context.now + kExpectedBack);
  const std::optional<Head> head = head_in(entry.value);
  if (head) committed_.push_back(head->name);
}

void Rewrites::on_view() {
  const Context& context = services_.context;
  scan_at_ = context.now;
  if (replica_.table.may_have_whole_blocks()) {
    walk_at_ = std::min(walk_at_, context.now + context.settings.repair_delay);
  }
  failures_ = 0;
  paused_until_ = Time::min();
}

void Rewrites::scan_heads() {
  const Time now = services_.context.now;
  const HeadIndex::Keys& keys = replica_.table.heads().keys();
  for (const StripeName name : std::exchange(committed_, {})) {
    std::optional<Need> need = need_of(name);
    // The keepers that a new stripe lacks are still late, or about to list their rows.
    if (need && is_optional(need->urgency)) {
      scan_at_ = std::min(scan_at_, now + kImprovementDelay);
    } else if (need) {
      line_.insert(std::move(*need));
    }
  }
  if (std::exchange(denials_, stripes_.denials()) != stripes_.denials()) scan_at_ = now;
  if (!scan_from_ && now >= scan_at_) {
    scan_at_ = kNever;
    scan_from_.emplace();
    for (auto* names : {&hurried_, &failed_}) {
      std::erase_if(*names, [&](StripeName name) { return !keys.contains(name); });
    }
  }
  if (!scan_from_) return;
  auto next = keys.lower_bound(*scan_from_);
  for (int count = 0; next != keys.end() && count < kHeadsScannedAtOnce; ++next, ++count) {
    consider(next->first);
  }
  scan_from_ = next == keys.end() ? std::nullopt : std::optional(next->first);
}

void Rewrites::scan_whole_blocks() {
  if (!walk_from_ && services_.context.now >= walk_at_) {
    walk_at_ = kNever;
    if (writes_.code() != nullptr) walk_from_.emplace();
  }
  if (!walk_from_) return;
  const std::string from = *std::exchange(walk_from_, std::nullopt);
  int count = 0;
  replica_.table.walk(Cursor::at(from), [&](uint64_t /*position*/, const Row& row) {
    if (++count > kRowsWalkedAtOnce) {
      walk_from_ = row.key();
      return false;
    }
    if (row.value_size() <= kMostLoggedBytes) return true;
    if (std::optional<Need> need = need_of(row)) line_.insert(std::move(*need));
    return true;
  });
}

}  // namespace holdfast::core
