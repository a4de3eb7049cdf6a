#include "testing/sim/network/tcp_flow.h"

#include <algorithm>

#include "testing/sim/network/network.h"

namespace holdfast::sim {
namespace {

// Linux's defaults.
constexpr Span kLeastTimeout = 200ms;
constexpr Span kProbeSlack = 2ms;
constexpr size_t kLeastSendBuffer = size_t{64} << 10;
constexpr size_t kMostSendBuffer = size_t{4} << 20;

constexpr size_t kSignalBytes = 32;

}  // namespace

Extent Extent::take_front(uint64_t most) {
  const Extent front{first, begin, std::min(end, begin + most)};
  begin = front.end;
  while (first != nullptr && first->end <= begin) first = first->next;
  return front;
}

void Segment::wake() { flow->network().arrive(*this); }

void TcpFlow::write(Packet& packet) {
  if (abandoned_) return network_->lose(packet);
  if (undelivered_.first == nullptr) {
    take_acknowledgements();
    const Instant now = network_->now();
    if (now > progress_at_ + kLeastTimeout + round_trip_) window_ = std::min(window_, kFirstWindow);
    progress_at_ = now;
  }
  if (!has_unsent()) unsent_.first = &packet;
  packet.missing = std::max(packet.bytes, kSignalBytes);
  packet.end = unsent_.end += packet.missing;
  undelivered_.push(packet);
}

void TcpFlow::close(bool powered) {
  powered_ = powered;
  const uint64_t end = unsent_.begin + kernel_room();
  if (unsent_.end <= end) return;
  Packet* last = unsent_.first;
  while (last->end < end) last = last->next;
  for (Packet* rest = std::exchange(last->next, nullptr); rest != nullptr;) {
    network_->recycle(*std::exchange(rest, rest->next));
  }
  undelivered_.last = last;
  last->whole = last->end == end;
  last->missing -= last->end - end;
  last->end = unsent_.end = end;
}

size_t TcpFlow::kernel_room() const {
  const size_t window = static_cast<size_t>(window_) * network_->model().packet_bytes;
  return std::clamp(window, kLeastSendBuffer, kMostSendBuffer / 2);
}

size_t TcpFlow::queued_bytes() const {
  return unsent_.size() - std::min<uint64_t>(unsent_.size(), kernel_room());
}

bool TcpFlow::is_half_received() const {
  const Packet* next = undelivered_.first;
  return next != nullptr && next->missing < next->bytes;
}

bool TcpFlow::is_receiver_full() const { return unread_bytes_ >= network_->model().receive_buffer; }

void TcpFlow::on_read(size_t bytes) {
  const bool was_full = is_receiver_full();
  unread_bytes_ -= bytes;
  if (!was_full) return;
  progress_at_ = network_->now();
  if (!is_receiver_full()) wake_by(network_->now() + network_->model().latency);
}

void TcpFlow::on_arrival(Segment& segment, Instant acknowledged) {
  segment.stage = Segment::Stage::kArrived;
  segment.acknowledged = acknowledged;
  for (Extent rest = segment.extent; rest.size() > 0;) {
    Packet& packet = *rest.first;
    packet.missing -= rest.take_front(packet.end - rest.begin).size();
  }
  while (undelivered_.first != nullptr && undelivered_.first->missing == 0) {
    Packet& packet = undelivered_.pop();
    if (packet.whole) unread_bytes_ += packet.bytes;
    packet.whole ? network_->deliver(packet) : network_->recycle(packet);
  }
  if (has_work()) wake_by(acknowledged);
}

void TcpFlow::on_drop(Segment& segment) {
  segment.stage = Segment::Stage::kDropped;
  ++dropped_;
  wake_by(network_->now());
}

void TcpFlow::wake_by(Instant when) {
  if (when >= alarm_) return;
  alarm_ = when;
  network_->agenda().wake_at(when, *this);
}

// The agenda cannot forget an alarm, so this may be one that an earlier connection set.
void TcpFlow::wake() {
  if (network_->now() < alarm_) return;
  alarm_ = Instant::max();
  advance();
}

bool TcpFlow::has_work() const {
  return powered_ && !abandoned_ && (has_unsent() || dropped_ > 0 || lost_.first != nullptr);
}

bool TcpFlow::is_stuck() const {
  return is_all_dropped() ||
         (flight_.first == nullptr && lost_.first == nullptr && has_unsent() && is_receiver_full());
}

void TcpFlow::advance() {
  if (!has_work()) return;
  // A dial gives up before TCP would repeat its first packets.
  if (dropped_ > 0 && undelivered_.first->signal <= Signal::kSynAck) return abandon();
  take_acknowledgements();
  const Instant now = network_->now();
  if (is_stuck() && now >= progress_at_ + from().stall_limit()) {
    return network_->give_up(*this);
  }
  if (is_all_dropped() && now >= resend_at()) time_out();
  send_what_fits();
  if (has_work()) wake_by(next_due());
}

Instant TcpFlow::next_due() const {
  Instant due = is_corked() ? last_departure : Instant::max();
  if (is_stuck()) due = std::min(due, progress_at_ + from().stall_limit());
  if (is_all_dropped()) return std::min(due, resend_at());
  const Segment* next = first_undropped();
  const bool arrived = next != nullptr && next->stage == Segment::Stage::kArrived;
  return arrived ? std::min(due, next->acknowledged) : due;
}

const Segment* TcpFlow::first_undropped() const {
  const Segment* segment = flight_.first;
  while (segment != nullptr && segment->stage == Segment::Stage::kDropped) segment = segment->next;
  return segment;
}

// The acknowledgement of a later segment shows a loss at once.
void TcpFlow::take_acknowledgements() {
  for (const Segment* next = first_undropped(); next != nullptr; next = first_undropped()) {
    if (next->stage != Segment::Stage::kArrived || next->acknowledged > network_->now()) return;
    while (flight_.first != next) mark_lost(flight_.pop());
    on_acknowledged(*next);
    network_->recycle(flight_.pop());
  }
}

void TcpFlow::on_acknowledged(const Segment& segment) {
  in_flight_ -= segment.packets;
  const Span sample = segment.acknowledged - segment.sent;
  round_trip_ = round_trip_ == Span{} ? sample : (7 * round_trip_ + sample) / 8;
  progress_at_ = std::max(progress_at_, segment.acknowledged);
  timer_began_ = std::max(timer_began_, segment.acknowledged);
  timeouts_ = 0;
  probed_ = false;
  if (!segment.filled_window || segment.sent < reduced_at_) return;
  const auto packets = static_cast<float>(segment.packets);
  const size_t most = kMostSendBuffer / network_->model().packet_bytes;
  window_ += window_ < threshold_ ? packets : packets / window_;
  window_ = std::min(window_, static_cast<float>(most));
}

void TcpFlow::mark_lost(Segment& segment) {
  in_flight_ -= segment.packets;
  sent_.lost += segment.packets;
  --dropped_;
  if (segment.sent >= reduced_at_ && timeouts_ == 0) {
    window_ = threshold_ = std::max(window_ / 2, 2.0F);
    reduced_at_ = network_->now();
  }
  if (lost_.first == nullptr || lost_.last->extent.begin < segment.extent.begin) {
    return lost_.push(segment);
  }
  Segment** place = &lost_.first;
  while ((*place)->extent.begin < segment.extent.begin) place = &(*place)->next;
  segment.next = std::exchange(*place, &segment);
}

// A flow with several packets out first probes for a lost tail. A thin one waits the whole time.
Instant TcpFlow::resend_at() const {
  if (may_probe()) return timer_began_ + 2 * round_trip_ + kProbeSlack;
  return timer_began_ + (kLeastTimeout + round_trip_) * (int64_t{1} << timeouts_);
}

void TcpFlow::time_out() {
  const bool probes = may_probe();
  probed_ = true;
  while (flight_.first != nullptr) mark_lost(flight_.pop());
  if (probes) return;
  window_ = 1;
  ++timeouts_;
  ++network_->counts().timeouts;
}

void TcpFlow::resend_now() {
  if (!has_work()) return;
  take_acknowledgements();
  if (!is_all_dropped() || undelivered_.first->signal <= Signal::kSynAck) return;
  while (flight_.first != nullptr) mark_lost(flight_.pop());
  window_ = std::max(window_, kFirstWindow);
  advance();
}

// Small writes gather while an earlier segment still waits in the node's own queue.
bool TcpFlow::is_corked() const {
  return unsent_.size() < network_->model().packet_bytes && last_departure > network_->now();
}

void TcpFlow::send_what_fits() {
  while (in_flight_ < static_cast<uint32_t>(window_)) {
    if (lost_.first != nullptr) {
      send(lost_.first->extent);
      if (lost_.first->extent.size() == 0) network_->recycle(lost_.pop());
    } else if (has_unsent() && !is_receiver_full() && !is_corked()) {
      send(unsent_);
    } else {
      return;
    }
  }
}

void TcpFlow::send(Extent& source) {
  const size_t packet_bytes = network_->model().packet_bytes;
  const uint32_t room = static_cast<uint32_t>(window_) - in_flight_;
  Segment& segment = network_->new_segment();
  segment.flow = this;
  segment.extent = source.take_front(std::min(room, network_->segment_packets()) * packet_bytes);
  segment.packets = (segment.extent.size() + packet_bytes - 1) / packet_bytes;
  segment.stage = Segment::Stage::kOnTheWire;
  segment.sent = network_->now();
  if (flight_.first == nullptr) timer_began_ = segment.sent;
  in_flight_ += segment.packets;
  sent_.all += segment.packets;
  const uint64_t wanted = in_flight_ + source.size() / packet_bytes;
  segment.filled_window = wanted >= static_cast<uint64_t>(window_);
  flight_.push(segment);
  network_->transmit(segment);
}

void TcpFlow::abandon() {
  abandoned_ = true;
  unsent_ = {};
  for (Packet* rest = std::exchange(undelivered_, {}).first; rest != nullptr;) {
    network_->lose(*std::exchange(rest, rest->next));
  }
}

void TcpFlow::free_segments() {
  abandoned_ = true;
  while (flight_.first != nullptr) network_->recycle(flight_.pop());
  while (lost_.first != nullptr) network_->recycle(lost_.pop());
}

}  // namespace holdfast::sim
