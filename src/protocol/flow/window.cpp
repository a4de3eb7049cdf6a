#include "protocol/flow/window.h"

#include <cmath>

namespace holdfast::core {
namespace {

// 10 ms of a port of 100 Mbit/s.
constexpr uint64_t kNodeInitialBytes = uint64_t{128} << 10;
constexpr uint64_t kLeastInitialBytes = uint64_t{4} << 10;
constexpr Duration kShortPath = milliseconds(2);
constexpr double kMostInitialBytes = 32 << 20;
// TCP delays a burst by so many round trips, while it dials and while its own window opens.
constexpr int kRampRoundTrips = 8;
// The round trips of a call that goes through a hop.
constexpr int kMostRoundTrips = 3;
constexpr uint64_t kLeastBytes = 32;
// A window of this size or more aims for the least delay.
constexpr double kAmpleBytes = 2 << 20;
// A piece of a fragment passes two windows, its coder's and its keeper's, and each sees the queue
// that the other keeps. So they aim for a longer delay, or both would shrink and leave links idle.
// On busy processors a longer queue would gain nothing.
constexpr double kAmpleBytesOfBlocks = 2 * kAmpleBytes;
// Ranks with small windows keep a queue at kMostQueueDelay. One that is behind that queue with all
// its calls, as on a hot or starved node, must aim for more, or its window would close. That is for
// calls of up to a packet, of which a few add little to any queue.
constexpr Duration kMostDelayOfTinyCalls = 2 * kMostQueueDelay;
// A window grows only to this multiple of the demand, as room that is never used is untested.
constexpr uint64_t kHeadroom = 4;
constexpr Duration kLongestGap = kCallDeadline / 2;  // Between two oversize messages.
// A window that was unused for so long knows no more than a new one. Doubling back from the least
// size would take 12 s.
constexpr Duration kRestToForget = 2 * kPromisedBound;
// Callers that are turned away pause, but their transfers go on meanwhile.
constexpr Duration kRestToForgetBlocks = kHalfLife;

uint64_t total(Window::Cost cost) { return cost.small + cost.bulk; }

}  // namespace

Window::Window(uint32_t ranks_per_node, int crossings, const Lateness& lateness, Time now,
               std::shared_ptr<BaseDelays> bases)
    : share_of_port_(std::max(kNodeInitialBytes / ranks_per_node, kLeastInitialBytes)),
      crossings_(crossings),
      lateness_(lateness),
      bases_(std::move(bases)),
      round_trip_(bases_->round_trip()),
      needed_at_(now),
      now_(now) {
  resize(initial());
}

// The first size grows with the cube of the round trip. A longer path holds more bytes, leaves
// fewer rounds to grow in before a deadline, and spends longer on cold connections.
uint64_t Window::initial() const {
  const double lengths = std::max(std::chrono::duration<double>(round_trip_) / kShortPath, 1.0);
  return static_cast<uint64_t>(std::min(
      static_cast<double>(share_of_port_) * lengths * lengths * lengths, kMostInitialBytes));
}

Duration Window::target_for(uint64_t size, Duration most) const {
  const bool fills_links = is_for_blocks_ && !lateness_.is_short_of_processors(now_);
  const double scale =
      std::sqrt((fills_links ? kAmpleBytesOfBlocks : kAmpleBytes) / static_cast<double>(size));
  const auto queued = std::chrono::duration_cast<Duration>(kLeastQueueDelay * scale);
  const Duration least = is_urgent_ ? kMostQueueDelay : kLeastQueueDelay;
  const Duration late = is_for_blocks_ ? lateness_.when_busy(now_) : lateness_.usual();
  const Duration all = crossings_ * (std::clamp(queued, least, most) + late);
  // A base that was learnt under load includes a queue, so it must not simply add to the target.
  return std::max({all - distance_, distance_ / 2,
                   std::min(kRampRoundTrips * round_trip_, crossings_ * kMostQueueDelay)});
}

void Window::start_afresh() {
  queueing_ = {};
  is_silent_ = false;
  resize(std::max(size_, initial()));
  round_ = {first_ticket_ + flights_.size()};
  for (Flight& flight : flights_) flight.window = size_;
}

void Window::resize(uint64_t size) {
  size_ = std::max(size, kLeastBytes);
  target_ = target_for(size_);
}

Time Window::review(Time now) {
  now_ = now;
  if (round_trip_ != bases_->round_trip()) {
    const uint64_t before = initial();
    round_trip_ = bases_->round_trip();
    resize(initial() > before ? std::max(size_, initial()) : size_ / (before / initial()));
  }
  while (!flights_.empty() && now >= flights_.front().sent + overdue_after()) {
    Flight& flight = flights_.front();
    sample(flight, 2 * overdue_after());  // It has taken one already.
    flight.is_late_small = flight.cost.track() == Track::kSmall;
    late_small_ += flight.is_late_small ? 1 : 0;
    make_overdue(first_ticket_, flight);
  }
  if (now - needed_at_ >= kHalfLife) {
    const auto shift = std::min<int64_t>((now - needed_at_) / kHalfLife, 16);
    const Duration rest = is_for_blocks_ ? kRestToForgetBlocks : kRestToForget;
    const bool has_rested = out_.empty() && std::ranges::max(last_sent_) <= now - rest;
    resize(size_ > initial() || has_rested ? std::max(size_ >> shift, initial())
                                           : std::min(size_ << shift, initial()));
    queueing_ /= int64_t{1} << shift;
    needed_at_ = now;
  }
  return flights_.empty() ? kNever : flights_.front().sent + overdue_after();
}

Time Window::room_at(Track track, uint64_t bytes) {
  const auto index = static_cast<size_t>(track);
  round_.demand = std::max(round_.demand, used_[index] + bytes);
  if (used_[index] + bytes <= size_) return Time::min();
  if (used_[index] > 0) return kNever;
  // Send an oversize message alone, then wait one round trip for each window's worth. The wait
  // shrinks as soon as answers are prompt, as the window itself would take many such rounds to
  // grow. An overdue flight among prompt answers was lost, and shows no queue.
  const std::chrono::duration<double> queueing = std::min(queueing_, queueing_of_answers_);
  const double strain = std::min(queueing / target_, 1.0);
  // The delay arose under the window that the last message had. A smaller one would count it twice.
  const uint64_t window = std::max(size_, last_window_[index]);
  const auto gap =
      std::chrono::duration_cast<Duration>(delay() * last_bytes_[index] / window * strain * strain);
  return last_sent_[index] + std::min(gap, kLongestGap);
}

// A few lost flights do not close a destination.
bool Window::is_stuck(Destination destination) const {
  if (overdue_.empty()) return false;
  const auto found = out_.find(destination);
  return found != out_.end() && found->second.overdue_bytes * kHeadroom >= size_;
}

bool Window::has_its_share(Destination destination) const {
  if (overdue_.empty() && 2 * (used_[0] + used_[1]) < size_) return false;
  const auto found = out_.find(destination);
  return found != out_.end() && 2 * found->second.bytes >= size_;
}

uint64_t Window::flights_to(Destination destination) const {
  const auto found = out_.find(destination);
  return found != out_.end() ? found->second.flights : 0;
}

Window::Ticket Window::take(Cost cost, Destination destination, Time now, BaseDelays::Path path) {
  for (size_t index = 0; const uint64_t bytes : {cost.small, cost.bulk}) {
    used_[index] += bytes;
    if (bytes > 0) {
      last_sent_[index] = now;
      last_bytes_[index] = bytes;
      last_window_[index] = size_;
    }
    ++index;
  }
  Out& out = out_[destination];
  out.bytes += total(cost);
  ++out.flights;
  if (cost.track() == Track::kSmall) ++open_small_;
  round_.demand = std::max({round_.demand, used_[0], used_[1]});
  flights_.push_back({now, cost, destination, size_, path});
  return first_ticket_ + flights_.size() - 1;
}

std::optional<Duration> Window::on_answer(Ticket& ticket, Time now) {
  now_ = now;
  std::optional<Duration> in_network;
  if (is_open(ticket)) {
    const Flight& flight = flights_[ticket - first_ticket_];
    const Duration base = bases_->note(flight.path, now - flight.sent, now);
    const Duration queueing = std::min(now - flight.sent - base, 2 * overdue_after());
    sample(flight, queueing);
    in_network = queueing - crossings_ * lateness_.usual();
    ++round_.answers;
    round_.bases += base;
    round_.queueing_of_answers += queueing;
    const bool is_prompt = now - flight.sent <= distance_ + crossings_ * kLeastQueueDelay;
    if (is_prompt && is_cut_off(now)) start_afresh();
    answered_at_ = now;
  } else if (const auto late = overdue_.find(ticket); is_silent_ && late != overdue_.end()) {
    // While no answer is on time, shrink the window by how late this one was.
    const Flight& flight = late->second;
    const double ratio =
        std::sqrt(std::chrono::duration<double>(distance_ + target_for(flight.window)) /
                  std::max(now - flight.sent, Duration(1)));
    resize(std::min(size_, static_cast<uint64_t>(static_cast<double>(flight.window) * ratio)));
  }
  abandon(ticket);
  return in_network;
}

void Window::set_aside(Ticket ticket) {
  if (is_open(ticket)) make_overdue(ticket, flights_[ticket - first_ticket_]);
}

void Window::make_overdue(Ticket ticket, Flight& flight) {
  overdue_.emplace(ticket, flight);
  out_[flight.destination].overdue_bytes += total(flight.cost);
  land(flight);
  retire(now_);
}

void Window::abandon(Ticket& ticket) {
  const Ticket ended = std::exchange(ticket, kNoTicket);
  if (is_open(ended)) {
    Flight& flight = flights_[ended - first_ticket_];
    forget(flight, false);
    land(flight);
    retire(now_);
  } else if (const auto node = overdue_.extract(ended)) {
    forget(node.mapped(), true);
  }
}

void Window::forget(const Flight& flight, bool was_overdue) {
  const auto out = out_.find(flight.destination);
  out->second.bytes -= total(flight.cost);
  --out->second.flights;
  late_small_ -= flight.is_late_small ? 1 : 0;
  if (was_overdue) out->second.overdue_bytes -= total(flight.cost);
  if (out->second.bytes == 0) out_.erase(out);
}

void Window::sample(const Flight& flight, Duration queueing) {
  ++round_.samples;
  round_.queueing += queueing;
  round_.windows += flight.window;
  round_.bytes += total(flight.cost);
}

void Window::land(Flight& flight) {
  flight.open = false;
  if (flight.cost.track() == Track::kSmall) --open_small_;
  used_[0] -= flight.cost.small;
  used_[1] -= flight.cost.bulk;
}

// Resizes the window at the end of a round. It scales the size that the samples were sent under,
// not the present one, so that one delay is not acted on twice. The square root damps noise.
void Window::retire(Time now) {
  for (; !flights_.empty() && !flights_.front().open; flights_.pop_front()) ++first_ticket_;
  if (first_ticket_ < round_.ends_before || round_.samples == 0) return;
  const Round round = std::exchange(round_, {first_ticket_ + flights_.size()});
  is_silent_ = round.answers == 0;
  if (!is_silent_) distance_ = round.bases / round.answers;
  queueing_ = std::max<Duration>(round.queueing / round.samples, Duration(1));
  queueing_of_answers_ =
      is_silent_ ? queueing_ : Duration(round.queueing_of_answers / round.answers);
  uint64_t seen = round.windows / round.samples;
  const bool are_tiny = round.bytes <= round.samples * kPacketBytes;
  // Room that was not used caused no delay, and taking it away step by step would take seconds.
  const uint64_t used = std::max(round.demand, kHeadroom * round.bytes / round.samples);
  if (is_congested_ && are_tiny && queueing_ > target_for(used, kMostDelayOfTinyCalls)) {
    seen = std::min(seen, used);
  }
  const std::chrono::duration<double> target =
      target_for(seen, are_tiny ? kMostDelayOfTinyCalls : kMostQueueDelay);
  // A base delay may hide a queue. So more than double the window only if the part of the delay
  // that the kernel's round trip does not explain is short too.
  const Duration unexplained = std::max(delay() - kMostRoundTrips * round_trip_, Duration(1));
  const double ratio =
      std::min(std::sqrt(target / queueing_), std::max(std::sqrt(target / unexplained), 2.0));
  const auto wanted = static_cast<uint64_t>(static_cast<double>(seen) * ratio);
  resize(std::min(wanted, std::max({size_, initial(), kHeadroom * round.demand})));
  if (2 * kHeadroom * round.demand >= size_) needed_at_ = now;
}

}  // namespace holdfast::core
