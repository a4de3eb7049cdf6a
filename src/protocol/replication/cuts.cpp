#include "protocol/replication/cuts.h"

#include <algorithm>
#include <vector>

#include "protocol/flow/timing.h"
#include "protocol/replication/replica.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxCuts = 64;
constexpr size_t kMoreCutsPerKind = 4;
constexpr Duration kCutLife = seconds(30);  // After the last word from its asker.
// A writer that is not stuck in an earlier file has read its first page by then.
constexpr Duration kAwaitFirstRead = kCallDeadline / 2;

CutTerms terms_of(const Request& request) {
  return decode_value<CutTerms>(request.value).value_or(CutTerms{kCutHold});
}

size_t most_cuts_for(SaveKind kind) {
  return kMaxCuts + kMoreCutsPerKind * static_cast<size_t>(kind);
}

}  // namespace

Cuts::Cut* Cuts::find(std::string_view name) {
  const auto found = std::ranges::find(cuts_, name, &Cut::name);
  return found != cuts_.end() ? &*found : nullptr;
}

// Cuts that overlap share one hold, so no write waits for more than one.
void Cuts::begin_hold(Duration length, Time now) {
  owes_turn_ = true;
  hold_ends_ = std::min(hold_ends_, now + length);
}

void Cuts::on_asked(const Request& request, Time now) {
  if (const Cut* known = find(request.key); known != nullptr && known->attempt >= request.argument)
    return;
  is_asked_ = true;
  begin_hold(terms_of(request).hold, now);
}

void Cuts::follow_hold(Duration left, Time now) {
  is_asked_ = left > Duration::zero();
  hold_ends_ = is_asked_ ? now + std::min(left, kCallDeadline) : kNever;
}

Outcome Cuts::take(const Request& request, Version last, Time now) {
  if (const Cut* known = find(request.key);
      known != nullptr && known->attempt >= request.argument) {
    return {.version = known->last};
  }
  drop(request.key);
  const CutTerms terms = terms_of(request);
  if (cuts_.size() >= most_cuts_for(terms.kind)) return {Status::kFull};
  cuts_.push_back({request.key, request.argument, last, now + kCutLife, now, terms.patience});
  begin_hold(terms.hold, now);
  return {.version = last};
}

Outcome Cuts::check(const Request& request, std::optional<Version> unchanged) {
  is_asked_ = false;
  Cut* cut = find(request.key);
  if (cut != nullptr && cut->attempt == request.argument &&
      cut->last == unchanged.value_or(cut->last) &&
      (cut->stage == Stage::kTaken || cut->stage == Stage::kChecked)) {
    cut->stage = Stage::kChecked;
    return {.version = cut->last};
  }
  if (cut != nullptr && cut->attempt <= request.argument && cut->last != unchanged) {
    drop(request.key);
  }
  return unchanged ? Outcome{.version = *unchanged} : Outcome{Status::kConflict};
}

void Cuts::include(std::string_view name, Version last, const std::deque<Entry>& tail) {
  Cut* cut = find(name);
  if (cut == nullptr || cut->last != last) return;
  for (const Entry& entry : tail) {
    apply_to(cut->replaced, entry);
    for_each_key(entry, [&](const std::string& key) { cut->of_tail.insert(key); });
  }
}

void Cuts::keep(std::string_view name, Time now) {
  if (Cut* cut = find(name)) cut->expires = now + kCutLife;
}

void Cuts::drop(std::string_view name) {
  std::erase_if(cuts_, [&](const Cut& cut) { return cut.name == name; });
}

void Cuts::step_up(Time now) {
  cuts_.push_back(
      {.last = kNeverStored - 1, .expires = now + kCallDeadline, .stage = Stage::kAway});
}

// An included tail may never be committed.
void Cuts::step_down() {
  cuts_.remove_if([](Cut& cut) {
    if (cut.stage == Stage::kTaken) cut.stage = Stage::kLeft;
    return !cut.is_kept() || !cut.of_tail.empty();
  });
}

bool Cuts::await(std::string_view name, Version last, Time now) {
  if (find(name) == nullptr && cuts_.size() < most_cuts_for(SaveKind::kLast)) {
    cuts_.push_back({.name = std::string(name), .last = last, .stage = Stage::kAway});
  }
  keep(name, now);
  const Cut* cut = find(name);
  return cut != nullptr && cut->stage == Stage::kAway;
}

bool Cuts::has(std::string_view name) const {
  const auto found = std::ranges::find(cuts_, name, &Cut::name);
  return found != cuts_.end() && found->is_kept();
}

bool Cuts::awaits_check() const {
  return std::ranges::count(cuts_, Stage::kTaken, &Cut::stage) > 0;
}

Duration Cuts::hold_left(Time now) const {
  const bool holds = hold_ends_ != kNever && now < hold_ends_ && (is_asked_ || awaits_check());
  return holds ? hold_ends_ - now : Duration::zero();
}

// What entered the log before the hold commits until the cut is taken.
bool Cuts::allow_commits(Time now) {
  if (hold_left(now) > Duration::zero()) return !awaits_check();
  follow_hold({}, now);
  return true;
}

void Cuts::before_commit(const Entry& entry, const Table& table) {
  if (cuts_.empty()) return;
  for_each_key(entry, [&](const std::string& key) {
    // A learner may have missed the write of the version that is rewritten.
    if (is_rewrite(entry.id)) return before_copy(key, entry.result.version, table);
    const std::optional<Row> row = table.find(key);
    for (Cut& cut : cuts_) {
      if (cut.stage == Stage::kTaken) {
        cut.stage = Stage::kSpoilt;
      } else if (row && cut.would_keep(key, row->version())) {
        cut.replaced.store(key, row->version(), row->value());
      }
    }
  });
}

void Cuts::before_copy(std::string_view key, std::optional<Version> version, const Table& table) {
  if (cuts_.empty()) return;
  const std::optional<Row> row = table.find(key);
  if (row && row->version() == version) return;  // It was rewritten.
  cuts_.remove_if([&](Cut& cut) {
    if (!version || *version > cut.last) {
      if (row && cut.would_keep(key, row->version())) {
        cut.replaced.store(key, row->version(), row->value());
      }
      return false;
    }
    // A row that was erased may be sent again. Any other of that age would pass for the cut's own.
    if (!cut.would_keep(key, *version)) return false;
    const std::optional<Row> kept = cut.replaced.find(key);
    if (row || !kept || kept->version() != version) return true;
    cut.replaced.erase(key);
    return false;
  });
}

bool Cuts::needs(StripeName name, Version version) const {
  return std::ranges::any_of(cuts_, [&](const Cut& cut) {
    return cut.stage == Stage::kAway ? version <= cut.last
                                     : cut.replaced.heads().keys().contains(name);
  });
}

bool Cuts::Cut::would_keep(std::string_view key, Version version) const {
  return is_kept() && version <= last && Cursor::at(key) >= first_kept() && !of_tail.contains(key);
}

bool Cuts::would_keep(std::string_view key, Version version) const {
  return std::ranges::any_of(cuts_, [&](const Cut& cut) { return cut.would_keep(key, version); });
}

uint64_t Cuts::memory_bytes() const {
  uint64_t bytes = 0;
  for (const Cut& cut : cuts_) bytes += cut.replaced.size() > 0 ? cut.replaced.memory_bytes() : 0;
  return bytes;
}

bool Cuts::give_way(Time now, const std::map<std::string, Time>& read_at) {
  const auto is_given_up = [&](Cut& cut) {
    if (cut.stage == Stage::kAway) cut.stage = Stage::kSpoilt;
    if (cut.replaced.size() == 0 || cut.forget_read_rows()) return false;
    const auto read = read_at.find(cut.name);
    return (read == read_at.end() || now >= read->second + cut.patience) &&
           now >= cut.taken + std::min(cut.patience, kAwaitFirstRead);
  };
  return cuts_.remove_if(is_given_up) > 0;
}

bool Cuts::Cut::forget_read_rows() {
  forgets_read_rows = true;
  std::vector<std::string> read;
  replaced.walk(Cursor(), [&](uint64_t position, const Row& row) {
    if (Cursor{position, row.key()} >= next()) return false;
    read.emplace_back(row.key());
    return true;
  });
  for (const std::string& key : read) replaced.erase(key);
  return !read.empty();
}

std::optional<Version> Cuts::walk(std::string_view name, const Table& table, Cursor from,
                                  Table::Visitor visit) {
  Cut* cut = find(name);
  if (cut == nullptr || !cut->is_kept() || from < cut->first_kept()) {
    return std::nullopt;
  }
  if (cut->next() < from) {
    cut->next_position = from.position;
    cut->next_key = from.key;
  }
  if (cut->forgets_read_rows) cut->forget_read_rows();

  // Merges the two tables. A key of `replaced` is either absent from `table` or newer there.
  bool wants_more = true;
  std::optional<Cursor> pending = from;  // No replaced row is before this. Nothing at their end.
  const auto visit_replaced_until = [&](std::optional<Cursor> end) {
    if (!pending || (end && *end < *pending)) return;
    cut->replaced.walk(*std::exchange(pending, std::nullopt),
                       [&](uint64_t position, const Row& row) {
                         const Cursor at{position, row.key()};
                         if (!end || at < *end) return wants_more = visit(position, row);
                         pending = at;
                         return false;
                       });
  };
  table.walk(from, [&](uint64_t position, const Row& row) {
    visit_replaced_until(Cursor{position, row.key()});
    const bool is_other = row.version() > cut->last || cut->of_tail.contains(row.key());
    return wants_more = wants_more && (is_other || visit(position, row));
  });
  if (wants_more) visit_replaced_until(std::nullopt);
  return cut->last;
}

Time Cuts::tick(Time now, bool is_short_of_memory) {
  cuts_.remove_if([&](Cut& cut) {
    if (now >= cut.expires) return true;
    // If that frees too little, the cut goes at the next tick.
    return is_short_of_memory && cut.replaced.size() > 0 && !cut.forget_read_rows();
  });
  if (now >= hold_ends_) follow_hold({}, now);
  // A hold that has just ended needs one more turn for its commits.
  Time next = hold_left(now) > Duration::zero() ? hold_ends_ : kNever;
  if (next == kNever && std::exchange(owes_turn_, false)) next = now;
  for (const Cut& cut : cuts_) next = std::min(next, cut.expires);
  return next;
}

}  // namespace holdfast::core
