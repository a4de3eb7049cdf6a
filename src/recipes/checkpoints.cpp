#include "recipes/checkpoints.h"

#include <algorithm>

#include "recipes/barrier.h"
#include "recipes/hidden_keys.h"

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

// One write ends the earlier lives and fixes the step. So no put of theirs can come between the
// calls of two of this life's processes.
Checkpoints::Record Checkpoints::begin(const ModelLife& next,
                                       absl::FunctionRef<bool(const ModelLife&)> stays) {
  Record record = series_.read();
  series_.drop_broken_steps(record);
  series_.change(record, [&](CheckpointRecord& state) {
    if (state.life.job == next.job && stays(state.life)) return false;
    state.begin(next, series_.parts());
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
  return life;
}

void Checkpoints::write_in(uint64_t life, bool is_alone) {
  if (!writer_ || writer_->life() != life) {
    writer_ = std::make_shared<CheckpointWriter>(series_, keep_, life, is_alone);
  }
  resumed_life_ = life;
  awaited_life_ = 0;
  ranks_.clear();
}

ModelLife Checkpoints::resume(int64_t number) {
  if (number < 0)
    throw std::invalid_argument(fmt::format("the life is {}; give 0 or more", number));
  const std::scoped_lock lock(mutex_);
  ModelLife next = new_life(Kind::kNumbered);
  next.number = number;
  const Record record = begin(next, [&](const ModelLife& life) { return life.number >= number; });
  if (record->life.number != number || record->life.kind != Kind::kNumbered) {
    throw CallFailed({Status::kConflict},
                     fmt::format("life {} of the checkpoints {:?} is over, as a later one has "
                                 "begun; a new start of the model needs a number above {}",
                                 number, series_.name(), record->life.number));
  }
  check_parts_of_life(series_, *record);
  return enter(*record);
}

ModelLife Checkpoints::resume_once(int64_t number) {
  if (has_resumed_once_) {
    throw std::invalid_argument(
        "resume_member() names one life for each start of the member, and this handle has used it; "
        "to go back, exit with an error so that the member is restarted, or use resume_mpi()");
  }
  const ModelLife life = resume(number);
  has_resumed_once_ = true;
  return life;
}

ModelLife Checkpoints::begin_private_life() {
  return begin(new_life(Kind::kPrivate), [](const ModelLife&) { return false; })->life;
}

ModelLife Checkpoints::resume_alone() {
  const std::scoped_lock lock(mutex_);
  const ModelLife life = begin_private_life();
  write_in(life.id, /*is_alone=*/true);
  return life;
}

void Checkpoints::join(uint64_t life) {
  const std::scoped_lock lock(mutex_);
  write_in(life, /*is_alone=*/false);
}

// The first rank to call begins a life, which tells the others by their puts. Its ranks are those
// that meet at its barrier. One that finds the barrier open, or is left out, begins the next life.
std::optional<ModelLife> Checkpoints::resume_all(Time deadline) {
  check_may_write();
  const std::optional<Member> self = client_.member();
  if (!self) {
    throw std::invalid_argument(
        "resume_all() is for ranks, and this process is a guest; call resume_member(), "
        "resume_mpi() or resume_alone()");
  }
  const std::scoped_lock lock(mutex_);
  const auto barrier_of = [&](const ModelLife& life) {
    return hidden_key(series_.name(), fmt::format("life/{}", life.id));
  };
  while (true) {
    const auto is_gathering = [&](const ModelLife& life) {
      // A reset may have taken the key that shows the barrier to be open.
      if (life.kind != Kind::kAllRanks || life.losses != client_.crew()->losses()) return false;
      return life.id == awaited_life_ || !has_barrier_opened(client_, barrier_of(life));
    };
    const Record record = begin(new_life(Kind::kAllRanks), is_gathering);
    check_parts_of_life(series_, *record);
    awaited_life_ = record->life.id;
    auto met = pass_barrier(client_, barrier_of(record->life),
                            std::min(deadline, client_.now() + kLifeCheckPeriod));
    if (met) awaited_life_ = 0;
    if (met && std::ranges::binary_search(*met, self->rank)) {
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
  put(*writer_for(part), step, part, shape, elements);
}

std::shared_ptr<CheckpointWriter> Checkpoints::writer_for(int64_t part) {
  check_may_put(part);
  const std::scoped_lock lock(mutex_);
  if (!writer_) begin_by_put();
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

// A step of one part cannot mix two lives, so its writer need not resume.
void Checkpoints::begin_by_put() {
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
    state.begin(next, series_.parts());
    return true;
  });
  seen_life_ = next.id;
  writer_ = std::make_shared<CheckpointWriter>(series_, keep_, std::exchange(own_life_, 0),
                                               /*is_alone=*/true);
}

std::optional<int64_t> Checkpoints::latest() {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (series_.parts() == 1) lock.lock();
  Record record = series_.read();
  if (!client_.is_read_only()) series_.drop_broken_steps(record);
  if (lock && resumed_life_ == 0) {
    // A first put takes over from this life, and from no later one. A replaced writer may only be
    // polling, so it starts afresh only once it has been refused, or has also read a step.
    seen_life_ = record->life.id;
    if (writer_ && writer_->life() == refused_life_) writer_.reset();
  }
  // A reset may have taken parts and left the record. A snapshot does not say if there was one.
  CheckpointRecord state = *record;
  while (const SavedStep* step = state.newest_whole()) {
    const bool is_in_doubt = client_.is_snapshot() ||
                             (client_.is_read_only() && step->losses != client_.crew()->losses());
    if (!is_in_doubt || series_.has_all_parts(*step)) return step->id.number;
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
