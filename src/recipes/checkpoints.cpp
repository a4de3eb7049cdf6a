// Opening, resuming and reading checkpoints. checkpoints_put.cpp has the writing.
#include "recipes/checkpoints.h"

#include <algorithm>

#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

uint32_t in_range(int64_t number, uint32_t least, uint32_t most, std::string_view what) {
  if (number >= least && number <= most) return static_cast<uint32_t>(number);
  throw std::invalid_argument(fmt::format("{} is {}; give {} to {}", what, number, least, most));
}

}  // namespace

Checkpoints::Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep)
    : client_(client),
      name_(std::move(name)),
      parts_(in_range(parts, 1, kMostParts, "parts")),
      keep_(in_range(keep, 0, kMostParts, "keep")) {
  check_name(name_, "checkpoints");
  const Record record = read();
  if (may_write()) note_opened(record);
}

Checkpoints::~Checkpoints() {
  if (may_write()) client_.idle_looks().note_gone(name_);
  if (!has_joined_ && !is_refused_) client_.idle_looks().leave(name_, idle_);
}

bool Checkpoints::unless_full(absl::FunctionRef<void()> write) {
  try {
    write();
    return true;
  } catch (const CallFailed& failed) {
    if (failed.outcome.status != Status::kFull) throw;
    return false;
  }
}

void Checkpoints::check_may_write() const {
  if (may_write()) return;
  throw std::invalid_argument(
      "checkpoints that are opened with keep 0, or in a snapshot, can only be read");
}

Checkpoints::Record Checkpoints::read() {
  Record record(client_, hidden_key(name_, "steps"));
  if (const uint32_t parts = record.read().parts; parts != 0 && parts != parts_) {
    throw std::invalid_argument(
        fmt::format("the checkpoints {:?} have {} parts, not {}", name_, parts, parts_));
  }
  return record;
}

uint32_t Checkpoints::checked(int64_t part) const {
  if (part >= 0 && part < parts_) return static_cast<uint32_t>(part);
  throw std::invalid_argument(fmt::format("the part is {}; give 0 to {}", part, parts_ - 1));
}

std::string Checkpoints::key_of(StepId id, uint32_t part) const {
  return hidden_key(name_, fmt::format("part/{}/{}/{}", id.save, id.number, part));
}

// One write ends the earlier lives and fixes the step. So no put of theirs can come between the
// calls of two of this life's processes.
std::optional<int64_t> Checkpoints::resume(int64_t life) {
  check_may_write();
  if (life < 0) throw std::invalid_argument(fmt::format("the life is {}; give 0 or more", life));
  const std::scoped_lock lock(mutex_);
  Record record = read();
  drop_broken_steps(record);
  const NamedLife next{life, client_.crew()->job(), client_.random() | 1};
  record.update([&](CheckpointRecord& state) {
    if (state.is_named_in(next.job) && state.life->number >= life) return false;
    state.begin(next);
    return true;
  });
  const NamedLife present = *record->life;
  if (present.number != life || (present.base.save != 0 && record->find(present.base) == nullptr)) {
    throw CallFailed({Status::kConflict},
                     fmt::format("the checkpoints {:?} cannot resume life {}, as life {} has gone "
                                 "further; give each start of the model a higher number",
                                 name_, life, present.number));
  }
  if (std::exchange(life_, present.id) != present.id) resume_as({}, nullptr);
  is_refused_ = false;
  erase_dropped(record);
  return present.base.save != 0 ? std::optional(present.base.number) : std::nullopt;
}

std::optional<int64_t> Checkpoints::latest() {
  const std::scoped_lock lock(mutex_);
  Record record = read();
  const StepId base = newest_intact(record);
  if (may_write() && life_ == 0 && !record->is_named_in(client_.crew()->job())) look(record, base);
  return base.save != 0 ? std::optional(base.number) : std::nullopt;
}

// A reset may have taken parts and left the record. A snapshot does not say if there was one.
StepId Checkpoints::newest_intact(Record& record) {
  if (!client_.is_snapshot()) drop_broken_steps(record);
  CheckpointRecord state = *record;
  while (const SavedStep* step = state.newest_whole()) {
    if (!client_.is_snapshot() || has_all_parts(*step)) return step->id;
    state.drop(step->id);
  }
  return {};
}

void Checkpoints::drop_broken_steps(Record& record) {
  const uint64_t losses = *(losses_ = client_.crew()->losses());
  std::vector<StepId> checked;
  while (true) {
    const auto next = std::ranges::find_if(record->steps, [&](const SavedStep& step) {
      return step.is_whole && step.losses != losses && std::ranges::count(checked, step.id) == 0;
    });
    if (next == record->steps.end()) return;
    const StepId id = checked.emplace_back(next->id);
    const bool is_intact = has_all_parts(*next);
    const auto note = [&] {
      record.update([&](CheckpointRecord& state) {
        SavedStep* step = state.find(id);
        if (step == nullptr || (is_intact && step->losses == losses)) return false;
        if (is_intact) step->losses = losses;
        if (!is_intact) state.drop(id);
        return true;
      });
    };
    is_intact ? void(unless_full(note)) : note();
  }
}

bool Checkpoints::has_all_parts(const SavedStep& step) {
  for (uint32_t part = 0; part < parts_; ++part) {
    if (!is_intact(client_, key_of({step.id.number, step.save_of(part)}, part))) return false;
  }
  return true;
}

void Checkpoints::resume_as(const ResumeLook& look, Client::NextBarrier next_barrier) {
  look_ = look;
  next_barrier_ = std::move(next_barrier);
  handle_ = client_.random();
  has_joined_ = is_refused_ = follows_look_ = false;
  read_parts_.clear();
  revisit_.reset();
  highest_put_.clear();
}

Version Checkpoints::get(int64_t step, int64_t part, const ArrayRead& array) {
  const uint32_t index = checked(part);
  // The step may be dropped, or saved again, between the two reads.
  for (StepId tried;;) {
    Record record = read();
    if (record->whole(step) == nullptr) return 0;
    const SavedStep found = *record->whole(step);
    if (found.id == tried) {
      throw_missing(fmt::format("part {} of step {} of the checkpoints {:?}", part, step, name_));
    }
    tried = found.id;
    try {
      const Version version =
          get_array(client_, key_of({step, found.save_of(index)}, index), array);
      if (version == 0) continue;
      note_read(record, found, index);
      return version;
    } catch (const CallFailed& failed) {
      if (!failed.outcome.is_lost || read()->find(tried) != nullptr) throw;
    }
  }
}

}  // namespace holdfast::core
