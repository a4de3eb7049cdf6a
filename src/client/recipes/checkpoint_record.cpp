#include "client/recipes/checkpoint_record.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostGivenUpSaves = 8;
// More than a new life or a whole step can add, and short enough for a length of one byte.
constexpr size_t kRecordPaddingBytes = 96;

const SavedStep* first_save(const std::vector<SavedStep>& steps,
                            absl::FunctionRef<bool(const SavedStep&)> is_it) {
  const auto found = std::ranges::find_if(steps, is_it);
  return found != steps.end() ? &*found : nullptr;
}

}  // namespace

StepId SavedStep::key_of(uint32_t part) const {
  const auto found = std::ranges::lower_bound(replaced, part, {}, &Replaced::part);
  return {id.number, found != replaced.end() && found->part == part ? found->save : id.save};
}

const SavedStep* CheckpointRecord::find(StepId id) const {
  return first_save(steps, [&](const SavedStep& step) { return step.id == id; });
}

SavedStep* CheckpointRecord::find(StepId id) {
  const auto found = std::ranges::find(steps, id, &SavedStep::id);
  return found != steps.end() ? &*found : nullptr;
}

const SavedStep* CheckpointRecord::whole(int64_t number) const {
  return first_save(
      steps, [&](const SavedStep& step) { return step.is_whole && step.id.number == number; });
}

const SavedStep* CheckpointRecord::newest_whole() const {
  const SavedStep* newest = nullptr;
  for (const SavedStep& step : steps) {
    if (step.is_whole && (newest == nullptr || step.id.number > newest->id.number)) newest = &step;
  }
  return newest;
}

const SavedStep* CheckpointRecord::unfinished(int64_t number) const {
  return first_save(steps, [&](const SavedStep& step) {
    return step.is_unfinished() && step.id.number == number;
  });
}

size_t CheckpointRecord::whole_steps_above(int64_t number) const {
  return std::ranges::count_if(
      steps, [&](const SavedStep& step) { return step.is_whole && step.id.number > number; });
}

std::optional<bool> CheckpointRecord::ended_whole(StepId id) const {
  const auto is_it = [&](const SavedStep& step) { return step.id == id && !step.only_part; };
  const SavedStep* save = first_save(dropped, is_it);
  if (save == nullptr) save = first_save(given_up, is_it);
  return save != nullptr ? std::optional(save->is_whole) : std::nullopt;
}

const SavedStep* CheckpointRecord::holder_of(StepId key, uint32_t part) const {
  return first_save(
      steps, [&](const SavedStep& step) { return !step.only_part && step.key_of(part) == key; });
}

void CheckpointRecord::drop_if(absl::FunctionRef<bool(const SavedStep&)> goes) {
  std::ranges::copy_if(steps, std::back_inserter(dropped), goes);
  std::erase_if(steps, goes);
}

void CheckpointRecord::drop(StepId id) {
  drop_if([&](const SavedStep& step) { return step.id == id; });
}

void CheckpointRecord::begin(ModelLife next, uint32_t its_parts, int64_t at_most) {
  drop_if([&](const SavedStep& step) { return !step.is_whole || step.id.number > at_most; });
  if (const SavedStep* newest = newest_whole()) next.base = newest->id;
  if (life.job == next.job) next.number = std::max(next.number, life.number);
  const bool has_unlisted =
      std::erase_if(given_up, std::mem_fn(&SavedStep::stands_for_unlisted)) > 0;
  if (has_unlisted || life.losses != next.losses) dropped.emplace_back();
  life = next;
  parts = its_parts;
}

void CheckpointRecord::replace_part(StepId key, uint64_t new_save) {
  SavedStep listed = *find(key);
  std::erase_if(steps, [&](const SavedStep& step) { return step.id == key; });
  const uint32_t part = listed.only_part.value();
  if (unfinished(key.number) == nullptr) {
    steps.push_back({.id = {key.number, new_save},
                     .life = life.id,
                     .parts = parts,
                     .bytes = listed.bytes,
                     .losses = listed.losses});
  }
  SavedStep& save = *find(unfinished(key.number)->id);
  listed.id = save.key_of(part);
  dropped.push_back(std::move(listed));
  std::erase_if(save.replaced, [&](const SavedStep::Replaced& old) { return old.part == part; });
  save.replaced.insert(
      std::ranges::lower_bound(save.replaced, part, {}, &SavedStep::Replaced::part),
      {part, key.save});
}

void CheckpointRecord::make_whole(StepId id, uint32_t keep) {
  drop_if([&](const SavedStep& step) { return step.is_whole && step.id.number == id.number; });
  find(id)->is_whole = true;

  std::vector<int64_t> numbers;
  for (const SavedStep& step : steps) {
    if (step.is_whole) numbers.push_back(step.id.number);
  }
  if (numbers.size() < keep) return;
  std::ranges::sort(numbers, std::greater());
  drop_if([&](const SavedStep& step) { return step.id.number < numbers[keep - 1]; });
}

bool CheckpointRecord::note_erased(const std::vector<SavedStep>& erased) {
  const size_t before = dropped.size();
  for (const SavedStep& gone : erased) {
    const auto is_it = [&](const SavedStep& step) {
      return step.id == gone.id && step.only_part == gone.only_part;
    };
    if (std::erase_if(dropped, is_it) == 0 || gone.is_whole) continue;
    if (given_up.size() >= kMostGivenUpSaves) given_up.erase(given_up.begin());
    given_up.push_back({gone.id, gone.life, gone.parts, gone.only_part});
  }
  return dropped.size() != before;
}

void CheckpointRecord::pad_within(size_t size) {
  padding.clear();
  padding.resize(std::min(size - std::min(size, encoded_size(*this)), kRecordPaddingBytes));
}

}  // namespace holdfast::core
