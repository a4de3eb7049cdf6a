#include "client/recipes/checkpoint_writer.h"

#include <algorithm>

#include "client/recipes/checkpoint_room.h"
#include "client/recipes/checkpoint_tally.h"
#include "client/recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

constexpr size_t kLeastFailedPutsKept = 8192;

struct PartClaim {
  uint64_t life = 0;
  uint64_t handle = 0;
  HOLDFAST_FIELDS(life, handle)
};

// `own` are the saves for which this handle has stored the part under their own key.
bool has_part(const SavedStep& save, uint32_t part, const std::set<uint64_t>& own) {
  return own.contains(save.id.save) || save.key_of(part) != save.id;
}

// No Conflict, as a model that resumed after one would go on from the steps that it has left.
[[noreturn]] void refuse_low_step(const CheckpointSeries& series, const CheckpointRecord& state,
                                  int64_t step, std::string_view cause) {
  throw std::invalid_argument(fmt::format(
      "step {} of the checkpoints {:?} was not saved, as {}; go on above step {}, or go back by a "
      "resume with at_most, which discards the later steps",
      step, series.name(), cause, state.newest_whole()->id.number));
}

}  // namespace

// The steps that a replaced writer saved after its successor had asked for the latest do not count.
void check_goes_forward(const CheckpointSeries& series, const CheckpointRecord& state,
                        int64_t step) {
  const auto is_passed = [&](const SavedStep& save) {
    return save.is_whole && save.id.number > step &&
           (save.life == state.life.id || state.life.began_above(step));
  };
  if (std::ranges::none_of(state.steps, is_passed)) return;
  refuse_low_step(series, state, step, "a restart would resume from a higher step");
}

void refuse_part(const CheckpointSeries& series, std::string_view cause) {
  throw CallFailed(
      {Status::kConflict},
      fmt::format("this part of the checkpoints {:?} was not saved, as {}", series.name(), cause));
}

SecretHash CheckpointWriter::Put::hash() const {
  return secret_hash_of({{elements, shape.bytes()}, encode(shape)});
}

void CheckpointWriter::put(int64_t step, uint32_t part, const ArrayShape& shape,
                           const char* elements) {
  const std::shared_ptr<CallMutex> turn = mutex_for({step, part});
  turn->lock_first();
  const std::scoped_lock turn_lock(std::adopt_lock, *turn);
  const Put put{step, part, shape, elements};
  try {
    attempt(put);
  } catch (const CallFailed& failed) {
    if (failed.outcome.status != Status::kFull || !make_room(part)) throw;
    attempt(put);
  }
}

void CheckpointWriter::attempt(Put put) {
  try {
    save(put);
  } catch (const std::exception&) {
    if (put.key.save == 0) throw;
    FailedPut failed{put.key, put.is_stored ? std::optional(put.hash()) : std::nullopt};
    failed.save = put.save;
    failed.is_saved = put.is_saved;
    const std::scoped_lock lock(mutex_);
    failed.new_puts = new_puts_[put.part];
    if (failed_.size() >= kLeastFailedPutsKept + series_.parts()) failed_.erase(failed_.begin());
    failed_[{put.step, put.part}] = failed;
    throw;
  }
  client_.note_progress(put.is_saved ? std::optional(put.step) : std::nullopt);
  const std::scoped_lock lock(mutex_);
  failed_.erase({put.step, put.part});
}

// Threads that put the same part of the same step go one after the other.
std::shared_ptr<CallMutex> CheckpointWriter::mutex_for(Place place) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(under_way_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<CallMutex> mutex = under_way_[place].lock();
  if (!mutex) under_way_[place] = mutex = std::make_shared<CallMutex>();
  return mutex;
}

void CheckpointWriter::save(Put& put) {
  if (finish_failed_put(put)) return;
  // Before the record is read, as another thread may forget a save that has become whole since.
  const std::set<uint64_t> own = saves_with(put.part);
  Record record = claim(put.part);
  if (!follows_failed_put(put)) await_other_parts(record, put, own);
  const SavedStep save = find_or_begin_save(record, put, own);
  if (has_part(save, put.part, own)) return store_again(record, put);
  store(put, save.id);
  note_stored(record, save.id, put.part);
  if (client_.forgotten_writes() > 0 && follows_failed_put(put)) {
    put.is_stored = false;  // The failed put's write may yet replace it.
    return store_again(record, put);
  }
  finish(record, save, put, /*is_again=*/false);
}

CheckpointWriter::Record CheckpointWriter::read() const {
  Record record = series_.read();
  check_life(*record);
  return record;
}

void CheckpointWriter::check_life(const CheckpointRecord& state) const {
  if (state.life.id == life_) return;
  refuse_part(series_,
              state.life.kind == ModelLife::Kind::kFirstPut
                  ? "another writer has taken over; to take over again, go on from latest()"
                  : "this handle's life of the model is over; to join the next, resume again");
}

void CheckpointWriter::check_would_be_kept(const CheckpointRecord& state, int64_t step) const {
  if (state.whole_steps_above(step) < keep_) return;
  refuse_low_step(series_, state, step,
                  fmt::format("keep is {} and so many higher steps are whole", keep_));
}

void CheckpointWriter::throw_in_doubt(Status status, const Put& put) const {
  throw PutInDoubt(
      {status}, fmt::format("this handle's life of the checkpoints {:?} is over; step {} may have "
                            "become whole with this part first, but is not kept now; to join the "
                            "next life, resume again",
                            series_.name(), put.step));
}

// Returns the record, which it has read meanwhile.
CheckpointWriter::Record CheckpointWriter::claim(uint32_t part) {
  std::unique_lock lock(mutex_);
  const bool is_claimed = claimed_.contains(part);
  lock.unlock();
  if (is_claimed) return read();
  SharedRecord<PartClaim> claim(client_,
                                hidden_key(series_.name(), fmt::format("writer/{}", part)));
  while (true) {
    const PartClaim last = is_alone_ ? PartClaim{} : claim.read();
    // The life is checked after the claim was read, so that none overwrites a later one's.
    Record record = read();
    if (last.life == life_ && last.handle != handle_) {
      refuse_part(series_, fmt::format("another handle puts part {} in this life; each start of "
                                       "the model needs a life of its own",
                                       part));
    }
    // The part's last writer may have stored it after its life had ended, and then died.
    for (const SavedStep& save : record->given_up) {
      if (save.parts != series_.parts() ||
          (save.life == (is_alone_ ? record->given_up.back().life : last.life) &&
           save.only_part.value_or(part) == part &&
           client_.get(series_.key_of(save.id, part)).status == Status::kOk)) {
        series_.erase_late_part(*record, {&save, 1}, part);
      }
    }
    if (!is_alone_ && last.handle != handle_ && !claim.replace({life_, handle_})) continue;
    lock.lock();
    claimed_.insert(part);
    return record;
  }
}

// The repeat of a put that failed after storing its part must not count for a second save. But the
// same bytes do belong to one if their writer has since gone on to another step, or to that save.
// That another writer has begun it shows nothing, as that one may only be faster.
bool CheckpointWriter::finish_failed_put(Put& put) {
  FailedPut failed;
  bool has_gone_on = false;
  {
    const std::scoped_lock lock(mutex_);
    const auto found = failed_.find({put.step, put.part});
    if (found == failed_.end()) {
      ++new_puts_[put.part];
      return false;
    }
    failed = found->second;
    has_gone_on = failed.new_puts != new_puts_[put.part];
  }
  Record record = series_.read();
  if (record->find(failed.key) == nullptr) {
    const SavedStep gone{.id = failed.key, .parts = series_.parts()};
    series_.erase_late_part(*record, {&gone, 1}, put.part);
  }
  const SavedStep* holder = record->holder_of(failed.key, put.part);
  const bool is_same = failed.hash == put.hash();
  if (record->life.id != life_ && is_same && failed.save.save != 0) {
    const std::optional<bool> was_whole =
        holder != nullptr || failed.is_saved ? true : record->ended_whole(failed.save);
    if (!was_whole) throw_in_doubt(Status::kConflict, put);
    if (*was_whole && !has_gone_on) return true;
  }
  check_life(*record);
  if (holder == nullptr || !is_same) return false;
  if (holder->is_whole && (has_gone_on || has_thread_put_to(record->unfinished(put.step))))
    return false;
  put.key = failed.key;
  put.is_stored = true;
  finish(record, SavedStep(*holder), put, /*is_again=*/true);
  return true;
}

bool CheckpointWriter::has_thread_put_to(const SavedStep* save) {
  if (save == nullptr) return false;
  const std::scoped_lock lock(mutex_);
  const auto own = stored_.find(save->id.save);
  return own != stored_.end() && own->second.threads.contains(std::this_thread::get_id());
}

bool CheckpointWriter::follows_failed_put(const Put& put) {
  const std::scoped_lock lock(mutex_);
  return failed_.contains({put.step, put.part});
}

// Were the part replaced, the other writers' first puts would join this writer's second.
void CheckpointWriter::await_other_parts(Record& record, const Put& put,
                                         const std::set<uint64_t>& own) const {
  const Time deadline = client_.now() + client_.patience();
  while (const SavedStep* save = record->unfinished(put.step)) {
    if (!has_part(*save, put.part, own) || save->life != life_) return;
    if (series_.await_change(record, deadline)) continue;
    throw CallFailed(
        {Status::kUnavailable},
        fmt::format(
            "part {} of step {} of the checkpoints {:?} has been put already, and that save "
            "still lacks other parts; repeat this put once it is whole, or resume again if "
            "a writer has died",
            put.part, put.step, series_.name()));
  }
}

// A save is listed before any part of it is stored, so that it can be erased whoever dies.
// A writer that is ahead must leave the others room, or no step could be finished, and none erased.
SavedStep CheckpointWriter::find_or_begin_save(Record& record, const Put& put,
                                               const std::set<uint64_t>& own) {
  const Time deadline = client_.now() + client_.patience();
  while (true) {
    const auto begin = [&](CheckpointRecord& state) {
      check_life(state);
      if (state.unfinished(put.step) != nullptr) return false;
      check_goes_forward(series_, state, put.step);
      check_would_be_kept(state, put.step);
      const SavedStep next = new_save(put.step);
      if (next.parts > 1 && is_ahead(state, put.part, own) &&
          !has_room_to_run_ahead(series_, state, keep_, put.shape.bytes())) {
        return false;
      }
      state.parts = next.parts;
      state.steps.push_back(next);
      return true;
    };
    series_.change(record, begin, CheckpointSeries::Room::kMore);
    if (const SavedStep* save = record->unfinished(put.step)) return *save;
    if (client_.now() >= deadline) {
      throw CallFailed(
          {Status::kFull},
          fmt::format("the store's free memory is kept for unfinished steps of the checkpoints "
                      "{:?}; repeat the put of step {} once the slower writers have caught up, or "
                      "resume again if one has died",
                      series_.name(), put.step));
    }
    series_.await_change(record, deadline);
  }
}

// Whether a save has this part and waits for others. One from before a reset may wait for ever, and
// so may one whose put has failed, so those do not count.
bool CheckpointWriter::is_ahead(const CheckpointRecord& state, uint32_t part,
                                const std::set<uint64_t>& own) {
  const uint64_t losses = client_.crew()->losses();
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(state.steps, [&](const SavedStep& save) {
    return save.is_unfinished() && own.contains(save.id.save) && save.losses == losses &&
           !failed_.contains({save.id.number, part});
  });
}

SavedStep CheckpointWriter::new_save(int64_t step) const {
  return {.id = {step, client_.random()},
          .life = life_,
          .parts = series_.parts(),
          .bytes = client_.crew()->epoch().value,
          .losses = client_.crew()->losses()};
}

void CheckpointWriter::store(Put& put, StepId key) {
  put.key = key;
  put.is_stored = false;
  put_array(client_, series_.key_of(key, put.part), put.shape, put.elements);
  put.is_stored = true;
}

// The save has the part of a put that failed, and may become whole at any moment. So the new array
// gets another key, and a write of the record decides which save it belongs to.
void CheckpointWriter::store_again(Record& record, Put& put) {
  SavedStep spare = new_save(put.step);
  spare.only_part = put.part;
  const auto list = [&](CheckpointRecord& state) {
    check_life(state);
    state.drop_if([&](const SavedStep& of_failed_put) {
      return of_failed_put.id.number == put.step && of_failed_put.only_part == put.part;
    });
    state.steps.push_back(spare);
    return true;
  };
  series_.change(record, list, CheckpointSeries::Room::kMore);
  store(put, spare.id);
  put.save = spare.id;  // Until the record says which save has it.
  series_.change(record, [&](CheckpointRecord& state) {
    if (state.find(spare.id) == nullptr) return false;
    state.replace_part(spare.id, client_.random());
    return true;
  });
  if (const SavedStep* holder = record->holder_of(spare.id, put.part)) {
    try {
      return finish(record, SavedStep(*holder), put, /*is_again=*/true);
    } catch (const CallFailed& failed) {
      if (failed.outcome.status == Status::kConflict) throw;
      throw_after_write(failed);
    }
  }
  put.save = {};
  series_.erase_late_part(*record, {&spare, 1}, put.part);
  check_life(*record);
}

// Counts a part that is stored, and does what follows if it was the last.
void CheckpointWriter::finish(Record& record, const SavedStep& save, Put& put, bool is_again) {
  put.save = save.id;
  put.is_saved = save.is_whole;
  const std::optional<uint64_t> bytes =
      save.is_whole
          ? std::nullopt
          : PartTally(client_, series_.name(), save).mark(put.part, put.shape.bytes(), is_again);
  if (bytes) {
    const std::scoped_lock lock(mutex_);
    if (const auto own = stored_.find(save.id.save); own != stored_.end()) ++own->second.closings;
  }
  try {
    record.read();
    if (bytes) make_whole(record, save.id, *bytes);
    // The put is judged by `record`, as a later version may have lost all trace of the save.
    const SavedStep* listed = record->find(save.id);
    put.is_saved |=
        listed != nullptr ? listed->is_whole : record->ended_whole(save.id).value_or(false);
    Record later = record;
    if (bytes || is_again) series_.erase_dropped(later);
    if (listed != nullptr) return;
    // The life is over, or enough later steps are whole. The save may have been erased before this
    // part was stored.
    series_.erase_late_part(*later, {&save, 1}, put.part);
  } catch (const CallFailed& failed) {
    throw_after_write(failed);
  }
  if (put.is_saved || record->life.id == life_) return;
  if (!record->ended_whole(save.id).has_value() && may_other_put_have_closed(save, bytes ? 1 : 0)) {
    throw_in_doubt(Status::kUnknown, put);
  }
  put.save = {};
  check_life(*record);
}

// A handle that writes all parts needs no record to know that a save never became whole.
bool CheckpointWriter::may_other_put_have_closed(const SavedStep& save, uint32_t own_closings) {
  const std::scoped_lock lock(mutex_);
  if (!is_alone_ && claimed_.size() < save.parts) return true;
  const auto own = stored_.find(save.id.save);
  return own == stored_.end() || own->second.closings != own_closings;
}

void CheckpointWriter::make_whole(Record& record, StepId id, uint64_t bytes) {
  series_.change(record, [&](CheckpointRecord& state) {
    SavedStep* save = state.find(id);
    if (save == nullptr || save->is_whole) return false;
    // Made whole, a step that has lost a part would push out one that can be read. The loss comes
    // long before the reset that counts it.
    const CrewPtr crew = client_.crew();
    const bool is_in_doubt = save->losses != crew->losses() ||
                             (!save->began_in(crew->epoch()) && crew->may_have_lost_writes());
    const bool is_intact = !is_in_doubt || series_.has_all_parts(*save);
    save->bytes = bytes;
    save->losses = crew->losses();
    is_intact ? state.make_whole(id, keep_) : state.drop(id);
    return true;
  });
}

// Saves that can never be whole may be what fills the store. Returns whether there were any.
bool CheckpointWriter::make_room(uint32_t part) const {
  Record record = series_.read();
  const bool had_late_parts = series_.erase_late_part(*record, record->given_up, part);
  if (record->dropped.empty()) return had_late_parts;
  series_.erase_dropped(record);
  return true;
}

std::set<uint64_t> CheckpointWriter::saves_with(uint32_t part) {
  const std::scoped_lock lock(mutex_);
  std::set<uint64_t> saves;
  for (const auto& [save, own] : stored_) {
    if (own.parts.contains(part)) saves.insert(save);
  }
  return saves;
}

// Also forgets the saves that the record shows to have ended.
void CheckpointWriter::note_stored(const Record& record, StepId id, uint32_t part) {
  std::set<uint64_t> unfinished;
  for (const SavedStep& save : record->steps) {
    if (save.is_unfinished()) unfinished.insert(save.id.save);
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(stored_, [&](const auto& entry) {
    return entry.second.listed_at < record.version() && !unfinished.contains(entry.first);
  });
  OwnParts& own = stored_.try_emplace(id.save, OwnParts{record.version()}).first->second;
  own.parts.insert(part);
  own.threads.insert(std::this_thread::get_id());
}

}  // namespace holdfast::core
