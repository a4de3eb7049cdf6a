#include "protocol/pacing/call_gate.h"

#include "protocol/pacing/call_cost.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kRunsPerWindow = 4;
// These keep the window busy while their caller prepares more.
constexpr size_t kShortQueueCalls = 2048;
// A queue that is gone for less than this still stands.
constexpr Duration kLongestBreak = kCallDeadline / 8;
// On a full link a few calls take so many times as long as the mean.
constexpr int kSlowestPerMean = 3;
constexpr Duration kScoutInterval = milliseconds(100);
constexpr Duration kGapOfPassingRepeats = kCallDeadline / 4;
constexpr uint32_t kPacketsPerNegligibleCall = 100;  // A second.
constexpr uint32_t kMostNegligibleCalls = 64;
// An answer up to this many times the usual size is welcome, which spares most a second request.
constexpr uint64_t kAnswerTolerance = 4;

const CallGate::Demand* older_of(const CallGate::Demand& one, const CallGate::Demand* other) {
  if (other == nullptr) return &one;
  const bool is_older =
      std::pair(one.seniority, one.number) < std::pair(other->seniority, other->number);
  return is_older ? &one : other;
}

}  // namespace

CallGate::Kind CallGate::kind_of(const Demand& demand) {
  if (!demand.is_write) return demand.is_light_read ? kLightRead : kOtherRead;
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

bool CallGate::expects_light_answer(AnswerSizes::Kind key_kind) const {
  return answer_sizes_.knows(key_kind) && answer_sizes_.last(key_kind) < kHeavyBytes;
}

uint64_t CallGate::answer_bytes_of(const Demand& demand) const {
  return std::max<uint64_t>(answer_sizes_.last(demand.key_kind), demand.value_bytes);
}

// A write's bytes cross the network once for each copy.
Window::Cost CallGate::cost_of(const Demand& demand) const {
  if (demand.is_write) {
    return cost_of_call(demand.key_bytes, demand.value_bytes, context_.layout().copies());
  }
  return cost_of_read(demand.key_bytes, answer_bytes_of(demand));
}

CallGate::Limit CallGate::limit_of(const Demand& demand) const {
  return cost_of(demand).track() == Track::kSmall ? kSmallTrack : kBulkTrack;
}

Precedence::Traffic CallGate::traffic_of(const Demand& demand) const {
  return {demand.range, demand.is_write,
          demand.is_write ? demand.value_bytes : answer_bytes_of(demand)};
}

bool CallGate::is_ready(Time ready_at) {
  if (ready_at > context_.now) due_at_ = std::min(due_at_, ready_at);
  return ready_at <= context_.now;
}

// Once silence has closed the window, a light call passes now and then, to find the silence's end.
// If answers are slow the silence is a queue, which so many calls from every rank would keep full.
bool CallGate::is_scout(const Demand& demand) {
  return window_.is_silent() && cost_of(demand).small > window_.size() &&
         is_ready(last_admitted_ + kScoutInterval + slack_for(4, context_.slack()));
}

// A light call that its caller has repeated at once passes the windows, but only one in a while.
// A window that has closed, or is full of overdue calls, could otherwise refuse it again and again.
bool CallGate::passes_as_repeat(const Demand& demand) {
  // What goes ahead has one deadline's seniority. The rest is most of a try that was turned away.
  const Duration of_repeat = kCallDeadline + ample_time() * 3 / 4;
  return !demand.must_try && demand.began - demand.seniority > of_repeat &&
         limit_of(demand) == kSmallTrack && is_ready(next_repeat_at_);
}

// A range may have half of what slow start allows.
bool CallGate::has_its_share_of_slow_start(const Demand& demand) {
  const uint64_t bound = slow_start_.bound(context_.now);
  return 2 * window_.small_flights() >= bound && limit_of(demand) == kSmallTrack &&
         2 * window_.flights_to(destination_of(demand)) >= bound;
}

// Whether the call goes ahead, and has waited as long as a whole call in all its tries.
bool CallGate::has_waited_long(const Demand& demand) const {
  return demand.goes_ahead && !demand.must_try &&
         context_.now > demand.seniority + 2 * kCallDeadline;
}

// A light one then no longer waits for its node. This rank's own window still bounds them.
bool CallGate::is_starving(const Demand& demand) const {
  return has_waited_long(demand) && limit_of(demand) == kSmallTrack;
}

// Whether the call waits for something of its own range's, which need not hold back others.
bool CallGate::is_held(const Demand& demand) {
  if (!context_.view->serves(demand.range)) return true;
  if (is_scout(demand) || passes_as_repeat(demand)) return false;
  // A read that is sent again has waited at its hop already, and a rest could outlast it.
  const bool rests = demand.is_write || !demand.was_refused;
  const bool starves = is_starving(demand);
  return (!starves && window_.is_stuck(destination_of(demand))) ||
         window_.has_its_share(destination_of(demand)) || has_its_share_of_slow_start(demand) ||
         (rests && !is_ready(context_.precedence.ready_at(traffic_of(demand), context_.now))) ||
         (!starves &&
          !is_ready(node_windows_.room_at(demand.range, cost_of(demand), demand.seniority)));
}

Time CallGate::end_of(bool is_patient, Time deadline) const {
  return is_patient || deadline == kNever ? deadline : deadline - margin_;
}

// When, and which call. One must be waiting.
std::pair<Time, uint64_t> CallGate::first_to_end() const {
  const auto end_at = [&](auto place) {
    const auto& [is_patient, deadline, number] = *place;
    return std::pair(end_of(is_patient, deadline), number);
  };
  const auto patient = deadlines_.lower_bound({true, Time::min(), 0});
  const auto first = end_at(deadlines_.begin());
  return patient == deadlines_.end() ? first : std::min(first, end_at(patient));
}

bool CallGate::has_time(const Demand& demand) const {
  if (demand.must_try) return true;
  const Duration grace = demand.deadline == demand.began + kCallDeadline ? grace_ : Duration{};
  const Duration needs =
      std::clamp(kSlowestPerMean * window_.delay() - grace, kMostQueueDelay, 2 * kWayBack);
  const Time deadline = end_of(demand.is_patient, demand.deadline);
  return triage_.has_time({demand.began, deadline, needs, ample_time()}, context_.now);
}

std::optional<CallGate::Permit> CallGate::request(const Demand& demand) {
  if (deadlines_.size() == held_calls_ && (lines_.empty() || !lines_.contains(line_of(demand)))) {
    window_.review(context_.now);
    if (!is_held(demand) && has_time(demand)) {
      if (auto given = permit(demand)) return given;
    }
  }
  enqueue(demand);
  return std::nullopt;
}

void CallGate::enqueue(const Demand& demand) {
  const LineId id = line_of(demand);
  const Place place(demand.seniority, demand.number);
  Line& line = lines_[id];
  if (line.empty() || place < line.begin()->first) {
    auto& heads = heads_[class_of(demand)];
    if (!line.empty()) heads.erase({line.begin()->first, id});
    heads.emplace(place, id);
  }
  line.emplace_hint(line.end(), place, demand);
  deadlines_.emplace_hint(deadlines_.end(), demand.is_patient, demand.deadline, demand.number);
}

void CallGate::withdraw(const Demand& demand) {
  const LineId id = line_of(demand);
  const Place place(demand.seniority, demand.number);
  deadlines_.erase({demand.is_patient, demand.deadline, demand.number});
  held_calls_ = std::min(held_calls_, deadlines_.size());
  const auto found = lines_.find(id);
  if (found == lines_.end() || found->second.erase(place) == 0) return;
  Line& line = found->second;
  if (!line.empty() && line.begin()->first < place) return;
  auto& heads = heads_[class_of(demand)];
  heads.erase({place, id});
  if (line.empty()) return lines_.erase(found);
  heads.emplace(line.begin()->first, id);
}

// A few tiny calls add next to nothing to the traffic of a rank that hears many packets. Holding
// them back would not shorten the queue, which is that of blocks or of other ranks' calls.
bool CallGate::is_negligible(uint64_t bytes) const {
  const uint32_t calls = context_.congestion.packets_a_second() / kPacketsPerNegligibleCall;
  return bytes <= kPacketBytes && window_.small_flights() < std::min(calls, kMostNegligibleCalls);
}

bool CallGate::has_room(Track track, uint64_t bytes) {
  const bool fits =
      is_ready(window_.room_at(track, bytes)) &&
      (track != Track::kSmall || window_.small_flights() < slow_start_.bound(context_.now));
  return fits || is_negligible(bytes);
}

std::optional<CallGate::Permit> CallGate::permit(const Demand& demand) {
  const Window::Cost cost = cost_of(demand);
  const bool scouts = is_scout(demand);
  if (passes_as_repeat(demand)) {
    next_repeat_at_ = context_.now + kGapOfPassingRepeats;
  } else if (!scouts && !has_room(cost.track(), cost.small + cost.bulk)) {
    return std::nullopt;
  }
  last_admitted_ = context_.now;
  window_.set_congested(context_.congestion.is_heavy(context_.now));
  Permit permit{.credit = demand.is_write ? demand.value_bytes : credit_for_answer(demand, cost),
                .is_scout = scouts};
  // Send a value of over half the window as a block, which can be cancelled if the links prove too
  // slow for it. A value in the log cannot.
  const bool is_pulled = demand.is_write && demand.value_bytes >= kLargeValueBytes &&
                         demand.value_bytes > window_.size() / 2;
  if (is_pulled) permit.credit = 0;
  const Rank primary = context_.view->primary(demand.range).value_or(context_.self).rank;
  const bool is_direct = is_pulled || router_.next_hop(primary) == primary;
  // A way through a hop is longer than a direct one to the same domain.
  const BaseDelays::Path path = 2 * context_.path_to(primary) + (is_direct ? 0 : 1);
  permit.ticket = window_.take(cost, destination_of(demand), context_.now, path);
  if (is_direct) permit.share = node_windows_.take(demand.range, cost, primary);
  context_.precedence.on_call(traffic_of(demand), context_.now);
  return permit;
}

uint32_t CallGate::credit_for_answer(const Demand& demand, Window::Cost cost) const {
  // The nth read that is out gets 1/n of half the window, so all together get only a few windows.
  const uint64_t share = window_.size() / 2 / (1 + window_.flights());
  const uint64_t expected = cost.small + cost.bulk - demand.key_bytes;
  const uint64_t credit =
      std::max({kAnswerTolerance * expected, share, uint64_t{demand.value_bytes}});
  return static_cast<uint32_t>(std::min<uint64_t>(credit, kMostLoggedBytes));
}

void CallGate::on_written(Permit& permit) {
  on_heard(permit);
  abandon(permit);
}

void CallGate::on_read(Permit& permit, AnswerSizes::Kind key_kind, size_t answer_bytes) {
  answer_sizes_.note(key_kind, answer_bytes);
  on_heard(permit);
}

void CallGate::on_heard(Permit& permit) {
  heard_at_ = context_.now;
  if (const auto queueing = window_.on_answer(permit.ticket, context_.now)) {
    slow_start_.on_answer(*queueing, deadlines_.size() - held_calls_, context_.now);
  }
  permit.share.on_answer(context_.now);
  if (std::exchange(permit.is_scout, false) && !window_.is_silent()) node_windows_.start_afresh();
}

void CallGate::abandon(Permit& permit) {
  window_.abandon(permit.ticket);
  permit.share.abandon(context_.now);
}

// A burst may queue whole. But under a lasting overload a queue only costs cache misses, and copies
// of values that are then turned away. So callers then wait once it is long enough.
Intake CallGate::intake() const {
  const bool stands =
      context_.now - kLongestBreak < queue_seen_ && queue_seen_ - queue_began_ >= kCallDeadline / 2;
  if (!stands && !is_overloaded()) return {};
  return {.takes_small = deadlines_.size() < held_calls_ + kShortQueueCalls,
          .longest_wait = is_overloaded() ? ample_time() : kCallDeadline,
          .is_unanswered = heard_at_ <= queue_began_};
}

Time CallGate::tick(Duration margin, Caller& caller) {
  const Time now = context_.now;
  grace_ = std::max(-margin, Duration{});
  margin_ = margin + grace_;
  due_at_ = kNever;
  held_calls_ = 0;
  while (!deadlines_.empty() && (first_to_end().first <= now || context_.closed())) {
    caller.on_waited_out(first_to_end().second);
  }
  if (deadlines_.empty()) return kNever;

  window_.review(now);
  Pass pass;
  pass.from.fill({{Time::min(), 0}, 0});
  while (true) {
    const Demand* next = oldest(is_turn_ahead_, pass);
    if (next == nullptr) next = oldest(!is_turn_ahead_, pass);
    if (next == nullptr) break;
    serve(first_of_range(*next), pass, caller);
  }
  if (deadlines_.size() > held_calls_) {
    if (now - kLongestBreak >= queue_seen_) queue_began_ = now;
    queue_seen_ = now;
  }
  if (!deadlines_.empty()) due_at_ = std::min(due_at_, first_to_end().first);
  return std::min(due_at_, window_.review(now));
}

// Among the calls that neither their range nor an older call that found no room holds back.
const CallGate::Demand* CallGate::oldest(bool goes_ahead, Pass& pass) {
  const Demand* found = goes_ahead ? nullptr : next_of_run(pass);
  if (found != nullptr) return found;
  const size_t first_class = goes_ahead ? size_t{kKinds} : 0;
  for (size_t index = first_class; index < first_class + kKinds; ++index) {
    for (auto head = heads_[index].upper_bound(pass.from[index]); head != heads_[index].end();
         ++head) {
      const Line& line = lines_.at(head->second);
      const Demand& first = line.begin()->second;
      const bool serves = context_.view->serves(first.range);
      if (serves && is_overloaded() && !has_time(first)) return &first;
      if (is_held(first)) {
        pass.from[index] = *head;
        held_calls_ += serves ? 0 : line.size();
        continue;
      }
      const Limit limit = limit_of(first);
      if (pass.is_full[limit] && !passes_as_repeat(first)) break;
      if (owed_to_[limit] == index) return &first;
      found = older_of(first, found);
      break;
    }
  }
  return found;
}

// A range that seldom has room could have it always in the turn of the calls that do not go ahead.
// So they give that turn to an older call like them that has waited long.
const CallGate::Demand& CallGate::first_of_range(const Demand& next) {
  const auto ahead = next.goes_ahead ? lines_.end() : lines_.find(line_of(next) + kKinds);
  const Demand* first = ahead != lines_.end() ? &ahead->second.begin()->second : nullptr;
  const bool competes = first != nullptr && has_time(next) && has_waited_long(*first) &&
                        limit_of(*first) == limit_of(next) && !is_held(*first);
  return *older_of(next, competes ? first : nullptr);
}

const CallGate::Demand* CallGate::next_of_run(const Pass& pass) {
  const auto line = run_.calls_left > 0 ? lines_.find(run_.line) : lines_.end();
  if (line == lines_.end()) return nullptr;
  const Demand& next = line->second.begin()->second;
  return pass.is_full[limit_of(next)] || is_held(next) ? nullptr : &next;
}

void CallGate::serve(Demand demand, Pass& pass, Caller& caller) {
  if (!has_time(demand)) {
    triage_.on_late(context_.now);
    if (!demand.is_patient) return caller.on_too_late(demand.number);
    // It leaves its line, and ends only when its time is up.
    withdraw(demand);
    deadlines_.emplace(true, demand.deadline, demand.number);
    return;
  }
  std::optional<Permit> given = permit(demand);
  owed_to_[limit_of(demand)] = given ? std::nullopt : std::optional(class_of(demand));
  if (!given) {
    pass.is_full[limit_of(demand)] = true;
    return;
  }
  is_turn_ahead_ = !demand.goes_ahead;
  // The oldest call begins a run, which lasts for a part of the window, whatever its kind.
  if (run_.line == line_of(demand) && run_.calls_left > 0) {
    --run_.calls_left;
  } else if (!demand.goes_ahead && limit_of(demand) == kSmallTrack) {
    run_ = {line_of(demand), window_.flights() / kRunsPerWindow};
  }
  withdraw(demand);
  caller.on_admitted(demand.number, std::move(*given));
}

}  // namespace holdfast::core
