#include "recipes/checkpoint_record.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <iterator>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Snapshots hold records of this form. A run was what a life is now, and named the parts' keys.
struct FirstCheckpointFormat {
  struct Step {
    int64_t number = 0;
    uint64_t run = 0;
    std::vector<uint32_t> parts;
    bool is_whole = false;
    HOLDFAST_FIELDS(number, run, parts, is_whole)
  };
  struct RunWriter {
    uint32_t part = 0;
    uint64_t handle = 0;
    uint64_t ticket = 0;
    Owner owner;
    HOLDFAST_FIELDS(part, handle, ticket, owner)
  };

  uint32_t parts = 0;
  uint64_t run = 0;
  uint64_t tickets_before = 0;
  uint64_t restarts_before = 0;
  std::vector<RunWriter> writers;
  std::vector<Step> steps;
  std::vector<Step> dropped;
  HOLDFAST_FIELDS(parts, run, tickets_before, restarts_before, writers, steps, dropped)
};

void drop_steps(CheckpointRecord& record, absl::FunctionRef<bool(const SavedStep&)> goes) {
  std::ranges::copy_if(record.steps, std::back_inserter(record.dropped), goes);
  std::erase_if(record.steps, goes);
}

// A put that is under way may still write any key of a save. So a save that loses a part, or a
// part's writer, is dropped, and the parts that stay move to a new one.
void drop_parts(CheckpointRecord& record, uint64_t random,
                absl::FunctionRef<bool(int64_t number, const SavedStep::Part&)> goes) {
  std::vector<SavedStep> steps;
  for (SavedStep& old : std::exchange(record.steps, {})) {
    if (old.is_whole) {
      steps.push_back(std::move(old));
      continue;
    }
    SavedStep kept{.id = {old.id.number, old.id.save + random},
                   .losses = old.losses,
                   .put_after_poll = old.put_after_poll};
    for (SavedStep::Part& part : old.parts) {
      if (goes(old.id.number, part)) continue;
      kept.parts.push_back({part.index, old.save_of(part.index), part.stale_mark});
      part.save = CheckpointRecord::kMoved;
    }
    if (!kept.parts.empty()) steps.push_back(std::move(kept));
    record.dropped.push_back(std::move(old));
  }
  record.steps = std::move(steps);
}

}  // namespace

const SavedStep::Part* SavedStep::find(uint32_t index) const {
  const auto found = std::ranges::find(parts, index, &Part::index);
  return found != parts.end() ? &*found : nullptr;
}

bool SavedStep::has_stale_part() const {
  return !is_whole &&
         std::ranges::any_of(parts, [](const Part& part) { return part.stale_mark != 0; });
}

uint64_t SavedStep::save_of(uint32_t index) const {
  const Part* part = find(index);
  return part != nullptr && part->save != 0 ? part->save : id.save;
}

// Its writers are of another job, so only its whole steps carry on.
std::optional<CheckpointRecord> CheckpointRecord::from_first_format(const Value& value) {
  const auto old = decode_value<FirstCheckpointFormat>(value);
  if (!old) return std::nullopt;
  CheckpointRecord record{.parts = old->parts};
  for (const auto& step : old->steps) {
    (step.is_whole ? record.steps : record.dropped)
        .push_back({.id = {step.number, step.run}, .is_whole = step.is_whole});
  }
  for (const auto& step : old->dropped) record.dropped.push_back({{step.number, step.run}});
  return record;
}

const SavedStep* CheckpointRecord::find(StepId id) const {
  const auto found = std::ranges::find(steps, id, &SavedStep::id);
  return found != steps.end() ? &*found : nullptr;
}

SavedStep* CheckpointRecord::find(StepId id) {
  const auto found = std::ranges::find(steps, id, &SavedStep::id);
  return found != steps.end() ? &*found : nullptr;
}

const SavedStep* CheckpointRecord::whole(int64_t number) const {
  const auto found = std::ranges::find_if(
      steps, [&](const SavedStep& step) { return step.is_whole && step.id.number == number; });
  return found != steps.end() ? &*found : nullptr;
}

const SavedStep* CheckpointRecord::newest_whole() const {
  const SavedStep* newest = nullptr;
  for (const SavedStep& step : steps) {
    if (step.is_whole && (newest == nullptr || step.id.number > newest->id.number)) newest = &step;
  }
  return newest;
}

const SavedStep* CheckpointRecord::unfinished(int64_t number) const {
  const auto found = std::ranges::find_if(
      steps, [&](const SavedStep& step) { return !step.is_whole && step.id.number == number; });
  return found != steps.end() ? &*found : nullptr;
}

const SavedStep* CheckpointRecord::lacking(int64_t number, uint32_t part) const {
  const SavedStep* first = unfinished(number);
  const auto found = std::ranges::find_if(steps, [&](const SavedStep& step) {
    return !step.is_whole && step.id.number == number && step.find(part) == nullptr &&
           (&step == first || (step.id.save & kBeginnerMask) == part);
  });
  return found != steps.end() ? &*found : nullptr;
}

const SavedStep* CheckpointRecord::holder_of(StepId id, uint32_t part) const {
  const auto found = std::ranges::find_if(steps, [&](const SavedStep& step) {
    return step.id.number == id.number && (step.is_whole || step.find(part) != nullptr) &&
           step.save_of(part) == id.save;
  });
  return found != steps.end() ? &*found : nullptr;
}

// A handle that resumes for a second time may do so together with those that have called `latest`
// since their puts. It may also just have looked twice, so that needs another sign.
std::optional<PartWriters::Handles> CheckpointRecord::in_the_way(const PartWriter& newcomer,
                                                                 uint32_t part) const {
  std::optional<PartWriters::Handles> earlier = writers.in_the_way(newcomer, part);
  if (earlier != PartWriters::Handles{} || writers.find(newcomer.handle) != nullptr ||
      !newcomer.look.follows_another || !has_stale_parts()) {
    return earlier;
  }
  return writers.gone_back_with(newcomer);
}

// A life's puts all come after its looks. A writer that had joined before may be of it only if the
// look that it resumed with was taken for a poll.
bool CheckpointRecord::may_be_fellows(const PartWriters::Handles& handles, Moment look,
                                      std::optional<int64_t> number,
                                      const PartWriter* rival) const {
  return std::ranges::any_of(steps, [&](const SavedStep& step) {
    if (step.is_whole || number.value_or(step.id.number) != step.id.number) return false;
    return std::ranges::any_of(step.parts, [&](const SavedStep::Part& part) {
      const PartWriter* writer = writers.writer_of(part.index);
      if (writer == nullptr || writer == rival ||
          !std::ranges::binary_search(handles, writer->handle))
        return false;
      const bool is_older =
          writers.are_established() || (rival != nullptr && writer->look.at < rival->look.at);
      if (!is_older && writer->joined >= look) return true;
      return step.put_after_poll > look;
    });
  });
}

uint64_t CheckpointRecord::handle_of(uint32_t part) const {
  if (life) return part < named_writers.size() ? named_writers[part] : 0;
  const PartWriter* writer = writers.writer_of(part);
  return writer != nullptr ? writer->handle : 0;
}

bool CheckpointRecord::has_writer(uint64_t handle) const {
  return std::ranges::count(named_writers, handle) > 0 || writers.find(handle) != nullptr;
}

bool CheckpointRecord::has_stale_parts() const {
  return std::ranges::any_of(steps, &SavedStep::has_stale_part);
}

size_t CheckpointRecord::polled_parts(Moment moment) const {
  size_t count = 0;
  for (const SavedStep& step : steps) {
    if (!step.is_whole && step.put_after_poll == moment) count += step.parts.size();
  }
  return count;
}

bool CheckpointRecord::has_polled_part_since(const ResumeLook& look) const {
  return look.polled_parts && polled_parts(look.at) > *look.polled_parts;
}

bool CheckpointRecord::may_be_rolled_back(std::optional<int64_t> number) const {
  return std::ranges::any_of(steps, [&](const SavedStep& step) {
    return number.value_or(step.id.number) == step.id.number && !step.put_after_poll &&
           step.has_stale_part();
  });
}

void CheckpointRecord::begin_save(int64_t number, uint32_t part, uint64_t random, uint64_t losses) {
  steps.push_back({.id = {number, (random & ~kBeginnerMask) | part}, .losses = losses});
}

void CheckpointRecord::drop(StepId id) {
  drop_steps(*this, [&](const SavedStep& step) { return step.id == id; });
}

void CheckpointRecord::end_life() {
  life.reset();
  named_writers.clear();
  writers = {};
  drop_steps(*this, [](const SavedStep& step) { return !step.is_whole; });
}

void CheckpointRecord::begin(NamedLife next) {
  end_life();
  if (const SavedStep* newest = newest_whole()) next.base = newest->id;
  const NamedLife longest{INT64_MIN, {UINT32_MAX}, UINT64_MAX, {INT64_MIN, UINT64_MAX}};
  next.padding.resize(encoded_size(longest) - encoded_size(next));
  life = std::move(next);
}

void CheckpointRecord::replace(const PartWriters::Handles& handles, uint64_t random) {
  const std::vector<uint32_t> theirs = writers.parts_of(handles);
  writers.remove(handles, parts);
  drop_parts(*this, random, [&](int64_t, const SavedStep::Part& part) {
    return std::ranges::binary_search(theirs, part.index);
  });
}

// A survivor whose look passed for a poll is about to lose its part. Its new fellows took their
// tickets before that put, and would find nothing to discard, so they are replaced with it.
void CheckpointRecord::outdate_fellows_of_pollers() {
  for (const SavedStep& step : steps) {
    if (writers.are_established() && !step.is_whole && step.put_after_poll)
      writers.outdate(Moment::of_ticket(step.put_after_poll->tickets()));
  }
}

void CheckpointRecord::replace_doubted(PartWriters::Handles doubted, uint64_t handle,
                                       int64_t number, uint64_t random) {
  if (!std::ranges::binary_search(doubted, handle) &&
      may_be_fellows(doubted, writers.find(handle)->look.at, number)) {
    doubted.insert(std::ranges::upper_bound(doubted, handle), handle);
  }
  if (doubted.size() > 1 && std::ranges::binary_search(doubted, handle) &&
      !writers.are_established() && has_stale_parts())
    writers.note_refused_pollers();
  outdate_fellows_of_pollers();
  // The same holds for a writer that goes with this handle, and may be of a later life.
  std::optional<Moment> fellows;
  if (!writers.are_established() && std::ranges::binary_search(doubted, handle))
    fellows = writers.last_join_of_newer(doubted, handle);
  replace(doubted, random);
  if (fellows) writers.outdate(Moment::of_ticket(fellows->tickets()));
  writers.note_doubted(std::move(doubted));
}

bool CheckpointRecord::drop_stale_part(int64_t number, uint32_t part, uint64_t random) {
  const bool is_stale = std::ranges::any_of(steps, [&](const SavedStep& step) {
    const SavedStep::Part* stored = step.find(part);
    return !step.is_whole && step.id.number == number && stored != nullptr &&
           stored->stale_mark != 0;
  });
  if (!is_stale) return false;
  drop_parts(*this, random, [&](int64_t of_step, const SavedStep::Part& each) {
    return of_step == number && each.index == part;
  });
  return true;
}

// A part that is put again before its step is whole takes the place of the first, but only once it
// is stored. Its own save goes, and takes the first with it.
SavedStep& CheckpointRecord::add_part(StepId id, uint32_t part) {
  const StepId kept = unfinished(id.number)->id;
  SavedStep& step = *find(kept);
  if (kept == id) {
    step.parts.push_back({part});
    return step;
  }
  // The save that had the first may have become whole meanwhile.
  find(id)->parts.push_back({part, step.find(part) != nullptr ? step.save_of(part) : kMoved});
  std::erase_if(step.parts, [&](const SavedStep::Part& first) { return first.index == part; });
  step.parts.push_back({part, id.save});
  drop(id);
  return *find(kept);
}

bool CheckpointRecord::has_stale_part(int64_t number, uint64_t mark) const {
  return std::ranges::any_of(steps, [&](const SavedStep& step) {
    return !step.is_whole && step.id.number == number &&
           std::ranges::count(step.parts, mark, &SavedStep::Part::stale_mark) > 0;
  });
}

bool CheckpointRecord::is_only_stale_part(int64_t number, uint32_t part) const {
  return std::ranges::all_of(steps, [&](const SavedStep& step) {
    return step.is_whole || std::ranges::all_of(step.parts, [&](const SavedStep::Part& each) {
             return each.stale_mark == 0 || (step.id.number == number && each.index == part);
           });
  });
}

bool CheckpointRecord::lacks_only_parts_of(int64_t number, uint64_t handle) const {
  const SavedStep* step = unfinished(number);
  if (step == nullptr) return false;
  const auto is_missing = [&](uint32_t part) { return step->find(part) == nullptr; };
  return step->parts.size() + std::ranges::count_if(writers.parts_of({handle}), is_missing) ==
         parts;
}

bool CheckpointRecord::mark_stale(uint64_t handle, uint64_t mark) {
  const std::vector<uint32_t> own = writers.parts_of({handle});
  bool has_changed = false;
  for (SavedStep& step : steps) {
    for (SavedStep::Part& part : step.parts) {
      if (step.is_whole || !std::ranges::binary_search(own, part.index)) continue;
      has_changed |= std::exchange(part.stale_mark, mark) != mark;
    }
  }
  return has_changed;
}

void CheckpointRecord::make_whole(StepId id, uint32_t keep) {
  drop_steps(*this,
             [&](const SavedStep& step) { return step.is_whole && step.id.number == id.number; });
  SavedStep& made = *find(id);
  made.is_whole = true;
  std::erase_if(made.parts, [](const SavedStep::Part& part) { return part.save == 0; });
  if (!life) writers.note_whole_step();

  std::vector<int64_t> numbers;
  for (const SavedStep& step : steps) {
    if (step.is_whole) numbers.push_back(step.id.number);
  }
  if (numbers.size() < keep) return;
  std::ranges::sort(numbers, std::greater());
  drop_steps(*this, [&](const SavedStep& step) { return step.id.number < numbers[keep - 1]; });
}

}  // namespace holdfast::core
