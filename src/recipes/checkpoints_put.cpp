// Writing checkpoints.
#include <algorithm>

#include "recipes/checkpoints.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostGivenUpSaves = 8;
constexpr size_t kMostFailedPuts = 2 * size_t{Checkpoints::kMostParts};

size_t hash_of_array(const ArrayShape& shape, const char* elements) {
  const std::hash<std::string_view> hash;
  return hash({elements, shape.bytes()}) + 31 * hash(encode_value(shape).bytes());
}

}  // namespace

void Checkpoints::put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements) {
  const uint32_t index = checked(part);
  check_may_write();
  if (has_saved_before(step, index, shape, elements)) return;
  StepId id;
  try {
    try {
      save(step, index, shape, elements, id);
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kFull || !make_room(index)) throw;
      save(step, index, shape, elements, id);
    }
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (id.save != 0 && !is_refused_) {
      if (failed_puts_.size() >= kMostFailedPuts) failed_puts_.erase(failed_puts_.begin());
      failed_puts_[{step, index}] = {id, handle_, hash_of_array(shape, elements)};
    }
    throw;
  }
}

// The repeat of a put that failed after storing its part must not begin a second save.
bool Checkpoints::has_saved_before(int64_t step, uint32_t part, const ArrayShape& shape,
                                   const char* elements) {
  const std::scoped_lock lock(mutex_);
  const auto failed = failed_puts_.find({step, part});
  if (failed == failed_puts_.end()) return false;
  const StepId id = failed->second.id;
  Record record = read();
  const SavedStep* holder = record->holder_of(id, part);
  if (record->find(id) == nullptr && holder == nullptr) {
    const std::string key = key_of(id, part);
    erase_arrays(client_, {&key, 1});
  }
  const bool is_stored =
      holder != nullptr && failed->second.handle == handle_ && record->has_writer(handle_);
  const bool has_saved = is_stored && failed->second.hash == hash_of_array(shape, elements);
  if (is_stored) note_put(step, part);
  if (has_saved) erase_dropped(record);
  failed_puts_.erase(failed);
  return has_saved;
}

// `id` is the save that the part may have been written for.
void Checkpoints::save(int64_t step, uint32_t part, const ArrayShape& shape, const char* elements,
                       StepId& id) {
  while (true) {
    std::unique_lock lock(mutex_);
    Record record = read();  // Under the lock, or it could lack what another thread has just done.
    id = announce(record, step, part);
    const uint64_t handle = handle_;
    const bool follows_look = follows_look_;
    lock.unlock();
    const std::string key = key_of(id, part);
    put_array(client_, key, shape, elements);
    const bool is_stored = note_stored(record, handle, id, part, follows_look);
    // Whoever dropped the save may have erased its parts before this one was stored.
    if (!is_stored) erase_arrays(client_, {&key, 1});
    try {
      erase_dropped(record);
    } catch (const CallFailed& failed) {
      if (is_stored) throw_after_write(failed);
      throw;
    }
    lock.lock();
    if (is_stored) return note_put(step, part);
    check_life(*record, part);
    if (!record->has_writer(handle)) refuse(kReplaced);
  }
}

void Checkpoints::note_put(int64_t step, uint32_t part) {
  int64_t& highest = highest_put_.try_emplace(part, step).first->second;
  highest = std::max(highest, step);
  follows_look_ = false;
}

// Makes this handle the part's writer. Lists the save before any part of it is stored, so that it
// can be erased whoever dies.
StepId Checkpoints::announce(Record& record, int64_t step, uint32_t part) {
  check_life(*record, part);
  if (is_refused_ && life_ == 0) refuse(kReplaced);
  if (revisit_) judge_revisit(record, step, part);
  if (!losses_) losses_ = client_.crew()->losses();
  if (life_ == 0 && (parts_ > 1 || idle_.ticket != 0)) client_.idle_looks().hold(name_, 0);
  if (!writes(*record, part)) erase_strays(*record, part);
  // If the writer has gone back, its old part must not complete the step while the new one is
  // stored.
  record.update([&](CheckpointRecord& state) {
    return writes(state, part) && state.drop_stale_part(step, part, client_.random());
  });
  while (!writes(*record, part) || record->lacking(step, part) == nullptr) {
    check_life(*record, part);
    if (is_replaced(*record)) refuse(kReplaced);
    std::optional<PartWriter> newcomer;
    if (life_ == 0 && !writes(*record, part)) {
      revoke_if_mixed(record, step, part);
      newcomer = as_newcomer(record);
      if (!clear_way(record, *newcomer, step, part)) continue;
    }
    record.update([&](CheckpointRecord& state) { return enter(state, newcomer, step, part); });
  }
  has_joined_ = true;
  const StepId id = record->lacking(step, part)->id;
  if (life_ == 0) check_bases(record);
  return id;
}

// Once a life has a name, no other handle may write.
void Checkpoints::check_life(const CheckpointRecord& state, uint32_t part) {
  if (life_ == 0) {
    if (!state.life || !state.is_named_in(client_.crew()->job())) return;
    refuse(fmt::format("the model is in its life {}, and this handle has not called resume()",
                       state.life->number));
  }
  if (!state.life || state.life->id != life_) {
    refuse("its life of the model is over; to join the present one, call resume() with its number");
  }
  if (state.handle_of(part) != 0 && !writes(state, part)) {
    refuse(
        fmt::format("another handle puts part {} in life {}; give each start of the model a "
                    "higher number",
                    part, state.life->number));
  }
}

bool Checkpoints::writes(const CheckpointRecord& state, uint32_t part) const {
  return state.handle_of(part) == handle_;
}

bool Checkpoints::is_replaced(const CheckpointRecord& state) const {
  return has_joined_ && !state.has_writer(handle_);
}

// Returns false if there is nothing to add, or if something is in the way again.
bool Checkpoints::enter(CheckpointRecord& state, std::optional<PartWriter> newcomer, int64_t step,
                        uint32_t part) {
  check_life(state, part);
  const bool joins = !writes(state, part);
  if (joins && is_replaced(state)) return false;
  if (joins && life_ != 0) {
    if (state.named_writers.size() <= part) state.named_writers.resize(part + 1);
    state.named_writers[part] = handle_;
  } else if (joins) {
    if (!newcomer || state.in_the_way(*newcomer, part) != PartWriters::Handles{}) return false;
    newcomer->joined = state.writers.after(newcomer->joined.tickets());
    state.writers.add(*newcomer, part);
    if (!look_.at.has_ticket() && idle_.ticket != 0) state.writers.withdraw(idle_.ticket);
  }
  state.parts = parts_;
  if (state.lacking(step, part) != nullptr) return joins;
  static_assert(kMostParts <= CheckpointRecord::kBeginnerMask + 1);
  state.begin_save(step, part, client_.random(), losses_.value_or(0));
  return true;
}

// Returns false if the save no longer takes the part.
bool Checkpoints::note_stored(Record& record, uint64_t handle, StepId id, uint32_t part,
                              bool follows_look) {
  const std::optional<GuestSeat> seat = record->life || parts_ == 1 ? std::nullopt : client_.seat();
  bool is_stored = false;
  bool must_wait = false;
  uint32_t waits = 0;
  const auto note = [&](CheckpointRecord& state) {
    SavedStep* step = state.find(id);
    must_wait = false;
    is_stored = state.holder_of(id, part) != nullptr;  // By another thread.
    if (is_stored || step == nullptr || step->is_whole || step->find(part) != nullptr ||
        !state.has_writer(handle)) {
      return false;
    }
    step = &state.add_part(id, part);
    if (follows_look) step->put_after_poll = state.writers.after(read_tickets());
    if (!state.life) state.writers.note_put(handle, seat, follows_look);
    is_stored = true;
    if (step->parts.size() < parts_) return true;
    if (!survived_resets(*step)) {
      state.drop(step->id);  // Made whole, it would push out a step that can be read.
      return true;
    }
    const Doubt doubt = state.life ? Doubt{} : doubt_in(state);
    must_wait = doubt.may_pass && waits < kMostWaits;
    if (must_wait) return false;
    if (doubt.writers.empty()) {
      state.make_whole(step->id, keep_);
    } else {
      state.replace_doubted(doubt.writers, handle, id.number, client_.random());
      is_stored = state.has_writer(handle);
    }
    return true;
  };
  while (true) {
    record.read();
    record.update(note);
    if (!must_wait) return is_stored;
    client_.sleep(milliseconds(1 << waits++));
  }
}

bool Checkpoints::survived_resets(SavedStep& step) {
  if (parts_ == 1) return true;
  const uint64_t losses = client_.crew()->losses();
  if (std::exchange(step.losses, losses) == losses) return true;
  {
    const std::scoped_lock lock(mutex_);
    losses_ = losses;
  }
  return has_all_parts(step);
}

// Steps that can never be whole may be what fills the store. Returns whether there were any.
bool Checkpoints::make_room(uint32_t part) {
  const std::scoped_lock lock(mutex_);
  Record record = read();
  if (life_ == 0) replace_overtaken(record);
  const bool had_strays = erase_strays(*record, part);
  if (record->dropped.empty()) return had_strays;
  erase_dropped(record);
  return true;
}

void Checkpoints::erase_dropped(Record& record) {
  const std::vector<SavedStep> dropped = record->dropped;
  std::vector<std::string> keys;
  for (const SavedStep& step : dropped) {
    for (uint32_t part = 0; part < parts_; ++part) {
      const SavedStep::Part* stored = step.find(part);
      if (stored != nullptr && stored->save == CheckpointRecord::kMoved) continue;
      keys.push_back(key_of({step.id.number, step.save_of(part)}, part));
    }
  }
  erase_arrays_for_good(client_, keys);
  record.update([&](CheckpointRecord& state) {
    const auto is_erased = [&](const SavedStep& step) {
      return std::ranges::count(dropped, step.id, &SavedStep::id) > 0;
    };
    for (const SavedStep& step : state.dropped) {
      if (step.is_whole || !is_erased(step)) continue;
      if (state.given_up.size() == kMostGivenUpSaves) state.given_up.erase(state.given_up.begin());
      state.given_up.push_back(step.id);
    }
    return std::erase_if(state.dropped, is_erased) > 0;
  });
}

// Frees what a replaced writer of the part stored too late, if it then died. Returns whether it
// had.
bool Checkpoints::erase_strays(const CheckpointRecord& state, uint32_t part) {
  std::vector<std::string> keys;
  for (const StepId id : state.given_up) {
    if (state.holder_of(id, part) == nullptr) keys.push_back(key_of(id, part));
  }
  return erase_arrays_for_good(client_, keys) > 0;
}

void Checkpoints::refuse(std::string_view cause) {
  is_refused_ = true;
  throw CallFailed(
      {Status::kConflict},
      fmt::format("this part of the checkpoints {:?} was not saved, as {}", name_, cause));
}

}  // namespace holdfast::core
