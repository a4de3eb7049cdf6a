#include "recipes/checkpoints.h"

#include <algorithm>

#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

uint32_t from_1_to(int64_t number, uint32_t most, std::string_view what) {
  if (number >= 1 && number <= most) return static_cast<uint32_t>(number);
  throw std::invalid_argument(fmt::format("{} is {}; give 1 to {}", what, number, most));
}

auto find_step(auto& steps, int64_t number, uint64_t run) {
  return std::ranges::find_if(
      steps, [&](const auto& step) { return step.number == number && step.run == run; });
}

// Moves the steps that `is_old` picks.
void drop(auto& state, const auto& is_old) {
  std::ranges::copy_if(state.steps, std::back_inserter(state.dropped), is_old);
  std::erase_if(state.steps, is_old);
}

}  // namespace

Checkpoints::Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep)
    : client_(client),
      name_(std::move(name)),
      parts_(from_1_to(parts, kMostParts, "parts")),
      keep_(from_1_to(keep, kMostParts, "keep")) {
  check_name(name_, "checkpoints");
  seen_run_ = read()->run;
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

std::string Checkpoints::key_of(const Step& step, uint32_t part) const {
  return hidden_key(name_, fmt::format("part/{}/{}/{}", step.run, step.number, part));
}

std::optional<int64_t> Checkpoints::latest() {
  const std::scoped_lock lock(mutex_);
  if (is_refused_) {
    handle_ = client_.random();
    own_run_ = ticket_ = 0;
  }
  if (own_run_ == 0 && ticket_ == 0 && client_.is_guest()) {
    ticket_ = client_.run({Op::kAdd, hidden_key(name_, "tickets"), {}, 1}).number;
  }
  const Record record = read();
  is_refused_ = false;
  if (own_run_ == 0) seen_run_ = record->run;
  std::optional<int64_t> newest;
  for (const Step& step : record->steps) {
    if (step.is_whole) newest = std::max(step.number, newest.value_or(step.number));
  }
  return newest;
}

Version Checkpoints::get(int64_t step, int64_t part, const ArrayRead& array) {
  const uint32_t index = checked(part);
  // A later run may replace the step between the two reads.
  for (std::string tried;;) {
    const Record record = read();
    const auto found = std::ranges::find_if(
        record->steps, [&](const Step& other) { return other.is_whole && other.number == step; });
    if (found == record->steps.end() || key_of(*found, index) == tried) return 0;
    tried = key_of(*found, index);
    if (const Version version = get_array(client_, tried, array); version != 0) return version;
  }
}

void Checkpoints::put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements) {
  const uint32_t index = checked(part);
  std::ignore = shape.bytes();
  Record record = read();
  const uint64_t run = announce(record, step, index);
  const std::string key = key_of({step, run}, index);
  put_array(client_, key, shape, elements);

  record.read();
  record.update([&](State& state) {
    const auto own = find_step(state.steps, step, run);
    if (own == state.steps.end() || own->is_whole || std::ranges::count(own->parts, index) > 0) {
      return false;
    }
    own->parts.push_back(index);
    if (own->parts.size() < parts_) return true;
    *own = {step, run, {}, true};
    drop(state, [&](const Step& other) { return other.number == step && other.run != run; });
    drop_old_steps(state);
    return true;
  });
  // Whoever dropped the step may have erased its parts before this one was stored.
  if (find_step(record->steps, step, run) == record->steps.end()) {
    erase_arrays(client_, {&key, 1});
    const std::scoped_lock lock(mutex_);
    if (record->run != run) refuse();
  }
  erase_dropped(record);
}

// Lists the step before any part of it is stored, so that it can be erased whoever dies.
uint64_t Checkpoints::announce(Record& record, int64_t step, uint32_t part) {
  // Its erasure must be over before the same keys are written again.
  if (find_step(record->dropped, step, record->run) != record->dropped.end()) erase_dropped(record);
  const std::scoped_lock lock(mutex_);
  record.update([&](State& state) {
    const bool has_joined = join(state, part);
    if (find_step(state.steps, step, state.run) != state.steps.end()) return has_joined;
    state.steps.push_back({step, state.run});
    return true;
  });
  return own_run_ = record->run;
}

// Makes this handle the part's writer, in the current run or a new one. False if it already is.
bool Checkpoints::join(State& state, uint32_t part) {
  state.parts = parts_;
  if (parts_ == 1) return std::exchange(state.run, 1) == 0;  // One part cannot mix with anything.
  const auto is_own = [&](const Writer& writer) { return writer.handle == handle_; };
  const bool is_member = std::ranges::any_of(state.writers, is_own);
  if (!is_member && state.run > 0 && (own_run_ != 0 || seen_run_ + 1 < state.run)) refuse();
  const auto writer = std::ranges::find(state.writers, part, &Writer::part);
  if (writer != state.writers.end() && is_own(*writer)) return false;
  if (writer != state.writers.end() || (!is_member && shows_restart(state))) begin_run(state);
  state.writers.push_back({part, handle_, ticket_, client_.self()});
  return true;
}

// A handle that looked before this run's first put belongs to it. One that looked later is either
// slow to start, or of a restart that came before the part's old writer had put anything.
bool Checkpoints::shows_restart(const State& state) const {
  if (state.run == 0) return true;
  if (seen_run_ != state.run) return false;
  const CrewPtr crew = client_.crew();
  const bool is_restarted = client_.member().value_or(Member{}).incarnation != Incarnation{};
  if (is_restarted && crew->restarts() > state.restarts_before) return true;
  return std::ranges::any_of(state.writers, [&](const Writer& writer) {
    // The job does not know when a guest dies, but a run has no more processes than parts.
    return crew->has_failed(writer.owner) ||
           (!writer.owner.is_rank && ticket_ > state.tickets_before + parts_);
  });
}

void Checkpoints::begin_run(State& state) const {
  if (state.run > 0 && ticket_ > 0) {
    state.tickets_before = std::min(state.tickets_before + parts_, ticket_ - 1);
  }
  for (const Writer& writer : state.writers) {
    state.tickets_before = std::max(state.tickets_before, writer.ticket);
  }
  ++state.run;
  state.restarts_before = client_.crew()->restarts();
  state.writers.clear();
  drop(state, [](const Step& step) { return !step.is_whole; });
}

void Checkpoints::drop_old_steps(State& state) const {
  std::vector<int64_t> whole;
  for (const Step& step : state.steps) {
    if (step.is_whole) whole.push_back(step.number);
  }
  if (whole.size() < keep_) return;
  std::ranges::sort(whole, std::greater());
  drop(state, [&](const Step& step) { return step.number < whole[keep_ - 1]; });
}

void Checkpoints::erase_dropped(Record& record) {
  const std::vector<Step> dropped = record->dropped;
  std::vector<std::string> keys;
  for (const Step& step : dropped) {
    for (uint32_t part = 0; part < parts_; ++part) keys.push_back(key_of(step, part));
  }
  erase_arrays(client_, keys);
  record.update([&](State& state) {
    return std::erase_if(state.dropped, [&](const Step& step) {
             return find_step(dropped, step.number, step.run) != dropped.end();
           }) > 0;
  });
}

void Checkpoints::refuse() {
  is_refused_ = true;
  throw CallFailed({Status::kConflict},
                   fmt::format("another process has restarted the model that writes the "
                               "checkpoints {:?}, so this part was not saved; to join in, resume "
                               "from the step that latest() gives",
                               name_));
}

}  // namespace holdfast::core
