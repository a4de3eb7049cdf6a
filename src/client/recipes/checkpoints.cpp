#include "client/recipes/checkpoints.h"

#include <algorithm>
#include <ranges>

#include "client/recipes/barrier.h"
#include "client/recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

// How often a rank in resume_all checks that it still waits for the present life.
constexpr Duration kLifeCheckPeriod = std::chrono::seconds(5);

uint32_t in_range(int64_t number, uint32_t least, uint32_t most, std::string_view what) {
  if (number >= least && number <= most) return static_cast<uint32_t>(number);
  throw std::invalid_argument(fmt::format("{} is {}; give {} to {}", what, number, least, most));
}

void check_parts_of_life(const CheckpointSeries& series, const CheckpointRecord& state) {
  if (state.parts == 0 || state.parts == series.parts()) return;
  throw std::invalid_argument(
      fmt::format("the checkpoints {:?} have {} parts, not {}; only a resume that begins a new "
                  "life changes that",
                  series.name(), state.parts, series.parts()));
}

std::string barrier_of(const CheckpointSeries& series, uint64_t life) {
  return hidden_key(series.name(), fmt::format("life/{}", life));
}

// A rank may have gone further back, and then opened this life's barrier by its death. Any other
// later life must not hold a rank back, as its fellows may have returned and be waiting for it.
bool has_lost_its_base(const ModelLife& life, const CheckpointRecord& present) {
  return present.life.id != life.id && life.base.save != 0 && present.find(life.base) == nullptr;
}

}  // namespace

Checkpoints::Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep)
    : client_(client),
      series_(client, std::move(name), in_range(parts, 1, kMostParts, "parts")),
      keep_(in_range(keep, 0, kMostKept, "keep")) {
  check_name(series_.name(), "checkpoints");
  std::ignore = series_.read();  // Fails early if the store is closed or the record is damaged.
}

void Checkpoints::check_may_write() const {
  if (keep_ > 0 && !client_.is_read_only()) return;
  throw std::invalid_argument(
      "checkpoints that are opened with keep 0, through a read-only handle or in a snapshot, can "
      "only be read");
}

void Checkpoints::check_may_put(int64_t part) const {
  in_range(part, 0, series_.parts() - 1, "the part");
  check_may_write();
}

uint32_t Checkpoints::checked(int64_t part, const SavedStep& step) {
  const std::scoped_lock lock(told_mutex_);
  if (step.parts != series_.parts() && !told_parts_.contains(step.parts)) {
    throw std::invalid_argument(
        fmt::format("step {} of the checkpoints {:?} has {} parts, not {}; to read it, ask "
                    "parts_of(step) first",
                    step.id.number, series_.name(), step.parts, series_.parts()));
  }
  return in_range(part, 0, step.parts - 1, "the part");
}

ModelLife Checkpoints::new_life(Kind kind) {
  check_may_write();
  const CrewPtr crew = client_.crew();
  return {kind, client_.random(), crew->job(), crew->losses()};
}

// One write ends the earlier lives, fixes the step and discards the later ones. So no put of theirs
// can come between the calls of two of this life's processes, and no kill leaves half of that done.
Checkpoints::Record Checkpoints::begin(const ModelLife& next, int64_t at_most,
                                       absl::FunctionRef<bool(const CheckpointRecord&)> stays) {
  Record record = series_.read();
  series_.drop_broken_steps(record);
  series_.change(record, [&](CheckpointRecord& state) {
    if (state.life.job == next.job && stays(state)) return false;
    state.begin(next, series_.parts(), at_most);
    return true;
  });
  Record later = record;
  series_.erase_dropped(later);
  return record;
}

ModelLife Checkpoints::enter(const CheckpointRecord& state) {
  const ModelLife& life = state.life;
  if (life.base.save != 0 && state.find(life.base) == nullptr) {
    throw CallFailed(
        {Status::kConflict},
        fmt::format("this life of the checkpoints {:?} began from step {}, which is no "
                    "longer kept; start the model again, in a new life",
                    series_.name(), life.base.number));
  }
  write_in(life.id, /*is_alone=*/false);
  for (const SavedStep& step : state.steps) known_lives_.insert(step.life);
  return life;
}

void Checkpoints::write_in(uint64_t life, bool is_alone) {
  if (!writer_ || writer_->life() != life) {
    writer_ = std::make_shared<CheckpointWriter>(series_, keep_, life, is_alone);
  }
  resumed_life_ = life;
  awaited_life_ = 0;
  going_back_ = {};
  known_lives_ = {life};
  ranks_.clear();
}

// A process that comes late to a life that has gone back may find that life's own higher steps.
void Checkpoints::check_may_join(const CheckpointRecord& state, int64_t at_most) const {
  const ModelLife& life = state.life;
  const bool is_late = life.kind == Kind::kNumberedAtMost && resumed_life_ != life.id;
  if (!life.began_above(at_most) && (is_late || state.whole_steps_above(at_most) == 0)) return;
  throw std::invalid_argument(fmt::format(
      "life {} of the checkpoints {:?} has begun already, and has steps above {}; give all its "
      "processes the same at_most, or go back in a new life",
      life.number, series_.name(), at_most));
}

ModelLife Checkpoints::resume(int64_t number, int64_t at_most) {
  if (number < 0)
    throw std::invalid_argument(fmt::format("the life is {}; give 0 or more", number));
  const std::scoped_lock lock(mutex_);
  ModelLife next = new_life(at_most == kHighestStep ? Kind::kNumbered : Kind::kNumberedAtMost);
  next.number = number;
  const Record record = begin(
      next, at_most, [&](const CheckpointRecord& state) { return state.life.number >= number; });
  if (record->life.number != number || !record->life.is_numbered()) {
    throw CallFailed({Status::kConflict},
                     fmt::format("life {} of the checkpoints {:?} is over, as a later one has "
                                 "begun; a new start of the model needs a number above {}",
                                 number, series_.name(), record->life.number));
  }
  check_parts_of_life(series_, *record);
  check_may_join(*record, at_most);
  return enter(*record);
}

ModelLife Checkpoints::resume_once(int64_t number, int64_t at_most) {
  if (has_resumed_once_) {
    throw std::invalid_argument(
        "resume_member() names one life for each start of the member, and this handle has used it; "
        "to go back, exit with an error so that the member is restarted, or use resume_mpi()");
  }
  const ModelLife life = resume(number, at_most);
  has_resumed_once_ = true;
  return life;
}

// A process that is paused in this call may have been replaced, and its successor's steps stay.
ModelLife Checkpoints::begin_private_life(int64_t at_most) {
  const ModelLife next = new_life(Kind::kPrivate);
  const CheckpointRecord first = at_most == kHighestStep ? CheckpointRecord{} : *series_.read();
  const auto is_successors = [&](const SavedStep& step) {
    return step.is_whole && step.id.number > at_most && step.life != first.life.id &&
           first.find(step.id) == nullptr;
  };
  const auto stays = [&](const CheckpointRecord& state) {
    if (std::ranges::none_of(state.steps, is_successors)) return false;
    throw CallFailed({Status::kConflict},
                     fmt::format("another start of the model has resumed the checkpoints {:?} "
                                 "during this call, and has saved steps above {} since",
                                 series_.name(), at_most));
  };
  return begin(next, at_most, stays)->life;
}

ModelLife Checkpoints::resume_alone(int64_t at_most) {
  const std::scoped_lock lock(mutex_);
  const ModelLife life = begin_private_life(at_most);
  write_in(life.id, /*is_alone=*/true);
  return life;
}

void Checkpoints::join(uint64_t life) {
  const std::scoped_lock lock(mutex_);
  write_in(life, /*is_alone=*/false);
}

bool Checkpoints::is_gathering(const ModelLife& life) {
  // A reset may have taken the key that shows the barrier to be open.
  if (life.kind != Kind::kAllRanks || life.losses != client_.crew()->losses()) return false;
  return life.id == awaited_life_ ||
         !was_at_barrier(client_, barrier_of(series_, life.id)).has_value();
}

Checkpoints::GoingBack Checkpoints::lives_to_cut(int64_t at_most) {
  GoingBack going{at_most};
  const Record record = series_.read();
  std::vector<uint64_t> lives;  // The newest first.
  if (!is_gathering(record->life)) lives.push_back(record->life.id);
  for (const SavedStep& step : std::views::reverse(record->steps)) {
    if (lives.empty() || lives.back() != step.life) lives.push_back(step.life);
  }
  // A reset may have taken the attendance, but a handle that has resumed knows its own lives.
  const bool may_have_attended = resumed_life_ == 0 || client_.crew()->losses() == 0;
  bool has_resumed_since = false;
  for (const uint64_t life : lives) {
    std::optional<bool> has_attended = true;
    if (!has_resumed_since && !known_lives_.contains(life))
      has_attended = was_at_barrier(client_, barrier_of(series_, life));
    if (has_attended.value_or(may_have_attended)) going.lives.insert(life);
    has_resumed_since = has_attended.value_or(false);
  }
  return going;
}

// False if this rank must begin the next life. One that was paused before or in its call must not
// discard what the others have saved since they went back.
bool Checkpoints::may_meet_in(const CheckpointRecord& state) {
  const int64_t at_most = going_back_.at_most;
  bool has_old = false;
  bool has_new = false;
  for (const SavedStep& step : state.steps) {
    if (!step.is_whole || step.id.number <= at_most) continue;
    (going_back_.lives.contains(step.life) ? has_old : has_new) = true;
  }
  if (!has_old && !state.life.began_above(at_most) && is_gathering(state.life)) {
    if (state.parts == series_.parts()) return true;
    // The call that gave another number may have been abandoned. If not, it comes here next.
    if (std::exchange(awaited_life_, 0) == 0) return false;
    throw std::invalid_argument(
        fmt::format("another rank resumes the checkpoints {:?} with {} parts, and this one with "
                    "{}; give all ranks the same",
                    series_.name(), state.parts, series_.parts()));
  }
  if (!has_new) return false;
  throw CallFailed({Status::kConflict},
                   fmt::format("others have resumed the checkpoints {:?} without this rank, and "
                               "have saved steps above {} since; to keep those, resume again "
                               "without at_most",
                               series_.name(), at_most));
}

// The first rank to call begins a life, which tells the others by their puts. Its ranks are those
// that meet at its barrier. One that finds the barrier open, or is left out, begins the next life.
// So does one that must go back further, which makes the lowest `at_most` count.
std::optional<ModelLife> Checkpoints::resume_all(Time deadline, int64_t at_most) {
  check_may_write();
  const std::optional<Member> self = client_.member();
  if (!self) {
    throw std::invalid_argument(
        "resume_all() is for ranks, and this process is a guest; call resume_member(), "
        "resume_mpi() or resume_alone()");
  }
  const std::scoped_lock lock(mutex_);
  if (going_back_.at_most != at_most) going_back_ = lives_to_cut(at_most);
  while (true) {
    const Record record = begin(new_life(Kind::kAllRanks), at_most,
                                [&](const CheckpointRecord& state) { return may_meet_in(state); });
    awaited_life_ = record->life.id;
    auto met = pass_barrier(client_, barrier_of(series_, record->life.id),
                            std::min(deadline, client_.now() + kLifeCheckPeriod));
    const bool has_joined = met && std::ranges::binary_search(*met, self->rank) &&
                            !has_lost_its_base(record->life, *series_.read());
    if (met) awaited_life_ = 0;
    if (has_joined) {
      const ModelLife life = enter(*record);
      ranks_ = std::move(*met);
      return life;
    }
    if (client_.now() >= deadline) return std::nullopt;
  }
}

std::vector<Rank> Checkpoints::ranks() {
  const std::scoped_lock lock(mutex_);
  return ranks_;
}

bool Checkpoints::has_resumed_since(uint64_t life) const {
  const uint64_t resumed = resumed_life_;
  return resumed != 0 && resumed != life;
}

void Checkpoints::put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements) {
  put(*writer_for(step, part), step, part, shape, elements);
}

std::shared_ptr<CheckpointWriter> Checkpoints::writer_for(int64_t step, int64_t part) {
  check_may_put(part);
  const std::scoped_lock lock(mutex_);
  if (!writer_) begin_by_put(step);
  return writer_;
}

void Checkpoints::put(CheckpointWriter& writer, int64_t step, int64_t part, const ArrayShape& shape,
                      const char* elements) {
  try {
    writer.put(step, static_cast<uint32_t>(part), shape, elements);
  } catch (const CallFailed& failed) {
    if (failed.outcome.status == Status::kConflict) refused_life_ = writer.life();
    throw;
  }
}

void Checkpoints::give_up(int64_t step) {
  check_may_write();
  const auto is_it = [step, life = resumed_life_.load()](const SavedStep& save) {
    return !save.is_whole && save.id.number == step && save.life == life;
  };
  Record record = series_.read();
  series_.change(record, [&](CheckpointRecord& state) {
    if (std::ranges::none_of(state.steps, is_it)) return false;
    state.drop_if(is_it);
    return true;
  });
  series_.erase_dropped(record);
}

// A step of one part cannot mix two lives, so its writer need not resume.
void Checkpoints::begin_by_put(int64_t step) {
  Record record = series_.read();
  ModelLife next = new_life(Kind::kFirstPut);
  if (own_life_ == 0) own_life_ = next.id;
  next.id = own_life_;
  series_.change(record, [&](CheckpointRecord& state) {
    if (state.life.id == next.id) return false;
    if (state.life.job == next.job && state.life.kind != Kind::kFirstPut) {
      refuse_part(series_, "the model has resumed without this handle; resume before a put");
    }
    if (series_.parts() > 1) {
      throw std::invalid_argument(fmt::format(
          "the checkpoints {:?} have several parts, so each writer must resume before it puts. In "
          "place of latest(), call resume_all() in every rank, resume_mpi() over a communicator, "
          "resume_member() under `holdfast launch`, or resume_alone() in the only writer",
          series_.name()));
    }
    check_parts_of_life(series_, state);
    if (seen_life_.value_or(state.life.id) != state.life.id) {
      refuse_part(series_,
                  "another writer has begun since this one called latest(); go on from the step "
                  "that latest() gives now");
    }
    state.begin(next, series_.parts(), kHighestStep);
    state.life.base = seen_step_.value_or(state.life.base);
    check_goes_forward(series_, state, step);  // Such a put replaces no writer.
    return true;
  });
  seen_life_ = next.id;
  writer_ = std::make_shared<CheckpointWriter>(series_, keep_, std::exchange(own_life_, 0),
                                               /*is_alone=*/true);
}

Checkpoints::Record Checkpoints::read_without_broken_steps() {
  Record record = series_.read();
  if (!client_.is_read_only()) series_.drop_broken_steps(record);
  return record;
}

// A reset may have taken parts and left the record.
bool Checkpoints::is_readable(const SavedStep& step) {
  const bool is_in_doubt = client_.is_read_only() && step.losses != client_.crew()->losses();
  return !is_in_doubt || series_.has_all_parts(step);
}

std::vector<int64_t> Checkpoints::steps() {
  const Record record = read_without_broken_steps();
  std::vector<int64_t> numbers;
  for (const SavedStep& step : record->steps) {
    if (step.is_whole && is_readable(step)) numbers.push_back(step.id.number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::optional<int64_t> Checkpoints::latest() {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (series_.parts() == 1) lock.lock();
  const Record record = read_without_broken_steps();
  if (lock && resumed_life_ == 0) {
    // A first put takes over from this life, and from no later one. A replaced writer may only be
    // polling, so it starts afresh only once it has been refused, or has also read a step.
    seen_life_ = record->life.id;
    const SavedStep* newest = record->newest_whole();
    seen_step_ = newest != nullptr ? newest->id : StepId{};
    if (writer_ && writer_->life() == refused_life_) writer_.reset();
  }
  CheckpointRecord state = *record;
  while (const SavedStep* step = state.newest_whole()) {
    if (is_readable(*step)) return step->id.number;
    state.drop(step->id);
  }
  return std::nullopt;
}

void Checkpoints::forget_replaced_writer() {
  const std::scoped_lock lock(mutex_);
  if (resumed_life_ == 0 && writer_ && writer_->life() != seen_life_) writer_.reset();
}

std::optional<uint32_t> Checkpoints::parts_of(int64_t step) {
  const Record record = series_.read();
  const SavedStep* found = record->whole(step);
  if (found == nullptr) return std::nullopt;
  const std::scoped_lock lock(told_mutex_);
  told_parts_.insert(found->parts);
  return found->parts;
}

Version Checkpoints::get(int64_t step, int64_t part, const ArrayRead& array) {
  return read_part(step, part,
                   [&](const std::string& key) { return get_unnamed_array(client_, key, array); });
}

Version Checkpoints::get(int64_t step, int64_t part, std::string_view field,
                         const ArrayRead& array) {
  return read_part(step, part,
                   [&](const std::string& key) { return field_reader_.get(key, field, array); });
}

Checkpoints::Listing Checkpoints::fields(int64_t step, int64_t part) {
  Listing listing;
  const Version version = read_part(step, part, [&](const std::string& key) {
    listing.put = hash_of(key) >> 1 | 1;
    return field_reader_.list(key, listing.fields);
  });
  return version != 0 ? listing : Listing{};
}

Version Checkpoints::get_fields(int64_t step, int64_t part, FieldPacker& fields) {
  constexpr int kLeastTries = 4;
  const Time deadline =
      client_.now() + std::max<Duration>(std::chrono::seconds(5), client_.patience());
  int tries = 0;
  return read_part(step, part, [&](const std::string& key) {
    if (tries >= kLeastTries && client_.now() > deadline) {
      throw CallFailed(
          {Status::kUnavailable},
          fmt::format("step {} was saved again {} times while its fields were being read; repeat "
                      "the call, or give each save a step of its own",
                      step, tries));
    }
    ++tries;
    return fields.fetch(client_, key);
  });
}

Version Checkpoints::read_part(int64_t step, int64_t part,
                               absl::FunctionRef<Version(const std::string& key)> read) {
  in_range(part, 0, kMostParts - 1, "the part");
  // The step may be dropped, or saved again, between the two reads.
  for (StepId tried;;) {
    const Record record = series_.read();
    const SavedStep* found = record->whole(step);
    if (found == nullptr) return 0;
    const uint32_t index = checked(part, *found);
    if (found->id == tried) {
      throw_missing(
          fmt::format("part {} of step {} of the checkpoints {:?}", part, step, series_.name()));
    }
    tried = found->id;
    try {
      const Version version = read(series_.key_of(found->key_of(index), index));
      if (version == 0) continue;
      if (series_.parts() == 1 && keep_ > 0) forget_replaced_writer();
      return version;
    } catch (const CallFailed& failed) {
      if (!failed.outcome.is_lost || series_.read()->find(tried) != nullptr) throw;
    }
  }
}

}  // namespace holdfast::core
