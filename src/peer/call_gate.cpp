#include "peer/call_gate.h"

namespace holdfast::core {
namespace {

// The messages of a call, without its key and value.
constexpr uint64_t kMessageBytes = 256;
// From this size on a value takes the window's bulk lane, and lighter calls pass it.
constexpr uint64_t kHeavyBytes = uint64_t{4} << 10;
constexpr uint64_t kRunsPerWindow = 4;
// These keep the window busy while their caller prepares more.
constexpr size_t kShortQueueCalls = 2048;
// A queue that is gone for less than this still stands.
constexpr Duration kLongestBreak = kCallDeadline / 8;
// An answer up to this many times the usual size is welcome, which spares most a second request.
constexpr uint64_t kAnswerTolerance = 4;
constexpr uint64_t kAnswersRemembered = 8;

void blend(uint64_t& mean, uint64_t sample) {
  mean = (mean * (kAnswersRemembered - 1) + sample) / kAnswersRemembered;
}

}  // namespace

CallGate::Kind CallGate::kind_of(const Demand& demand) {
  if (!demand.is_write) return kRead;
  if (demand.value_bytes > kMostLoggedBytes) return kBlock;
  return demand.value_bytes < kHeavyBytes ? kLightWrite : kHeavyWrite;
}

size_t CallGate::class_of(const Demand& demand) {
  return (demand.goes_ahead ? size_t{kKinds} : 0) + kind_of(demand);
}

CallGate::LineId CallGate::line_of(const Demand& demand) {
  return uint64_t{demand.range.value} * kClasses + class_of(demand);
}

Window::Destination CallGate::destination_of(const Demand& demand) {
  return uint64_t{demand.range.value} * kKinds + kind_of(demand);
}

// A write's bytes cross the network once for each copy.
uint64_t CallGate::bytes_of(const Demand& demand) const {
  if (demand.is_write) {
    return kMessageBytes +
           uint64_t{demand.key_bytes + demand.value_bytes} * context_.layout().copies();
  }
  return kMessageBytes + demand.key_bytes +
         std::max<uint64_t>(small_answer_bytes_, demand.value_bytes);
}

CallGate::Limit CallGate::limit_of(const Demand& demand) const {
  if (kind_of(demand) == kBlock) return kPulledWrites;
  const uint64_t value_bytes =
      std::max<uint64_t>(demand.is_write ? 0 : small_answer_bytes_, demand.value_bytes);
  return value_bytes < kHeavyBytes ? kSmallLane : kBulkLane;
}

Precedence::Traffic CallGate::traffic_of(const Demand& demand) const {
  return {demand.range, demand.is_write,
          demand.is_write ? demand.value_bytes : small_answer_bytes_ + large_answer_bytes_};
}

bool CallGate::is_held(const Demand& demand) {
  const Time ready_at = context_.precedence.ready_at(traffic_of(demand));
  if (ready_at > context_.now) {
    due_at_ = std::min(due_at_, ready_at);
    return true;
  }
  return !context_.view->serves(demand.range) || window_.is_stuck(destination_of(demand)) ||
         window_.has_its_share(destination_of(demand));
}

bool CallGate::has_stood_for(Duration span) const {
  return context_.now - kLongestBreak < queue_seen_ && queue_seen_ - queue_began_ >= span;
}

// A burst may use nearly all of its time. But once the queue has outlasted a whole call, every call
// leaves at the last moment, so that moment must allow for a slow one.
bool CallGate::has_time(const Demand& demand) const {
  const bool stands = has_stood_for(kCallDeadline - kWayBack);
  Duration needs = std::min(2 * window_.delay(), kWayBack);
  if (stands || limit_of(demand) == kPulledWrites) needs += kWayBack;
  if (stands && kind_of(demand) == kBlock) needs += 2 * blocks_.delay();
  return demand.must_try ||
         can_finish(needs, demand.began, demand.deadline - margin_, context_.now);
}

std::optional<CallGate::Permit> CallGate::request(const Demand& demand) {
  if (deadlines_.size() == held_calls_ && (lines_.empty() || !lines_.contains(line_of(demand)))) {
    window_.review(context_.now);
    if (!is_held(demand) && has_time(demand)) {
      if (const auto given = permit(demand)) return given;
    }
  }
  enqueue(demand);
  return std::nullopt;
}

void CallGate::enqueue(const Demand& demand) {
  const LineId id = line_of(demand);
  const Place place(demand.began, demand.number);
  Line& line = lines_[id];
  if (line.empty() || place < line.begin()->first) {
    auto& heads = heads_[class_of(demand)];
    if (!line.empty()) heads.erase({line.begin()->first, id});
    heads.emplace(place, id);
  }
  line.emplace_hint(line.end(), place, demand);
  deadlines_.emplace_hint(deadlines_.end(), demand.deadline, demand.number);
}

void CallGate::withdraw(const Demand& demand) {
  const LineId id = line_of(demand);
  const Place place(demand.began, demand.number);
  const auto found = lines_.find(id);
  if (found == lines_.end() || found->second.erase(place) == 0) return;
  Line& line = found->second;
  deadlines_.erase({demand.deadline, demand.number});
  held_calls_ = std::min(held_calls_, deadlines_.size());
  if (!line.empty() && line.begin()->first < place) return;
  auto& heads = heads_[class_of(demand)];
  heads.erase({place, id});
  if (line.empty()) return lines_.erase(found);
  heads.emplace(line.begin()->first, id);
}

bool CallGate::has_room(Lane lane, uint64_t bytes) {
  const Time room_at = window_.room_at(lane, bytes);
  if (room_at > context_.now) due_at_ = std::min(due_at_, room_at);
  return room_at <= context_.now;
}

std::optional<CallGate::Permit> CallGate::permit(const Demand& demand) {
  const Limit limit = limit_of(demand);
  const auto given =
      limit == kPulledWrites ? permit_pulled(demand) : permit_windowed(demand, limit);
  if (given) context_.precedence.on_call(traffic_of(demand), context_.now);
  return given;
}

std::optional<CallGate::Permit> CallGate::permit_windowed(const Demand& demand, Limit limit) {
  const uint64_t bytes = bytes_of(demand);
  if (!has_room(limit == kBulkLane ? Lane::kBulk : Lane::kSmall, bytes)) return std::nullopt;
  const Window::Cost cost = limit == kBulkLane ? Window::Cost{.bulk = bytes} : Window::Cost{bytes};
  if (!demand.is_write) return permit_read(demand, cost);
  return Permit{window_.take(cost, destination_of(demand), context_.now), demand.value_bytes};
}

std::optional<CallGate::Permit> CallGate::permit_pulled(const Demand& demand) {
  if (const Time room_at = blocks_.room_at(demand.value_bytes); room_at > context_.now) {
    due_at_ = std::min(due_at_, room_at);
    return std::nullopt;
  }
  return Permit{.block = blocks_.take(demand.value_bytes, context_.now)};
}

// A read never waits for room for a block. Without that room, a block is offered instead of sent.
CallGate::Permit CallGate::permit_read(const Demand& demand, Window::Cost cost) {
  // These shares of the window add up to only a few windows, however many reads are out.
  const uint64_t half = window_.size() / 2;
  uint64_t credit = std::max(kAnswerTolerance * (bytes_of(demand) - demand.key_bytes),
                             half / (1 + window_.flights()));
  if (large_answer_bytes_ <= half &&
      window_.room_at(Lane::kBulk, large_answer_bytes_) <= context_.now) {
    cost.bulk += large_answer_bytes_;
    credit = std::max(credit, std::min(kAnswerTolerance * large_answer_bytes_, half));
  } else {
    credit = std::min<uint64_t>(credit, kLargeValueBytes - 1);
  }
  return Permit{window_.take(cost, destination_of(demand), context_.now),
                static_cast<uint32_t>(std::min<uint64_t>(credit, kMaxValueBytes)),
                {},
                context_.now};
}

void CallGate::on_written(Permit& permit, bool in_time) {
  in_time ? blocks_.on_done(permit.block, context_.now)
          : blocks_.on_late(permit.block, context_.now);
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
  blocks_.abandon(permit.block);
  window_.abandon(permit.ticket);
}

bool CallGate::is_backed_up() const {
  return deadlines_.size() >= held_calls_ + kShortQueueCalls && has_stood_for(kCallDeadline / 2);
}

Time CallGate::tick(Duration margin, Caller& caller) {
  const Time now = context_.now;
  margin_ = margin;
  due_at_ = kNever;
  held_calls_ = 0;
  while (!deadlines_.empty() && (deadlines_.begin()->first <= now + margin || context_.closed())) {
    caller.on_waited_out(deadlines_.begin()->second);
  }
  if (deadlines_.empty()) return kNever;

  window_.review(now);
  Pass pass;
  pass.from.fill({{Time::min(), 0}, 0});
  while (true) {
    const Demand* next = oldest(is_turn_ahead_, pass);
    if (next == nullptr) next = oldest(!is_turn_ahead_, pass);
    if (next == nullptr) break;
    serve(*next, pass, caller);
  }
  if (std::ranges::count(pass.is_full, true) > 0) {
    if (!has_stood_for({})) queue_began_ = now;
    queue_seen_ = now;
  }
  if (!deadlines_.empty() && deadlines_.begin()->first != kNever) {
    due_at_ = std::min(due_at_, deadlines_.begin()->first - margin);
  }
  return std::min(due_at_, window_.review(now));
}

// Among the calls that neither their range nor an older call that found no room holds back.
const CallGate::Demand* CallGate::oldest(bool goes_ahead, Pass& pass) {
  const Demand* found = nullptr;
  for (size_t kind = 0; kind < kKinds; ++kind) {
    const size_t index = (goes_ahead ? size_t{kKinds} : 0) + kind;
    for (auto head = heads_[index].upper_bound(pass.from[index]); head != heads_[index].end();
         ++head) {
      const Line& line = lines_.at(head->second);
      const Demand& first = line.begin()->second;
      if (is_held(first)) {
        pass.from[index] = *head;
        held_calls_ += line.size();
        continue;
      }
      const bool is_older = found == nullptr || head->first < Place(found->began, found->number);
      if (is_older && !pass.is_full[limit_of(first)]) found = &first;
      break;
    }
  }
  return found;
}

// Light calls to one range leave in a run, up to a part of the window, and so share packets.
void CallGate::serve(Demand first, Pass& pass, Caller& caller) {
  const LineId id = line_of(first);
  const uint64_t bytes = bytes_of(first) + (first.is_write ? 0 : large_answer_bytes_);
  uint64_t run = bytes < kHeavyBytes ? window_.size() / kRunsPerWindow / bytes : 0;
  for (Demand demand = first;; --run) {
    if (!has_time(demand)) return caller.on_too_late(demand.number);
    const std::optional<Permit> given = permit(demand);
    if (!given) {
      pass.is_full[limit_of(demand)] = true;
      return;
    }
    is_turn_ahead_ = !demand.goes_ahead;
    withdraw(demand);
    caller.on_admitted(demand.number, *given);
    const auto line = lines_.find(id);
    if (run <= 1 || line == lines_.end() || is_held(demand)) return;
    demand = line->second.begin()->second;
  }
}

}  // namespace holdfast::core
