// Writing checkpoints.
#include <algorithm>

#include "recipes/checkpoints.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostFailedPuts = 2 * size_t{Checkpoints::kMostParts};

constexpr std::string_view kReplaced = "another process has restarted the model";
constexpr std::string_view kResumedApart = "the model's processes resumed from different steps";

size_t hash_of_elements(std::string_view elements) {
  return std::hash<std::string_view>()(elements);
}

}  // namespace

void Checkpoints::put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements) {
  const uint32_t index = checked(part);
  const std::string_view bytes(elements, shape.bytes());
  if (keep_ == 0 || client_.is_snapshot()) {
    throw std::invalid_argument(
        "checkpoints that are opened with keep 0, or in a snapshot, can only be read");
  }
  if (has_saved_before(step, index, bytes)) return;
  StepId id;
  try {
    try {
      save(step, index, shape, elements, id);
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kFull || !make_room()) throw;
      save(step, index, shape, elements, id);
    }
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (id.save != 0 && !is_refused_) {
      if (failed_puts_.size() >= kMostFailedPuts) failed_puts_.erase(failed_puts_.begin());
      failed_puts_[{step, index}] = {id, hash_of_elements(bytes)};
    }
    throw;
  }
}

// The repeat of a put that failed after storing its part must not begin a second save.
bool Checkpoints::has_saved_before(int64_t step, uint32_t part, std::string_view elements) {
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
  const bool is_stored = holder != nullptr && record->writers.find(handle_) != nullptr;
  const bool has_saved = is_stored && failed->second.hash == hash_of_elements(elements);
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
    lock.unlock();
    const std::string key = key_of(id, part);
    put_array(client_, key, shape, elements);
    const bool is_stored = note_stored(record, handle, id, part);
    // Whoever dropped the save may have erased its parts before this one was stored.
    if (!is_stored) erase_arrays(client_, {&key, 1});
    erase_dropped(record);
    lock.lock();
    if (is_stored) return note_put(step, part);
    if (record->writers.find(handle) == nullptr) refuse(kReplaced);
  }
}

void Checkpoints::note_put(int64_t step, uint32_t part) {
  int64_t& highest = highest_put_.try_emplace(part, step).first->second;
  highest = std::max(highest, step);
}

// Makes this handle the part's writer. Lists the save before any part of it is stored, so that it
// can be erased whoever dies.
StepId Checkpoints::announce(Record& record, int64_t step, uint32_t part) {
  if (is_refused_) refuse(kReplaced);
  if (revisit_) judge_revisit(record, step, part);
  if (!losses_) losses_ = client_.crew()->losses();
  client_.idle_looks().hold(name_, 0);
  // A part that is put again before its step is whole takes the place of the first.
  record.update([&](CheckpointRecord& state) {
    return writes(state, part) && state.drop_unfinished_part(step, part, client_.random());
  });
  while (!writes(*record, part) || record->lacking(step, part) == nullptr) {
    if (is_replaced(*record)) refuse(kReplaced);
    std::optional<PartWriter> newcomer;
    if (!writes(*record, part)) {
      revoke_if_mixed(record, step, part);
      newcomer = as_newcomer(record);
      if (!clear_way(record, *newcomer, part)) continue;
    }
    record.update([&](CheckpointRecord& state) { return enter(state, newcomer, step, part); });
  }
  has_joined_ = true;
  // They stay the writers of their parts. Otherwise the next life could fill the gaps of this one.
  if (record->writers.resumed_apart_from(record->writers.find(handle_)->look))
    refuse(kResumedApart);
  return record->lacking(step, part)->id;
}

// A restart in a model's first step can pass for a slow starter, if it begins with the parts that
// the last life had left. It shows when it goes on to put one that the last life had put.
void Checkpoints::revoke_if_mixed(Record& record, int64_t step, uint32_t part) {
  record.update([&](CheckpointRecord& state) {
    const PartWriter* rival = state.writers.writer_of(part);
    const SavedStep* whole = state.whole(step);
    if (whole == nullptr || rival == nullptr || rival->joined >= look_.at ||
        state.writers.find(handle_) == nullptr || !state.writers.are_established() ||
        std::ranges::count_if(state.steps, &SavedStep::is_whole) > 1 || look_.base != StepId{}) {
      return false;
    }
    SavedStep& mixed = *state.find(whole->id);
    mixed.is_whole = false;
    for (uint32_t index = 0; index < parts_; ++index) {
      if (mixed.find(index) == nullptr) mixed.parts.push_back({index});
    }
    state.replace(state.writers.joined_before(look_.at), client_.random());
    return true;
  });
}

bool Checkpoints::writes(const CheckpointRecord& state, uint32_t part) const {
  const PartWriter* writer = state.writers.writer_of(part);
  return writer != nullptr && writer->handle == handle_;
}

bool Checkpoints::is_replaced(const CheckpointRecord& state) const {
  return has_joined_ && state.writers.find(handle_) == nullptr;
}

// Returns false if there is nothing to add, or if something is in the way again.
bool Checkpoints::enter(CheckpointRecord& state, std::optional<PartWriter> newcomer, int64_t step,
                        uint32_t part) {
  const bool joins = !writes(state, part);
  if (joins) {
    if (!newcomer || is_replaced(state) || !state.admits(*newcomer, part)) return false;
    newcomer->joined = state.writers.after(newcomer->joined.tickets());
    state.writers.add(*newcomer, part);
    if (!look_.at.has_ticket() && idle_.ticket != 0) state.writers.withdraw(idle_.ticket);
    state.parts = parts_;
  }
  if (state.lacking(step, part) != nullptr) return joins;
  state.steps.push_back({.id = {step, client_.random()}, .losses = losses_.value_or(0)});
  return true;
}

// A writer may poll `latest`, or call it to resume as a survivor of a restart. It has polled if it
// goes on beyond a step that was not whole, and has resumed if it puts such a step again. So it has
// if another put this step before a barrier that both have passed since their looks, or if it read
// its own parts and no others while there is a sign of a restart. If it read others too, it may
// have done either, and the life ends.
void Checkpoints::judge_revisit(Record& record, int64_t step, uint32_t part) {
  const Revisit revisit = *revisit_;
  const StepId base = revisit.look.base.value();
  const auto highest = highest_put_.find(part);
  if (highest != highest_put_.end() && (base.save == 0 || highest->second > base.number)) {
    if (step > highest->second) {
      give_back_ticket();
      return revisit_.reset();
    }
    if (base.save == 0 || step > base.number) return resume_as(revisit.look);
  }
  const bool has_met = client_.last_barrier() != revisit.last_barrier;
  if (has_met && (record->has_stale_part(step, revisit.last_barrier) ||
                  (revisit.has_read_own_part && is_replaced(*record)))) {
    return resume_as(revisit.look);
  }
  if (revisit.has_read_own_part) {
    const PartWriters& writers = record->writers;
    const bool has_rival =
        writers.are_established() && (writers.has_silent_look(read_tickets()) ||
                                      (writers.has_ranks() && writers.has_dead(*client_.crew())));
    const bool is_out = is_replaced(*record);
    if (!revisit.has_read_other_part && (has_rival || is_out || record->has_stale_parts())) {
      return resume_as(revisit.look);
    }
    if (has_rival && !is_out && writers.all().size() > 1) {
      end_life(record);
      refuse(kReplaced);
    }
  }
  revisit_.reset();
}

PartWriter Checkpoints::as_newcomer(const Record& record) {
  PartWriter self{handle_, look_, record->writers.after(read_tickets()), client_.self(),
                  client_.crew()->restarts()};
  if (!look_.follows_another && !has_joined_) self.read_parts = read_parts_;
  return self;
}

// Removes what keeps the newcomer from joining, and erases it. That is a write of its own, as it
// needs no room and makes some. Returns whether there was nothing to remove.
bool Checkpoints::clear_way(Record& record, const PartWriter& newcomer, uint32_t part) {
  bool is_refused = false;
  const bool has_removed = record.update([&](CheckpointRecord& state) {
    is_refused = false;
    if (state.admits(newcomer, part)) return false;
    const std::optional<PartWriters::Handles> earlier = state.writers.in_the_way(newcomer, part);
    if (!earlier) {
      is_refused = true;
      return false;
    }
    if (!earlier->empty()) {
      state.replace(*earlier, client_.random());
    } else {
      state.drop_stale_parts(client_.random());
    }
    return true;
  });
  if (is_refused) refuse(kReplaced);
  erase_dropped(record);
  return !has_removed;
}

// Returns false if the save no longer takes the part.
bool Checkpoints::note_stored(Record& record, uint64_t handle, StepId id, uint32_t part) {
  bool is_stored = false;
  record.read();
  record.update([&](CheckpointRecord& state) {
    SavedStep* step = state.find(id);
    is_stored = state.holder_of(id, part) != nullptr;  // By another thread.
    if (is_stored || step == nullptr || step->is_whole || step->find(part) != nullptr ||
        state.writers.find(handle) == nullptr) {
      return false;
    }
    step->parts.push_back({part});
    is_stored = true;
    if (step->parts.size() < parts_) return true;
    if (!survived_resets(*step)) {
      state.drop(id);  // Made whole, it would push out a step that can be read.
      return true;
    }
    const PartWriters::Handles doubted = doubted_in(state);
    if (doubted.empty()) {
      state.make_whole(id, keep_);
    } else {
      state.replace(doubted, client_.random());
      is_stored = !std::ranges::binary_search(doubted, handle);
    }
    return true;
  });
  return is_stored;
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

// Established writers are doubted only if one is dead and its successor may have resumed already.
PartWriters::Handles Checkpoints::doubted_in(const CheckpointRecord& state) {
  const PartWriters& writers = state.writers;
  if (writers.all().size() == 1) return {};
  if (!writers.are_established()) {
    return writers.doubted(*client_.crew(), state.has_stale_parts(), read_tickets());
  }
  const bool is_over = writers.has_ranks() && writers.has_dead(*client_.crew()) &&
                       writers.has_silent_look(read_tickets());
  return is_over ? writers.all() : PartWriters::Handles{};
}

// Steps that can never be whole may be what fills the store. Returns whether there were any.
bool Checkpoints::make_room() {
  const std::scoped_lock lock(mutex_);
  Record record = read();
  const PartWriter self = as_newcomer(record);
  record.update([&](CheckpointRecord& state) {
    if (state.writers.are_established()) return false;
    PartWriters with_self = state.writers;
    if (with_self.find(handle_) == nullptr) with_self.add(self, 0);
    const PartWriters::Handles earlier = with_self.overtaken(*client_.crew());
    if (!earlier.empty()) state.replace(earlier, client_.random());
    return !earlier.empty();
  });
  if (record->dropped.empty()) return false;
  erase_dropped(record);
  return true;
}

void Checkpoints::end_life(Record& record) {
  record.update([&](CheckpointRecord& state) {
    if (state.writers.find(handle_) == nullptr) return false;
    state.replace(state.writers.all(), client_.random());
    return true;
  });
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
  erase_arrays(client_, keys);
  record.update([&](CheckpointRecord& state) {
    return std::erase_if(state.dropped, [&](const SavedStep& step) {
             return std::ranges::count(dropped, step.id, &SavedStep::id) > 0;
           }) > 0;
  });
}

void Checkpoints::refuse(std::string_view cause) {
  is_refused_ = true;
  throw CallFailed(
      {Status::kConflict},
      fmt::format("this part of the checkpoints {:?} was not saved, as {}; to join in, resume from "
                  "the step that latest() gives. Processes that only read must open with keep 0",
                  name_, cause));
}

}  // namespace holdfast::core
