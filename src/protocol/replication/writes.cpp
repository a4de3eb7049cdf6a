#include "protocol/replication/writes.h"

#include "base/guard.h"
#include "protocol/kademlia/price.h"

namespace holdfast::core {
namespace {

// A follower cannot refuse the memory for an entry. So what a range has in flight is bounded, well
// within the reserve of a follower that has run out since it last reported.
constexpr size_t kMaxInlineBytes = reserve::kBytes / 32;

size_t inline_bytes_of(const Entry& entry) {
  return sizeof(Entry) + entry.key.size() +
         (entry.effect == Effect::kStoreStaged ? 0 : entry.value.size());
}

bool erases(Effect effect) { return effect == Effect::kErase || effect == Effect::kEraseAll; }

bool erases_many(const Request& request) {
  return request.op == Op::kEraseIf && request.value.size() > 0;
}

bool needs_only_keepers_room(const Entry& entry, Op op, const KeyState& current) {
  return entry.value.is_head() && (current.version != 0 || op == Op::kRestore);
}

// The result of a write that the range refuses, however much room it has.
std::optional<WriteResult> refusal_of(const Context& context, const Request& request,
                                      const Entry& entry) {
  // A rewrite or a restore stores only what was safe before, and a leaver may wait for the rewrite.
  const bool needs_floor =
      entry.effect != Effect::kNone && request.op != Op::kRestore && !is_rewrite(entry.id);
  if (needs_floor && context.view->is_below_floor(request.range)) {
    context.count("write_below_floor");
    return WriteResult{.status = Status::kCancelled, .number = kBelowFloor};
  }
  if (entry.value.is_refused()) {
    context.count("write_without_memory");
    return WriteResult{Status::kFull};
  }
  if (stores(entry.effect) && !context.view->stores_values(request.range)) {
    context.count("write_on_thin_list");
    return WriteResult{Status::kFull};
  }
  return std::nullopt;
}

// The log has kUnavailable only for a write whose key is lost.
Outcome outcome_of(const WriteResult& result) {
  return {.status = result.status,
          .version = result.version,
          .number = result.number,
          .is_lost = result.status == Status::kUnavailable};
}

}  // namespace

Writes::Writes(const Services& services, Replica& replica, Pipeline& pipeline,
               Generation generation, HeldAnswers* held)
    : services_(services),
      replica_(replica),
      pipeline_(pipeline),
      generation_(generation),
      held_(held) {
  if (!services.context.settings.limits.empty()) {
    prefix_room_ = std::make_unique<PrefixRoom>(services.context, replica);
  }
  for (Sequence sequence = replica.committed() + 1; sequence <= replica.last(); ++sequence) {
    services_.context.count("tail_inherited");
    index(sequence);
    for (const Item& item : parcel_of(replica.at(sequence))) inherited_items_[item.key] = item;
    askers_.emplace_back();
  }
}

void Writes::index(Sequence sequence) {
  const Entry& entry = replica_.at(sequence);
  by_id_.emplace(entry.id, sequence);
  inline_bytes_ += inline_bytes_of(entry);
  // A parcel of a restore is no key's state. By the time that users may write, its items are in
  // the table or inherited, and one that this primary still has to commit is a repeat.
  if (entry.effect == Effect::kNone || entry.effect == Effect::kStoreAll) return;
  if (entry.effect == Effect::kStoreRecord) index_key(length_key_of(entry.key), sequence);
  if (entry.effect != Effect::kEraseAll) return index_key(entry.key, sequence);
  for (const std::string_view key : erased_by(entry)) index_key(key, sequence);
}

// The map's key must point into the newest entry, which is the last to leave the tail.
void Writes::index_key(std::string_view key, Sequence sequence) {
  newest_by_key_.erase(key);
  newest_by_key_.emplace(key, sequence);
}

void Writes::unindex_key(std::string_view key, Sequence sequence) {
  const auto newest = newest_by_key_.find(key);
  if (newest != newest_by_key_.end() && newest->second == sequence) newest_by_key_.erase(newest);
}

void Writes::answer(ReturnPath path, const WriteResult& result, bool may_be_head, bool is_settle) {
  if (may_be_head && held_ != nullptr) {
    return held_->answer(std::move(path), outcome_of(result), is_settle);
  }
  services_.replier.answer(std::move(path), outcome_of(result));
}

bool Writes::admit(Request& request) {
  const Context& context = services_.context;
  const WriteId id = request.write_id();
  if (const WriteResult* result = replica_.records.find(id)) {
    context.count("write_repeated_after_commit");
    // A write that was cancelled on its way keeps its deadline, and its caller still waits.
    const bool is_settle = request.op == Op::kSettle && request.expires == kNever;
    answer(std::move(request.path), *result, /*may_be_head=*/true, is_settle);
  } else if (const auto ordered = by_id_.find(id); ordered != by_id_.end()) {
    context.count("write_repeated_in_tail");
    askers_[ordered->second - replica_.committed() - 1].path = std::move(request.path);
  } else if (predates_reset(request)) {
    context.count("write_from_before_reset");
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  } else if (request.guest && request.op == Op::kSettle && replica_.records.is_stale(id)) {
    // Another guest has written under this name since, and the result may be gone.
    services_.replier.answer(std::move(request.path), {Status::kInvalid});
  } else if (replica_.records.is_stale(id) || !context.view->is_current(request.path.origin) ||
             context.view->has_replaced(request.life)) {
    // Nobody waits for this copy, but each hop keeps its room at the range until it is answered.
    context.count("write_stale");
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  } else if (has_lost_its_gateway(request)) {
    context.count("write_of_lost_gateway");
    if (request.is_block()) {
      request.cancel();  // Only an entry makes the followers drop it.
      return true;
    }
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  } else {
    return true;
  }
  return false;
}

// A gateway settles the writes of a guest that has died. One that the job has suspended since may
// not have been able to, so it must send the write again, which it does only for a live guest.
bool Writes::has_lost_its_gateway(const Request& request) const {
  return request.guest && !is_rewrite(*request.guest) && request.op != Op::kSettle &&
         request.epoch < services_.context.view->state(request.path.origin.rank).since;
}

bool Writes::is_new(const Request& request) const {
  const WriteId id = request.write_id();
  return replica_.records.find(id) == nullptr && !by_id_.contains(id) &&
         !replica_.records.is_stale(id) && !predates_reset(request);
}

// The records were lost with the range, so this may be a late copy of a write that has been
// answered. An origin that still waits gives it up once it has the view.
bool Writes::predates_reset(const Request& request) const {
  return request.generation < services_.context.view->range(request.range).emptied;
}

KeyState Writes::state_of(std::string_view key, Op op) const {
  const auto state = [&](Version version, size_t size, const auto& value) -> KeyState {
    const bool ends_log = op == Op::kErase && is_length_key(key);
    if ((op != Op::kAdd && op != Op::kAppend && !ends_log) || size != kCounterBytes)
      return {version, size};
    const Value counter = value();
    return {version, size, read_counter(counter), /*guard=*/0, !ends_log && !counter.intact()};
  };
  if (const auto newest = newest_by_key_.find(key); newest != newest_by_key_.end()) {
    const Entry& entry = replica_.at(newest->second);
    if (erases(entry.effect)) return {};
    if (entry.effect == Effect::kStoreRecord && key != entry.key) {
      return {entry.result.version, kCounterBytes, entry.result.number + 1};
    }
    return state(entry.result.version, entry.value.size(), [&] { return entry.value; });
  }
  if (const auto found = inherited_items_.find(absl::string_view(key.data(), key.size()));
      found != inherited_items_.end()) {
    const Item& item = found->second;
    return state(item.version, item.value.size(), [&] { return item.value; });
  }
  const std::optional<Row> row = replica_.table.find(key);
  if (!row) return {};
  return state(row->version(), row->value_size(), [&] { return row->value(); });
}

void Writes::decide_erase_all(const Request& request, Version version, Entry& entry) const {
  const auto listed = decode_value<std::vector<FingerprintView>>(request.value);
  if (!listed) {
    entry.result = {request.value.is_refused() ? Status::kFull : Status::kInvalid};
    return;
  }
  std::vector<std::string_view> keys;
  keys.reserve(listed->size());
  for (const FingerprintView& each : *listed) {
    const KeyState current = state_of(each.key, request.op);
    const bool matches = each.version == Fingerprint::kAnyVersion
                             ? current.version <= request.argument
                             : current.version == each.version;
    if (current.version != 0 && matches) {
      keys.push_back(each.key);
      entry.replaced_bytes += each.key.size() + current.size;
    }
  }
  if (keys.empty()) {
    entry.result = {Status::kConflict, state_of(request).version};
    return;
  }
  services_.context.count("keys_erased_together");
  entry.effect = Effect::kEraseAll;
  entry.value = encode_value(keys);
  entry.result = {Status::kOk, version, static_cast<int64_t>(keys.size())};
}

// An append stores another key than it names. `current` then becomes that key's state.
void Writes::decide_one(const Request& request, Version version, KeyState& current,
                        Entry& entry) const {
  // A sum would get a checksum of its own, and replace the sound copies.
  if (current.is_damaged) {
    entry.result = {Status::kCancelled};
    return;
  }
  decide(request, current, version, entry);
  if (entry.effect == Effect::kStoreRecord) {
    entry.key = record_key(request.key, records_in(entry.result.number));
    current = state_of(entry.key, request.op);
  }
  if (current.version != 0 && entry.effect != Effect::kNone && entry.effect != Effect::kStoreAll) {
    entry.replaced_bytes = request.key.size() + current.size;
  }
}

bool Writes::would_conflict(const Request& request) const {
  return request.op == Op::kPutIf && state_of(request).version != request.argument;
}

bool Writes::needs_missing_key(const Request& request) const {
  if (!replica_.recent || request.op == Op::kPut || request.op == Op::kRestore ||
      request.op == Op::kSettle) {
    return false;
  }
  const auto is_missing = [&](std::string_view key) {
    return !newest_by_key_.contains(key) &&
           !inherited_items_.contains(absl::string_view(key.data(), key.size())) &&
           !replica_.knows(key, services_.own_first(request.range));
  };
  if (request.op == Op::kPutGuarded) {
    // Only a conflict tells of the key itself. A GuardedPutIf's argument is never the guard's.
    const auto guard = guard_of(request.key);
    return is_missing(guard) ||
           (state_of(guard, request.op).version != request.argument && is_missing(request.key));
  }
  if (!erases_many(request)) return is_missing(request.key);
  const auto listed = decode_value<std::vector<FingerprintView>>(request.value);
  return listed && std::ranges::any_of(*listed, is_missing, &FingerprintView::key);
}

bool Writes::lacks_memory_for(const Request& request) const {
  const SpareMemory spare = services_.spare_memory();
  return spare.critical || (spare.bytes == 0 && request.value.size() > state_of(request).size);
}

bool Writes::is_backed_up() const { return inline_bytes_ > kMaxInlineBytes; }

Version Writes::version_of(const Entry& next, const KeyState& current) const {
  if (is_rewrite(next.id)) return current.version;
  return services_.version_at(pipeline_.term(), replica_.last() + 1);
}

// The table has only the block's head, but the write frees its fragments too. Each holder
// takes a whole copy, and frees one fragment, so the job's total would not bound any rank.
bool Writes::replaces_dearer_block(const Request& request, const KeyState& current) const {
  const std::optional<Row> row = replica_.table.find(request.key);
  const std::optional<Head> old =
      row && row->version() == current.version ? row->head() : std::nullopt;
  return old && request.value.size() <= old->fragment_bytes();
}

// Whether a cut would keep the old value, and this rank has no room for that.
bool Writes::awaits_snapshot(const Request& request, const KeyState& current) const {
  return services_.context.memory.holds_too_much() && current.version != 0 &&
         !is_rewrite(request.write_id()) && replica_.cuts.would_keep(request.key, current.version);
}

PrefixRoom::Write Writes::for_limits(const Request& request, const Entry& entry) const {
  const std::string_view key = entry.key.empty() ? request.key : entry.key;
  const auto newest = newest_by_key_.find(key);
  return {entry, key, newest != newest_by_key_.end() ? &replica_.at(newest->second) : nullptr,
          /*is_users=*/request.op != Op::kRestore && !is_rewrite(entry.id)};
}

std::optional<WriteResult> Writes::refusal_for(const Request& request, const Entry& entry) const {
  // A version would run into the next generation's. This leaves room for any offset of the view,
  // and for the places that refusals take, as a snapshot's cut needs a version too.
  constexpr Sequence kLastPlace = (Sequence{3} << (kSequenceBits - 2)) - (Sequence{1} << 34);
  if (entry.effect != Effect::kNone && !is_rewrite(entry.id) &&
      pipeline_.term().ballot * kVersionsPerBallot + replica_.last() >= kLastPlace) {
    return WriteResult{.status = Status::kFull, .number = kOutOfVersions};
  }
  const std::optional<WriteResult> refusal = refusal_of(services_.context, request, entry);
  return refusal || !prefix_room_ ? refusal : prefix_room_->refusal_of(for_limits(request, entry));
}

bool Writes::order(Request& request, bool room_is_fresh) {
  const Sequence sequence = replica_.last() + 1;
  KeyState current = state_of(request);
  if (request.op == Op::kPutGuarded) {
    current.guard = state_of(guard_of(request.key), request.op).version;
  }
  Entry entry{generation_, request.write_id(), request.released};
  if (request.op == Op::kRestore && !services_.context.view->restoring()) {
    entry.result = {Status::kConflict, current.version};  // The user may have erased the key since.
  } else if (needs_missing_key(request)) {
    services_.context.count("write_of_missing_key");
    const bool is_lost = services_.missing_keys_are_lost(request.range);
    entry.result = {is_lost ? Status::kUnavailable : Status::kCancelled};
  } else if (erases_many(request)) {
    decide_erase_all(request, version_of(entry, current), entry);
  } else {
    decide_one(request, version_of(entry, current), current, entry);
  }

  // A write that takes no more memory needs no room, so a full job can still count and hand over.
  const size_t row_bytes = current.version == 0 ? request.key.size() + kRowOverheadBytes : 0;
  if (const std::optional<WriteResult> refusal = refusal_for(request, entry)) {
    entry = {entry.generation, entry.id, entry.released, *refusal};
  } else if (needs_only_keepers_room(entry, request.op, current)) {
    services_.context.count("head_overwrote_key");  // Its keepers have judged the block's growth.
  } else if (stores(entry.effect) && awaits_snapshot(request, current)) {
    return false;
  } else if (stores(entry.effect) && entry.value.size() + row_bytes > current.size) {
    const size_t growth = entry.value.size() + row_bytes - current.size;
    if (const Room room = pipeline_.room();
        growth <= room.now || replaces_dearer_block(request, current)) {
      pipeline_.use_room(growth);
    } else if (room_is_fresh && growth > room.later) {
      services_.context.count("write_full");
      entry = {entry.generation, entry.id, entry.released, {Status::kFull}};
    } else {
      return false;
    }
  }

  if (entry.effect != Effect::kNone && entry.effect != Effect::kEraseAll && entry.key.empty()) {
    entry.key = std::move(request.key);
  }
  if (prefix_room_) prefix_room_->on_order(for_limits(request, entry));
  if (request.is_staged) entry.upload = request.upload_id();
  entry.ballot = pipeline_.term().ballot;
  replica_.append(std::move(entry));
  index(sequence);
  askers_.push_back({std::move(request.path), std::move(request.room)});
  return true;
}

void Writes::send_back() {
  for (Asker& asker : askers_) {
    if (asker.path) services_.replier.send_back(std::move(*asker.path));
  }
}

void Writes::commit_next() {
  const Sequence sequence = replica_.committed() + 1;
  const Entry& entry = replica_.at(sequence);
  by_id_.erase(entry.id);
  inline_bytes_ -= inline_bytes_of(entry);
  if (!inherited_items_.empty()) {
    for (const Item& item : parcel_of(entry)) inherited_items_.erase(item.key);
  }
  if (entry.effect == Effect::kEraseAll) {
    for (const std::string_view key : erased_by(entry)) unindex_key(key, sequence);
  } else {
    unindex_key(entry.key, sequence);
  }
  if (entry.effect == Effect::kStoreRecord) unindex_key(length_key_of(entry.key), sequence);
  // Followers free the old row once they hear of the commit, and the room may be needed now.
  if (erases(entry.effect) || entry.replaced_bytes >= kLargeValueBytes) pipeline_.want_round();
  if (prefix_room_) prefix_room_->on_commit();
  const WriteResult result = entry.result;
  const bool is_head = entry.value.is_head() && !is_rewrite(entry.id);
  replica_.commit_next();
  if (auto& asker = askers_.front().path) {
    asker->ask_for_rest(pipeline_.rest());
    answer(std::move(*asker), result, is_head, /*is_settle=*/false);
  }
  askers_.pop_front();
}

}  // namespace holdfast::core
