#include "client/recipes/checkpoint_series.h"

#include <algorithm>
#include <set>

#include "client/recipes/checkpoint_tally.h"
#include "client/recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

// With no more parts than this, it is cheaper for all to do the work than to choose one.
constexpr uint32_t kFewParts = 32;

// For a write that only saves work, and that a full store may refuse.
void unless_full(absl::FunctionRef<void()> write) {
  try {
    write();
  } catch (const CallFailed& failed) {
    if (failed.outcome.status != Status::kFull) throw;
  }
}

}  // namespace

std::string CheckpointSeries::key_of(StepId id, uint32_t part) const {
  return hidden_key(name_, fmt::format("part/{}/{}/{}", id.save, id.number, part));
}

std::string_view CheckpointSeries::save_folder_of(std::string_view key) {
  if (!is_hidden(key)) return {};
  const size_t begin = user_name_of(key).size() + kHiddenMark.size();
  for (const std::string_view kind : {"part/", "count/"}) {
    if (key.substr(begin).starts_with(kind))
      return key.substr(0, key.find('/', begin + kind.size()));
  }
  return {};
}

CheckpointSeries::Record CheckpointSeries::read() const {
  Record record(client_, hidden_key(name_, "steps"));
  record.read();
  return record;
}

void CheckpointSeries::change(Record& record, absl::FunctionRef<bool(CheckpointRecord&)> edit,
                              Room room) const {
  record.update([&](CheckpointRecord& state) {
    const bool may_grow = room == Room::kMore || record.version() == 0;
    const size_t size = may_grow ? SIZE_MAX : encoded_size(state);
    if (!edit(state)) return false;
    state.pad_within(size);
    return true;
  });
}

bool CheckpointSeries::await_change(Record& record, Time deadline) const {
  const Client::Watch watch{record.key(), record.version()};
  const auto changed = client_.await({&watch, 1}, deadline, [] { return false; });
  if (changed) record.adopt(changed->second);
  return changed.has_value();
}

// If every writer did such work, it would grow with the square of the parts. A worker may die, so
// one more process joins in each time that the record has stood still for as long as a call takes.
bool CheckpointSeries::take_on(Record& record, absl::FunctionRef<bool()> is_left) const {
  while (is_left()) {
    if (parts_ <= kFewParts) return true;
    if (record->has_worker && await_change(record, client_.now() + kCallDeadline)) continue;
    CheckpointRecord state = *record;
    state.has_worker = true;
    bool is_worker = true;
    unless_full([&] { is_worker = record.replace(state); });
    if (is_worker) return true;
    record.read();
  }
  return false;
}

void CheckpointSeries::erase_keys_of(std::span<const SavedStep> saves) const {
  for (const SavedStep& step : saves) {
    if (step.stands_for_unlisted()) continue;
    std::vector<std::string> keys;
    if (step.only_part) {
      keys.push_back(key_of(step.id, *step.only_part));
    } else {
      for (uint32_t part = 0; part < step.parts; ++part) {
        keys.push_back(key_of(step.key_of(part), part));
      }
      PartTally(client_, name_, step).list_keys(0, step.parts, keys);
    }
    erase_arrays_for_good(client_, keys);
  }
}

// A save is listed before it has keys. So one that the record lacks after the scan has ended.
bool CheckpointSeries::erase_unlisted() const {
  const std::string prefix = hidden_key(name_, "");
  std::vector<std::string> keys;
  try {
    keys = client_.keys_unless_down(prefix);
  } catch (const CallFailed& failed) {
    if (failed.is_interruption || failed.outcome.status != Status::kUnavailable) throw;
    return false;
  }
  const Record record = read();
  std::set<std::string, std::less<>> listed;
  for (const SavedStep& step : record->steps) {
    listed.insert(std::to_string(step.id.save));
    for (const SavedStep::Replaced& part : step.replaced) listed.insert(std::to_string(part.save));
  }
  std::erase_if(keys, [&](std::string_view key) {
    const std::string_view folder = save_folder_of(key);
    const bool is_of_chunks = is_hidden(key.substr(prefix.size()));  // They go with their part.
    return folder.empty() || is_of_chunks || listed.contains(folder.substr(folder.rfind('/') + 1));
  });
  erase_arrays_for_good(client_, keys);
  return true;
}

void CheckpointSeries::erase() const {
  for (Record record = read(); record.version() != 0; record.read()) {
    const CheckpointRecord last = *record;
    if (!record.erase()) continue;
    erase_keys_of(last.steps);
    return erase_keys_of(last.dropped);
  }
}

void CheckpointSeries::erase_dropped(Record& record) const {
  if (!take_on(record, [&] { return !record->dropped.empty(); })) return;
  std::vector<SavedStep> dropped = record->dropped;
  erase_keys_of(dropped);
  for (SavedStep& save : dropped) {
    if (save.stands_for_unlisted()) save.is_whole = erase_unlisted();
  }
  change(record, [&](CheckpointRecord& state) {
    state.has_worker = false;
    return state.note_erased(dropped);
  });
}

bool CheckpointSeries::erase_late_part(const CheckpointRecord& state,
                                       std::span<const SavedStep> saves, uint32_t part) const {
  std::vector<std::string> keys;
  for (const SavedStep& save : saves) {
    for (uint32_t old = part; old < save.parts; old += parts_) {
      if (save.only_part.value_or(old) != old || state.holder_of(save.id, old) != nullptr) continue;
      keys.push_back(key_of(save.id, old));
      if (!save.only_part) PartTally(client_, name_, save).list_keys(old, 1, keys);
    }
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return !keys.empty() && erase_arrays_for_good(client_, keys) > 0;
}

void CheckpointSeries::drop_broken_steps(Record& record) const {
  const uint64_t losses = client_.crew()->losses();
  std::vector<StepId> checked;
  const auto is_in_doubt = [&](const SavedStep& step) {
    return step.is_whole && step.losses != losses && std::ranges::count(checked, step.id) == 0;
  };
  while (take_on(record, [&] { return std::ranges::any_of(record->steps, is_in_doubt); })) {
    const SavedStep& next = *std::ranges::find_if(record->steps, is_in_doubt);
    const StepId id = checked.emplace_back(next.id);
    const bool is_intact = has_all_parts(next);
    const auto note = [&] {
      change(record, [&](CheckpointRecord& state) {
        SavedStep* step = state.find(id);
        if (step == nullptr || (is_intact && step->losses == losses)) return false;
        state.has_worker = false;
        is_intact ? void(step->losses = losses) : state.drop(id);
        return true;
      });
    };
    is_intact ? unless_full(note) : note();
  }
}

bool CheckpointSeries::has_all_parts(const SavedStep& step) const {
  for (uint32_t part = 0; part < step.parts; ++part) {
    if (!is_intact(client_, key_of(step.key_of(part), part))) return false;
  }
  return true;
}

}  // namespace holdfast::core
