#include "peer/call_gate.h"

namespace holdfast::core {
namespace {

// The messages of a call, without its key and value.
constexpr uint64_t kCallBytes = 256;
// From this size on a value takes the window's bulk lane, and lighter calls pass it.
constexpr uint64_t kHeavyBytes = uint64_t{4} << 10;
// Receivers pace these writes, but not against each other: more at once would share this rank's
// port, and all be late. One moves while the other is being committed.
constexpr uint32_t kMostPulledWrites = 2;
constexpr uint64_t kRunsPerWindow = 4;
// These keep the window busy while their caller prepares more.
constexpr size_t kShortQueueCalls = 2048;
// An answer up to this many times the usual size is welcome, which spares most a second request.
constexpr uint64_t kAnswerTolerance = 4;
constexpr uint64_t kAnswersRemembered = 8;

void blend(uint64_t& mean, uint64_t sample) {
  mean = (mean * (kAnswersRemembered - 1) + sample) / kAnswersRemembered;
}

}  // namespace

CallGate::Kind CallGate::kind_of(const Demand& demand) {
  if (!demand.is_write) return kRead;
  return demand.value_bytes < kHeavyBytes ? kLightWrite : kHeavyWrite;
}

// A range's kinds of call are apart, as each can be stuck while the others move.
Window::Destination CallGate::destination_of(const Demand& demand) {
  return uint64_t{demand.range.value} * kKinds + kind_of(demand);
}

uint64_t CallGate::bytes_moved_by(const Demand& demand) const {
  return demand.is_write ? demand.value_bytes : small_answer_bytes_ + large_answer_bytes_;
}

bool CallGate::is_held(const Demand& demand) {
  const Time ready_at = context_.precedence.ready_at(demand.range, bytes_moved_by(demand));
  if (ready_at > context_.now) {
    due_at_ = std::min(due_at_, ready_at);
    return true;
  }
  return !context_.view->serves(demand.range) || window_.is_stuck(destination_of(demand)) ||
         window_.has_its_share(destination_of(demand));
}

bool CallGate::has_time(const Demand& demand, Duration margin) const {
  const double pulling = demand.value_bytes > kMostLoggedBytes ? pull_time_ : 0;
  // A read that is too late after all only wastes its bytes, but a write ends as unknown.
  const Duration spare = demand.is_write ? kWayBack : std::min(window_.overdue_after(), kWayBack);
  const Duration needs = spare + std::min(2 * window_.delay(), kWayBack) +
                         Duration(static_cast<int64_t>(2 * pulling * demand.value_bytes));
  return demand.must_try || can_finish(needs, demand.began, demand.deadline - margin, context_.now);
}

std::optional<CallGate::Permit> CallGate::request(const Demand& demand) {
  if (lines_[kind_of(demand)].empty() &&
      (parked_.empty() || !parked_.contains(destination_of(demand)))) {
    window_.review(context_.now);
    if (const auto given = is_held(demand) ? std::nullopt : permit(demand)) return given;
  }
  enqueue(demand);
  return std::nullopt;
}

void CallGate::enqueue(const Demand& demand) {
  Line& line = lines_[kind_of(demand)];
  line.emplace_hint(line.end(), std::pair(demand.deadline, demand.number), demand);
  by_destination_.emplace(destination_of(demand), std::pair(demand.deadline, demand.number));
}

void CallGate::withdraw(const Demand& demand) {
  const std::pair place(demand.deadline, demand.number);
  by_destination_.erase({destination_of(demand), place});
  if (lines_[kind_of(demand)].erase(place) > 0) return;
  const auto parked = parked_.find(destination_of(demand));
  if (parked != parked_.end()) parked->second.erase(place);
}

bool CallGate::has_room(Lane lane, uint64_t bytes) {
  const Time room_at = window_.room_at(lane, bytes);
  if (room_at > context_.now) due_at_ = std::min(due_at_, room_at);
  return room_at <= context_.now;
}

std::optional<CallGate::Permit> CallGate::permit(const Demand& demand) {
  const std::optional<Permit> given = demand.is_write ? permit_write(demand) : permit_read(demand);
  if (given) context_.precedence.on_call(demand.range, bytes_moved_by(demand), context_.now);
  return given;
}

// A write's bytes cross the network once for each copy.
std::optional<CallGate::Permit> CallGate::permit_write(const Demand& demand) {
  const Lane lane = kind_of(demand) == kHeavyWrite ? Lane::kBulk : Lane::kSmall;
  const uint64_t bytes =
      kCallBytes + uint64_t{demand.key_bytes + demand.value_bytes} * context_.layout().copies();
  if (demand.value_bytes > kMostLoggedBytes) {
    if (pulled_writes_ >= kMostPulledWrites) return std::nullopt;
    const Time start_at =
        last_pull_ + pull_gap_ * std::min(demand.value_bytes, late_bytes_) / late_bytes_;
    if (context_.now < start_at) {
      due_at_ = std::min(due_at_, start_at);
      return std::nullopt;
    }
    ++pulled_writes_;
    last_pull_ = context_.now;
    return Permit{.pulled_bytes = demand.value_bytes, .given = context_.now};
  }
  if (!has_room(lane, bytes)) return std::nullopt;
  const Window::Cost cost = lane == Lane::kBulk ? Window::Cost{.bulk = bytes} : Window::Cost{bytes};
  return Permit{window_.take(cost, destination_of(demand), context_.now), demand.value_bytes};
}

// A read never waits for room for a block. Without that room, a block is offered instead of sent.
std::optional<CallGate::Permit> CallGate::permit_read(const Demand& demand) {
  const uint64_t small = std::max<uint64_t>(small_answer_bytes_, demand.value_bytes);
  const uint64_t bytes = kCallBytes + demand.key_bytes + small;
  const bool is_heavy = small >= kHeavyBytes;
  if (!has_room(is_heavy ? Lane::kBulk : Lane::kSmall, bytes)) return std::nullopt;
  Window::Cost cost = is_heavy ? Window::Cost{.bulk = bytes} : Window::Cost{bytes};
  // These shares of the window add up to only a few windows, however many reads are out.
  const uint64_t half = window_.size() / 2;
  uint64_t credit =
      std::max(kAnswerTolerance * (kCallBytes + small), half / (1 + window_.flights()));
  if (large_answer_bytes_ <= half &&
      window_.room_at(Lane::kBulk, large_answer_bytes_) <= context_.now) {
    cost.bulk += large_answer_bytes_;
    credit = std::max(credit, std::min(kAnswerTolerance * large_answer_bytes_, half));
  } else {
    credit = std::min<uint64_t>(credit, kLargeValueBytes - 1);
  }
  return Permit{window_.take(cost, destination_of(demand), context_.now),
                static_cast<uint32_t>(std::min<uint64_t>(credit, kMaxValueBytes)), 0, context_.now};
}

// With many ranks on a port, even one block from each can be too many for any to finish. So a rank
// whose block was too late spaces its next ones out, by a random gap that keeps it apart from the
// others. A block that is in time narrows the gap, and a quick one all but closes it.
void CallGate::on_written(Permit& permit, bool in_time) {
  if (permit.pulled_bytes > 0) {
    const Duration took = context_.now - permit.given;
    const double time = static_cast<double>(took.count()) / permit.pulled_bytes;
    if (in_time) {
      pull_time_ = std::min((pull_time_ + time) / 2, 2 * time);
      pull_gap_ =
          pull_gap_ * std::min(2 * took, kCallDeadline * 7 / 8).count() / kCallDeadline.count();
      window_.on_carried(uint64_t{permit.pulled_bytes} * context_.layout().copies(), took,
                         context_.now);
    } else {
      const Duration least = std::min(std::max(pull_gap_, took), 2 * kCallDeadline);
      pull_gap_ = least + least * (context_.random() % 1024) / 512;
      pull_time_ = std::max(pull_time_, time);
      late_bytes_ = permit.pulled_bytes;
    }
  }
  window_.on_answer(permit.ticket, context_.now);
  abandon(permit);
}

void CallGate::on_read(Permit& permit, size_t answer_bytes) {
  const bool large = answer_bytes >= kLargeValueBytes;
  blend(small_answer_bytes_, large ? 0 : answer_bytes);
  blend(large_answer_bytes_, large ? answer_bytes : 0);
  if (large && permit.ticket == Window::kNoTicket) {
    window_.on_carried(answer_bytes, context_.now - permit.given, context_.now);
  }
  window_.on_answer(permit.ticket, context_.now);
}

void CallGate::on_heard(Permit& permit) { window_.on_answer(permit.ticket, context_.now); }

void CallGate::abandon(Permit& permit) {
  if (std::exchange(permit.pulled_bytes, 0) > 0) --pulled_writes_;
  window_.abandon(permit.ticket);
}

bool CallGate::is_backed_up() const {
  return context_.now < overloaded_until_ && by_destination_.size() >= kShortQueueCalls;
}

Time CallGate::tick(Time expired, Caller& caller) {
  due_at_ = kNever;
  if (parked_.empty() && std::ranges::all_of(lines_, &Line::empty)) return kNever;
  window_.review(context_.now);
  const auto has_waited_long = [&](const Line& line) {
    return !line.empty() && context_.now - line.begin()->second.began > kCallDeadline / 2;
  };
  if (is_backed_up() || std::ranges::any_of(lines_, has_waited_long))
    overloaded_until_ = context_.now + kHalfLife;
  for (auto& [destination, line] : parked_) serve(line, true, expired, caller);
  absl::erase_if(parked_, [](const auto& entry) { return entry.second.empty(); });
  // Kinds that share a lane go by whose call is the oldest.
  std::array<Line*, kKinds> order{&lines_[kLightWrite], &lines_[kRead], &lines_[kHeavyWrite]};
  std::ranges::sort(order, {}, [](const Line* line) {
    return line->empty() ? kNever : line->begin()->first.first;
  });
  for (Line* line : order) serve(*line, false, expired, caller);
  return std::min(due_at_, window_.review(context_.now));
}

// The oldest call begins a run, and the others for its range follow, up to a part of the window.
CallGate::Line::iterator CallGate::next_in(Line& line) {
  const Demand& oldest = line.begin()->second;
  Run& run = runs_[kind_of(oldest)];
  const auto next = by_destination_.lower_bound({run.destination, {Time::min(), 0}});
  if (run.calls_left > 0 && next != by_destination_.end() && next->first == run.destination &&
      run.destination % kKinds == kind_of(oldest)) {
    return line.find(next->second);
  }
  const uint64_t bytes = oldest.is_write ? uint64_t{oldest.value_bytes} * context_.layout().copies()
                                         : small_answer_bytes_ + large_answer_bytes_;
  const uint64_t calls = window_.size() / kRunsPerWindow / (kCallBytes + bytes);
  run = {destination_of(oldest), bytes < kHeavyBytes ? calls : 0};
  return line.begin();
}

void CallGate::take_out(Line& line, Line::iterator place) {
  by_destination_.erase({destination_of(place->second), place->first});
  line.erase(place);
}

void CallGate::serve(Line& line, bool is_parked, Time expired, Caller& caller) {
  while (!line.empty()) {
    const Time first_deadline = line.begin()->first.first;
    const auto place = is_parked || first_deadline <= expired ? line.begin() : next_in(line);
    const Demand demand = place->second;
    if (demand.deadline <= expired) {
      take_out(line, place);
      caller.on_waited_out(demand.number);
      continue;
    }
    const bool held = is_held(demand);
    if (!held && !has_time(demand, expired - context_.now)) {
      take_out(line, place);
      caller.on_too_late(demand.number);
    } else if (const auto given = held ? std::nullopt : permit(demand)) {
      take_out(line, place);
      if (uint64_t& left = runs_[kind_of(demand)].calls_left; !is_parked && left > 0) --left;
      caller.on_admitted(demand.number, *given);
    } else {
      due_at_ = std::min(due_at_, first_deadline - (expired - context_.now));
      if (!held || is_parked) return;
      take_out(line, place);
      parked_[destination_of(demand)].emplace(std::pair(demand.deadline, demand.number), demand);
    }
  }
}

}  // namespace holdfast::core
