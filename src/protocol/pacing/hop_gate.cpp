#include "protocol/pacing/hop_gate.h"

#include "protocol/pacing/call_cost.h"

namespace holdfast::core {
namespace {

// Beyond this a request passes, as it would if hops did not admit.
constexpr uint64_t kMostWaitingBytes = uint64_t{8} << 20;
constexpr Duration kLongestWait = kResendBackstop;
// Each look for late requests visits all of a line.
constexpr Duration kLateGrain = milliseconds(10);
// An origin rests for up to so many times as long as its request has waited.
constexpr int64_t kRestPerWait = 4;

uint64_t memory_for(const Request& request) {
  return sizeof(Request) + request.key.size() + request.value.size();
}

// A wait may be held by its primary, a settle is tiny, and a block is pulled.
bool is_admitted_by_hops(const Request& request) {
  return request.expires != kNever && request.op <= Op::kAdd && !request.is_block();
}

}  // namespace

bool HopGate::admit(const Request& request) {
  if (!is_admitted_by_hops(request) || waiting_bytes_ >= kMostWaitingBytes) return true;
  const Window::Cost cost =
      is_write(request.op)
          ? cost_of_call(request.key.size(), request.value.size(), context_.layout().copies())
          : cost_of_read(request.key.size(), answer_sizes_.last(AnswerSizes::kind_of(request)));
  const LineId id(request.range, cost.track());
  if (!lines_.contains(id) &&
      windows_.room_at(request.range, cost, request.began) <= context_.now) {
    note_flight(request, windows_.take(request.range, cost, request.target), {});
    return true;
  }
  context_.count("request_waited_at_hop");
  // Its origin has to hear of a cancellation in time, through the same slow range.
  const Time late_at = std::min(request.expires - std::min(windows_.delay(request.range), kWayBack),
                                context_.now + kLongestWait);
  Line& line = lines_[id];
  line.late_at = std::min(line.late_at, late_at);
  const std::pair place(request.began, name_of(request.path));
  if (line.requests.try_emplace(place, Waiting{request, cost, context_.now, late_at}).second) {
    waiting_bytes_ += memory_for(request);
  }
  return false;
}

void HopGate::note_flight(const Request& request, NodeWindows::Share share, Duration waited) {
  Flight& flight = flights_[name_of(request.path)];
  flight.share.abandon(context_.now);
  flight = {std::move(share), context_.now, waited};
  if (request.op == Op::kGet) flight.key_kind = AnswerSizes::kind_of(request);
}

void HopGate::on(Reply& reply) {
  const auto found = flights_.empty() ? flights_.end() : flights_.find(name_of(reply.path));
  if (found == flights_.end()) return;
  Flight flight = std::move(flights_.extract(found).mapped());
  if (reply.verdict == Verdict::kRefused || reply.verdict == Verdict::kHeld) {
    return flight.share.abandon(context_.now);
  }
  flight.share.on_answer(context_.now);
  if (flight.key_kind) answer_sizes_.note(*flight.key_kind, reply.outcome.value.size());
  if (flight.waited > Duration{} && !lines_.empty()) {
    reply.path.ask_for_rest(flight.waited * kRestPerWait * (context_.random() % 1024) / 1024);
  }
}

// A write that is late goes on as its own cancellation. Only its primary can make that certain, as
// the network may yet deliver another copy of the request.
void HopGate::end_late(Line& line, Send send, Send give_back) {
  const Time now = context_.now;
  line.late_at = kNever;
  for (auto place = line.requests.begin(); place != line.requests.end();) {
    auto& [request, cost, since, late_at] = place->second;
    if (now < late_at) {
      line.late_at = std::min(line.late_at, std::max(late_at, now + kLateGrain));
      ++place;
      continue;
    }
    context_.count("request_late_at_hop");
    waiting_bytes_ -= memory_for(request);
    if (is_write(request.op)) {
      request.cancel();
      request.expires = kNever;
      note_flight(request, {}, now - since);
      send(std::move(request));
    } else {
      give_back(std::move(request));
    }
    place = line.requests.erase(place);
  }
}

Time HopGate::serve(Line& line, Send send) {
  while (!line.requests.empty()) {
    const Waiting& first = line.requests.begin()->second;
    const RangeId range = first.request.range;
    // Its origin sends it again, to the range's new holders, but for a get whose primary stays.
    const View& view = *context_.view;
    const bool is_stale =
        view.range(range).generation > first.request.generation &&
        (first.request.op != Op::kGet || view.primary(range) != view.member(first.request.target));
    if (const Time room_at = windows_.room_at(range, first.cost, first.request.began);
        !is_stale && room_at > context_.now) {
      return std::min(room_at, line.late_at);
    }
    Waiting next = std::move(line.requests.extract(line.requests.begin()).mapped());
    waiting_bytes_ -= memory_for(next.request);
    if (is_stale) continue;
    note_flight(next.request, windows_.take(range, next.cost, next.request.target),
                context_.now - next.since);
    send(std::move(next.request));
  }
  return kNever;
}

void HopGate::forget_unanswered() {
  sweep_at_ = context_.now + kResendBackstop / 4;
  std::vector<Name> names;
  for (const auto& [name, flight] : flights_) {
    if (context_.now >= flight.sent + kResendBackstop) names.push_back(name);
  }
  std::ranges::sort(names);
  for (const Name& name : names) flights_.extract(name).mapped().share.abandon(context_.now);
}

Time HopGate::tick(Send send, Send give_back) {
  windows_.next_turn();
  if (context_.now >= sweep_at_) forget_unanswered();
  Time due = flights_.empty() ? kNever : sweep_at_;
  for (auto line = lines_.begin(); line != lines_.end();) {
    if (context_.now >= line->second.late_at) end_late(line->second, send, give_back);
    due = std::min(due, serve(line->second, send));
    line = line->second.requests.empty() ? lines_.erase(line) : std::next(line);
  }
  return due;
}

}  // namespace holdfast::core
