#include "protocol/replication/reads.h"

#include "base/log_keys.h"
#include "protocol/storage/table_scan.h"
#include "protocol/storage/usage.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"
#include "wire/listed_block.h"

namespace holdfast::core {
namespace {

// A page is made in one step of the state machine, so it is kept short.
constexpr size_t kPageRows = 4096;
constexpr size_t kPageBytes = size_t{1} << 20;
constexpr size_t kMaxWaiters = size_t{1} << 20;
constexpr Duration kSweepInterval = kWaitHold;

void note_cut_read(const Services& services, const std::string& name) {
  constexpr Duration kBeyondAnyPatience = seconds(60);
  const Time now = services.context.now;
  std::erase_if(services.cuts_read_at,
                [&](const auto& each) { return now >= each.second + kBeyondAnyPatience; });
  services.cuts_read_at[name] = now;
}

// Returns the version of the cut that the request names, or 0 if it names none. Nothing if the cut
// has gone.
std::optional<Version> walk_rows(const Services& services, Replica& replica, const Request& request,
                                 Cursor from, Table::Visitor visit) {
  if (request.key.empty()) {
    replica.table.walk(from, visit);
    return 0;
  }
  note_cut_read(services, request.key);
  const std::optional<Version> cut = replica.cuts.walk(request.key, replica.table, from, visit);
  if (cut) replica.cuts.keep(request.key, services.context.now);
  return cut;
}

bool ends_with_erase(std::string_view key, Version newer_than) {
  return newer_than != 0 && is_length_key(key);
}

Outcome answer_with(const PageView& page, Version cut = 0) {
  Value value = Value::or_refused(encoded_size(page), [&] { return encode_value(page); });
  if (value.is_refused()) return {Status::kUnavailable};
  return {.version = cut, .value = std::move(value)};
}

// For Op::kScan and Op::kUsage.
Outcome scan_page(const Table& table, const Request& request) {
  std::optional<ScanPlace> place = ScanPlace::in(request.argument, request.value);
  if (!place) return {Status::kInvalid};
  if (request.op == Op::kUsage) {
    return {.value = encode_value(usage_of(table, request.key, *std::move(place)))};
  }
  TableScan scan(table, request.key, *std::move(place));
  PageView page;
  size_t bytes = 0;
  page.last = scan.read(kPageRows, [&](std::string_view name, const Row* row) {
    page.items.push_back({name, row != nullptr ? row->version() : 0});
    bytes += name.size();
    return bytes < kPageBytes;
  });
  const std::string next = page.last ? "" : encode(scan.place());
  page.next_key = next;
  return answer_with(page);
}

}  // namespace

Outcome read_page(const Services& services, Replica& replica, const Request& request) {
  PageView page{.last = true};
  size_t bytes = 0;
  const Cursor from{request.argument, request.value.bytes()};
  const auto add = [&](uint64_t position, const Row& row) {
    if (page.items.size() >= kPageRows || bytes >= kPageBytes) {
      page.next = position;
      page.next_key = row.key();
      return page.last = false;
    }
    Value value = as_listed(row.value());
    bytes += row.key().size() + value.size();
    page.items.push_back({row.key(), row.version(), std::move(value)});
    return true;
  };
  const std::optional<Version> cut = walk_rows(services, replica, request, from, add);
  return cut ? answer_with(page, *cut) : Outcome{Status::kConflict};
}

Outcome read_block(const Services& services, Replica& replica, const Request& request) {
  const std::string_view key = request.value.bytes();
  std::optional<Value> block;
  const auto take = [&](uint64_t /*position*/, const Row& row) {
    if (row.key() == key) block = row.value();
    return false;
  };
  const std::optional<Version> cut = walk_rows(services, replica, request, Cursor::at(key), take);
  if (!cut || !block) return {Status::kConflict};
  return {.version = *cut, .value = *std::move(block)};
}

// A filler cannot tell a key that it lacks from one that does not exist, so it reads no whole
// range.
bool Reads::needs_missing_key(const Request& request) const {
  const Sequence first = services_.own_first(request.range);
  return names_key(request.op) ? !replica_.knows(request.key, first) : first != kWholeLog;
}

// After a refusal the origin asks again, for as long as the call may take.
void Reads::turn_away(Request&& request) {
  if (services_.missing_keys_are_lost(request.range)) {
    services_.context.count("read_of_lost_key");
    services_.replier.answer(std::move(request.path),
                             {.status = Status::kUnavailable, .is_lost = true});
  } else {
    services_.context.count("read_of_missing_key");
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  }
}

// A range that does not serve cannot commit its tail, of which any part may have been acknowledged.
Outcome Reads::take_cut(const Request& request) {
  const Context& context = services_.context;
  const bool serves = context.view->serves(request.range);
  const Version last = services_.version_at(term_, serves ? replica_.committed() : replica_.last());
  Outcome outcome = replica_.cuts.take(request, last, context.now);
  if (!serves) replica_.cuts.include(request.key, last, replica_.tail());
  outcome.value = encode_value(context.self);
  outcome.number = term_.ballot;
  return outcome;
}

// The cut may be an earlier primary's.
Outcome Reads::check_cut(const Request& request) {
  const View& view = *services_.context.view;
  const std::optional<CutMark> mark = decode_value<CutMark>(request.value);
  const Version cut = mark ? mark->version : 0;
  const bool is_unchanged = mark && view.serves(request.range) &&
                            view.range(request.range).born <= generation_of(cut) &&
                            services_.version_at({request.range, generation_of(cut), mark->ballot},
                                                 replica_.committed()) == cut;
  Outcome outcome = replica_.cuts.check(request, is_unchanged ? std::optional(cut) : std::nullopt);
  if (is_unchanged && replica_.cuts.await(request.key, cut, services_.context.now)) {
    services_.context.count("cut_checked_by_successor");
  }
  return outcome;
}

void Reads::answer(Request&& request) {
  if (replica_.recent && needs_missing_key(request)) return turn_away(std::move(request));
  Outcome outcome;
  if (request.op == Op::kExport) {
    outcome = read_page(services_, replica_, request);
  } else if (request.op == Op::kExportBlock) {
    outcome = read_block(services_, replica_, request);
    if (outcome.value.is_head()) return answer_with_block(std::move(request), outcome);
  } else if (request.op == Op::kScan || request.op == Op::kUsage) {
    outcome = scan_page(replica_.table, request);
  } else if (request.op == Op::kCut) {
    outcome = take_cut(request);
  } else if (request.op == Op::kCheckCut) {
    outcome = check_cut(request);
  } else if (const auto row = replica_.table.find(request.key);
             row && (request.op == Op::kGet || row->version() > request.argument)) {
    return answer_with_value(std::move(request.path),
                             {std::move(request.key), std::move(request.value)},
                             {.version = row->version(), .value = row->value()}, request.expires);
  } else if (request.op == Op::kGet || (!row && ends_with_erase(request.key, request.argument))) {
    outcome.status = Status::kNotFound;
  } else if (request.hold == 0) {
    outcome.status = Status::kTimeout;
  } else {
    // Its origin asks again.
    if (waiter_count_ >= kMaxWaiters || services_.spare_memory().critical) return;
    // It outlasts its hold, so that it is still here while its origin checks and has it held again.
    const Time expires = services_.context.now + 2 * request.hold_time() + kResendBackstop;
    const ReturnPath::Way way = request.path.way();
    const Waiter waiter{std::move(request.path), request.argument, expires, request.value};
    waiter_count_ += waiters_[request.key].insert_or_assign(way, waiter).second ? 1 : 0;
    sweep_at_ = std::min(sweep_at_, expires);
    return;
  }
  services_.replier.answer(std::move(request.path), std::move(outcome));
}

void Reads::answer_with_value(ReturnPath path, const ExcerptCutter::Asked& asked, Outcome outcome,
                              Time expires) {
  if (!outcome.value.is_head()) return cutter_.answer(std::move(path), asked, std::move(outcome));
  if (cutter_.answer_from_keepers(path, asked, outcome, expires)) return;
  const auto finish = [this, asked, version = outcome.version](ReturnPath back, Value block) {
    cutter_.answer(std::move(back), asked, {.version = version, .value = std::move(block)});
  };
  coded_.answer({std::move(path), expires, finish}, std::move(outcome));
}

// A snapshot has whole values, whatever the store had.
void Reads::answer_with_block(Request&& request, const Outcome& outcome) {
  // Nothing rebuilds a block that only a cut has. A new cut does not need it.
  const std::optional<Head> head = head_in(outcome.value);
  if (head && !stripes_.find(head->name) && !stripes_.is_within_reach(*head)) {
    return services_.replier.answer(std::move(request.path), {Status::kConflict});
  }
  const auto finish = [this, cut = outcome.version](ReturnPath back, Value block) {
    services_.replier.answer(std::move(back), {.version = cut, .value = std::move(block)});
  };
  coded_.gather({std::move(request.path), request.expires, finish}, head);
}

void Reads::note_replaced(const Entry& entry) {
  // These stay until their readers are done, so they leave room for the caches that come later.
  const uint64_t limit = services_.replaced_values.limit() / 2;
  for_each_key(entry, [&](const std::string& key) {
    const std::optional<Row> row = replica_.table.find(key);
    if (row && row->value_size() >= kLargeValueBytes) {
      services_.blocks.on_replaced(row->value(), limit);
    }
  });
  services_.replaced_values.set(services_.blocks.replaced_bytes());
}

// A waiter needs no second confirmation. The key was older at a confirmed moment of its call, so
// this value was the newest at some later moment of it.
void Reads::on_commit(const Entry& entry) {
  stripes_.on_commit(entry);
  if (entry.replaced_bytes >= kLargeValueBytes && !services_.blocks.is_idle()) {
    note_replaced(entry);
  }
  if (waiters_.empty()) return;
  if (entry.effect == Effect::kErase || entry.effect == Effect::kEraseAll) {
    for_each_key(entry, [&](const std::string& key) { on_erased(key); });
  }
  if (!stores(entry.effect)) return;
  // A log's followers wait for its length.
  const bool is_record = entry.effect == Effect::kStoreRecord;
  const auto found =
      is_record ? waiters_.find(std::string(length_key_of(entry.key))) : waiters_.find(entry.key);
  if (found == waiters_.end()) return;
  const Value value = is_record ? length_after(entry) : entry.value;
  waiter_count_ -= absl::erase_if(found->second, [&](const auto& each) {
    const Waiter& waiter = each.second;
    if (entry.result.version <= waiter.newer_than) return false;
    answer_with_value(waiter.path, {found->first, waiter.excerpt},
                      {.version = entry.result.version, .value = value}, kNever);
    return true;
  });
  if (found->second.empty()) waiters_.erase(found);
}

void Reads::on_erased(const std::string& key) {
  const auto found = is_length_key(key) ? waiters_.find(key) : waiters_.end();
  if (found == waiters_.end()) return;
  waiter_count_ -= absl::erase_if(found->second, [&](const auto& each) {
    if (!ends_with_erase(key, each.second.newer_than)) return false;
    services_.replier.answer(each.second.path, {Status::kNotFound});
    return true;
  });
  if (found->second.empty()) waiters_.erase(found);
}

void Reads::send_back() {
  for (const auto& [key, waiters] : waiters_) {
    for (const auto& [way, waiter] : waiters) services_.replier.send_back(waiter.path);
  }
}

void Reads::make_cuts_give_way() {
  if (replica_.cuts.give_way(services_.context.now, services_.cuts_read_at)) {
    services_.context.count("cut_given_up_for_room");
  }
}

Time Reads::tick() {
  const Time due = std::min({coded_.tick(), cutter_.tick(), expire_waiters()});
  if (replica_.cuts.is_idle()) return due;
  if (services_.context.memory.holds_too_much()) make_cuts_give_way();
  const Time cuts_at = replica_.cuts.tick(services_.context.now, services_.spare_memory().critical);
  return std::min(cuts_at, due);
}

Time Reads::expire_waiters() {
  const Time now = services_.context.now;
  if (now < sweep_at_) return sweep_at_;
  Time earliest = kNever;
  for (auto& [key, waiters] : waiters_) {
    waiter_count_ -=
        absl::erase_if(waiters, [&](const auto& each) { return each.second.expires <= now; });
    for (const auto& [way, waiter] : waiters) earliest = std::min(earliest, waiter.expires);
  }
  absl::erase_if(waiters_, [](const auto& pair) { return pair.second.empty(); });
  return sweep_at_ = std::max(earliest, now + kSweepInterval);
}

}  // namespace holdfast::core
