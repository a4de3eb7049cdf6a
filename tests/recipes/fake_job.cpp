#include "tests/recipes/fake_job.h"

#include "base/guard.h"
#include "base/log_keys.h"
#include "protocol/kademlia/capacity.h"
#include "protocol/membership/view/reset.h"
#include "protocol/replication/decide.h"
#include "wire/codec.h"
#include "wire/late_answer.h"
#include "wire/stats.h"

namespace holdfast::core {

FakeJob::FakeJob() { launch({1}, kRanks); }

FakeJob::FakeJob(std::vector<Site> sites, uint32_t copies) {
  const auto layout = std::make_shared<Layout>(std::move(sites), copies);
  view_ = View::launch(layout, std::vector<Address>(layout->size()));
  crew = std::make_shared<Crew>(*view_);
}

void FakeJob::launch(Generation generation, uint32_t ranks) {
  static std::map<uint32_t, std::shared_ptr<Layout>> layouts;
  if (!layouts[ranks]) layouts[ranks] = std::make_shared<Layout>(uniform_sites(ranks, 1, 1), 3);
  view_ = View::launch(layouts[ranks], std::vector<Address>(ranks), generation);
  crew = std::make_shared<Crew>(*view_);
}

void FakeJob::change_view(const Change& change) {
  view_ = View::advance(std::move(view_), change);
  crew = std::make_shared<Crew>(*view_);
}

void FakeJob::restart(Rank rank) {
  ViewImage image = view_->image();
  image.epoch = image.epoch.next();
  ++image.ranks[rank.value].incarnation.value;
  view_ = View::from_image(std::move(image));
  crew = std::make_shared<Crew>(*view_);
}

void FakeJob::reset(const std::function<bool(const std::string&)>& is_lost) {
  std::erase_if(table, [&](const auto& entry) { return is_lost(entry.first); });
  ViewImage image = view_->image();
  image.epoch = image.epoch.next();
  RangeState& range = image.ranges[0];
  range.born = range.generation = std::max(range.generation.next(), {kLeastGenerationOfReset});
  view_ = View::from_image(std::move(image));
  crew = std::make_shared<Crew>(*view_);
}

void FakeJob::restore(uint32_t ranks) { launch(view_->range({0}).generation.next(), ranks); }

Outcome FakeJob::apply(const Call& call) {
  if (call.op == Op::kStats) {
    Stats stats{.memory_budget = uint64_t{1} << 50};
    const uint64_t free = std::min<uint64_t>(room - std::min(room, bytes()), uint64_t{1} << 40);
    stats.live_bytes = for_user_data(stats.memory_budget) - free * crew->copies() / crew->size();
    return {.value = encode_value(stats)};
  }
  const auto found = table.find(call.key);
  Outcome stored = found != table.end() ? found->second : Outcome{Status::kNotFound};
  if (call.op == Op::kGet) {
    const std::optional<Excerpt> excerpt = Excerpt::asked_by(call.value);
    if (excerpt && cuts_answer()) excerpt->apply_to(stored);
    bytes_read += stored.value.size();
    return stored;
  }
  if (call.op == Op::kWait) {
    return stored.version > call.argument ? stored : Outcome{Status::kTimeout};
  }
  return write(call, stored);
}

Outcome FakeJob::write(const Call& call, const Outcome& stored) {
  if (call.op == Op::kEraseIf && call.value.size() > 0) {  // Only a log's trim sends a list.
    const auto listed = decode_value<std::vector<Fingerprint>>(call.value);
    for (const auto& [key, any_version] : listed.value()) {
      if (table.contains(key) && table.at(key).version <= call.argument) table.erase(key);
    }
    return {};
  }
  const size_t size = stored.value.size();
  const auto guard = call.op == Op::kPutGuarded ? table.find(guard_of(call.key)) : table.end();
  Entry entry;
  decide({.op = call.op, .key = call.key, .value = call.value, .argument = call.argument},
         {stored.version, size, size == kCounterBytes ? read_counter(stored.value) : 0,
          guard != table.end() ? guard->second.version : 0},
         ++last_number, entry);
  if (entry.effect == Effect::kStoreRecord) {
    table[record_key(call.key, records_in(entry.result.number))] = {.version = last_number,
                                                                    .value = entry.value};
    table[call.key] = {.version = last_number, .value = length_after(entry)};
  }
  if (entry.effect == Effect::kErase) table.erase(call.key);
  if (entry.effect == Effect::kStore || entry.effect == Effect::kStoreStaged) {
    const size_t needed = entry.value.size() + (stored.version == 0 ? call.key.size() : 0);
    if (room != SIZE_MAX && needed > size && bytes() + needed - size > room) return {Status::kFull};
    table[call.key] = {.version = last_number, .value = entry.value};
  }
  return {entry.result.status, entry.result.version, entry.result.number};
}

std::vector<std::string> FakeJob::keys_with(std::string_view part) const {
  std::vector<std::string> keys;
  for (const auto& [key, stored] : table) {
    if (key.find(part) != std::string::npos) keys.push_back(key);
  }
  return keys;
}

size_t FakeJob::bytes() const {
  size_t sum = 0;
  for (const auto& [key, stored] : table) sum += key.size() + stored.value.size();
  return sum;
}

class FakeProcess::Calls final : public Flight {
 public:
  explicit Calls(FakeProcess& process) : process_(process) {}

  void start(size_t index, std::vector<Call> calls) override {
    for (const Call& call : calls) {
      Outcome outcome = process_.answer(call);
      if (process_.old_crew) outcome.epoch = process_.job_.crew->epoch();
      if (outcome.status != Status::kTimeout) arrived_.emplace_back(index, std::move(outcome));
      ++index;
    }
  }
  Arrivals collect(Duration timeout) override {
    if (int& left = process_.collects_until_interrupted; left >= 0 && left-- == 0) {
      throw CallFailed::interruption();
    }
    if (arrived_.empty()) process_.job_.time += timeout;
    if (process_.job_.time > Time(std::chrono::hours(2))) throw std::logic_error("it never ends");
    return drain();
  }
  Arrivals drain() override { return std::exchange(arrived_, {}); }

 private:
  FakeProcess& process_;
  Arrivals arrived_;
};

std::unique_ptr<Client::Flight> FakeProcess::begin_flight() {
  return std::make_unique<Calls>(*this);
}

uint64_t FakeProcess::random() {
  const uint64_t number = ++job_.last_number * 0x9E3779B97F4A7C15;
  return (number ^ number >> 32) | uint64_t{1} << 63;
}

void FakeProcess::at(std::function<bool(const Call&)> is_it, std::function<Fault()> happen) {
  before_call = [is_it = std::move(is_it), happen = std::move(happen),
                 is_done = false](const Call& call) mutable {
    if (is_done || !is_it(call)) return Fault::kNone;
    is_done = true;
    return happen();
  };
}

void FakeProcess::deliver_late_writes() {
  for (const auto& [ticket, call] : std::exchange(late_writes_, {})) {
    settled_[ticket] = job_.apply(call);
  }
}

Outcome FakeProcess::answer(const Call& call) {
  if (call.op == Op::kSettle) {
    if (forgets_tickets) return {Status::kInvalid};
    late_writes_.erase(call.argument);
    return settled_.at(call.argument);
  }
  const Fault fault = before_call ? before_call(call) : Fault::kNone;
  if (fault == Fault::kNone) return job_.apply(call);
  if (fault == Fault::kLost) return {.status = Status::kUnavailable, .is_lost = true};
  if (fault == Fault::kLateAnswer) return late_answer(1);
  if (fault == Fault::kUnavailable || !is_write(call.op)) return {Status::kUnavailable};
  const uint64_t ticket = ++job_.last_number;
  settled_[ticket] =
      fault == Fault::kUnknownButDone ? job_.apply(call) : Outcome{Status::kCancelled};
  if (fault == Fault::kUnknownAndNotDone) late_writes_[ticket] = call;
  return {.status = Status::kUnknown, .ticket = ticket};
}

}  // namespace holdfast::core
