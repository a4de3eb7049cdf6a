// Which of a range's blocks need rewriting, and how soon.
#include "protocol/replication/rewrites.h"

#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

constexpr int kHeadsScannedAtOnce = 256;
constexpr int kRowsWalkedAtOnce = 4096;
// By then a keeper that runs has listed its fragments, even if it had to wait for its turn.
constexpr Duration kAwaitInventories = BackgroundBudget::kRound + 2 * kPromisedBound;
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
      listed_by_(services.context.now + kAwaitInventories) {}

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
  const auto is_below_floor = [&](RowSet more) {
    return RowSet{present.bits | more.bits}.size() + 1 < head.data_rows + kHoldersToServe;
  };
  const auto is_unsafe = [&](RowSet more) {
    return !survives_faults(context.layout(), head, RowSet{hopeful.bits | more.bits});
  };
  if (!is_below_floor({}) && !is_unsafe({})) return std::nullopt;
  if (is_below_floor(rows_lately_silent(head, kLongestFreeze))) return Urgency::kCritical;
  return is_unsafe(rows_lately_silent(head, context.settings.repair_delay + kLongestDoubtOfCut))
             ? Urgency::kUnsafe
             : Urgency::kInDoubt;
}

// The rows that count, or may soon.
RowSet Rewrites::hopeful_rows(const Head& head, RowSet present) {
  const Context& context = services_.context;
  const View& view = *context.view;
  const RowSet confirmed = stripes_.confirmed(head);
  const bool awaits_silent = !fail_in_turn(head, present);
  return head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    if (!view.is_current(keeper) || view.is_leaving(keeper.rank)) return false;
    if (!confirmed.has(row) && !fresh_.contains(head.name) && !lasts_until(listed_by_))
      return false;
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
  return gain ? std::optional(need(*gain, spare_rows)) : std::nullopt;
}

// Whether a block that is safe on `rows` has too little margin all the same: for the manual's odds,
// or for a third fault after two. Its code was chosen so that one fault leaves enough.
bool Rewrites::is_thin(const Head& head, RowSet rows) {
  const Layout& layout = services_.context.layout();
  if (!keeps_the_odds(layout, rows.size(), rows.size() - head.data_rows)) return true;
  Keepers kept;
  Keepers missing;
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    (rows.has(row) ? kept : missing).push_back(head.rows[row].keeper.rank);
  }
  return !is_one_fault(layout, missing) && !survives_faults(layout, head.data_rows + 1, kept);
}

// For a block that is safe on `rows`.
std::optional<Rewrites::Urgency> Rewrites::gain_from(const CodeChoice& choice, const Head& head,
                                                     RowSet rows) {
  const uint32_t keepers = rows.size();
  if (head.data_rows + choice.code.parity > keepers && is_thin(head, rows)) {
    // One that its put left outside the odds must not wait for the job to be idle.
    const uint32_t stored = RowSet{rows.bits | stripes_.confirmed(head).bits}.size();
    return keeps_the_odds(services_.context.layout(), stored, stored - head.data_rows)
               ? Urgency::kImprovable
               : Urgency::kStoredThin;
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

void Rewrites::consider(StripeName name) {
  const HeadIndex::Keys& keys = replica_.table.heads().keys();
  const auto key = keys.find(name);
  const std::optional<Row> row =
      key != keys.end() ? replica_.table.find(key->second) : std::nullopt;
  if (std::optional<Need> need = row ? need_of(*row) : std::nullopt) line_.insert(std::move(*need));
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
  if (!head) return;
  if (head->sure.size() < head->rows.size() && head->name.maker == context.self) {
    fresh_[head->name] = context.now + kAwaitInventories;
  }
  committed_.push_back(head->name);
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
  for (const StripeName name : std::exchange(committed_, {})) consider(name);
  // This rank's names rise with time.
  while (!fresh_.empty() && now >= fresh_.begin()->second)
    consider(fresh_.extract(fresh_.begin()).key());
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
