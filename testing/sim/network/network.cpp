#include "testing/sim/network/network.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "testing/sim/process.h"

namespace holdfast::sim {
namespace {

constexpr size_t kHeaderBytes = 66;  // Ethernet, IP and TCP.
// Linux sends about this much of a flow at once. It also keeps the events of a transfer few.
constexpr Span kSegmentTime = 1ms;
constexpr size_t kMostSegmentBytes = size_t{256} << 10;
constexpr int kLeastSegmentsInQueue = 8;

bool would_bounce(const Socket& from) { return from.other().is_gone() || from.connection().broken; }

// A real socket breaks after 2 s without progress. Model::stall_limit may be far longer.
constexpr uint32_t kMostRealTimeouts = 3;

bool joins(const Connection& connection, const Process& a, const Process& b) {
  const auto& [dialer, listener] = connection.ends;
  return connection.holders > 0 && !connection.broken &&
         ((&dialer.process() == &a && &listener.process() == &b) ||
          (&dialer.process() == &b && &listener.process() == &a));
}

}  // namespace

void Packet::wake() { network.arrive(*this); }

Network::Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed)
    : agenda_(agenda), model_(model), dice_(seed), ports_(layout.node_count()) {
  size_segments();
}

void Network::size_segments() {
  const Span time = std::min(kSegmentTime, model_.queue / kLeastSegmentsInQueue);
  const size_t fitting = time / std::max(work_for(model_.packet_bytes, 1), Span(1));
  segment_packets_ =
      std::max<size_t>(std::min(fitting, kMostSegmentBytes / model_.packet_bytes), 1);
}

Socket& Network::connect(Process& dialer, Process& listener, LinkId link) {
  if (spare_connections_.empty()) {
    spare_connections_.push_back(connections_.size());
    connections_.emplace_back();
  }
  const uint32_t index = spare_connections_.back();
  spare_connections_.pop_back();
  Connection& connection = connections_[index];
  auto& [near, far] = connection.ends;
  connection = {{Socket(connection, dialer), Socket(connection, listener)},
                {TcpFlow(*this, near), TcpFlow(*this, far)},
                link,
                index};
  ++counts_.dials;
  return near;
}

void Network::release(Connection& connection) {
  if (--connection.holders > 0) return;
  for (TcpFlow& flow : connection.flows) flow.free_segments();
  spare_connections_.push_back(connection.index);
}

Packet& Network::allocate(Socket& from, Signal signal, size_t bytes) {
  if (spare_packets_.empty()) spare_packets_.push_back(&packets_.emplace_back(*this));
  Packet& packet = *spare_packets_.back();
  spare_packets_.pop_back();
  ++from.connection().holders;
  packet.from = &from;
  packet.signal = signal;
  packet.in_order = packet.whole = true;
  packet.bytes = bytes;
  return packet;
}

void Network::recycle(Packet& packet) {
  if (packet.signal == Signal::kMessage) packet.envelope.message.emplace<Staged>();
  release(packet.from->connection());
  spare_packets_.push_back(&packet);
}

Segment& Network::new_segment() {
  if (spare_segments_.empty()) return segments_.emplace_back();
  Segment& segment = *spare_segments_.back();
  spare_segments_.pop_back();
  return segment;
}

Span Network::work_for(size_t payload, uint32_t packets) const {
  const auto bytes = static_cast<double>(payload + packets * kHeaderBytes);
  return std::max(Span(static_cast<int64_t>(bytes * 1e9 / model_.node_bytes_per_second)),
                  model_.packet_gap * packets);
}

uint32_t Network::link_of(const Socket& socket) const {
  return socket.process().node().value / model_.nodes_per_link;
}

bool Network::is_local(const Socket& from) const { return link_of(from) == link_of(from.other()); }

Network::Ports& Network::ports_of(const Socket& socket) { return ports_[link_of(socket)]; }

Activity Network::activity_of(NodeId node) const {
  const Ports& ports = ports_[node.value / model_.nodes_per_link];
  return {.in = ports.down.carried(),
          .out = ports.up.carried(),
          .mtu = static_cast<uint32_t>(model_.packet_bytes)};
}

NodeId Network::add_node() {
  ports_.emplace_back();
  return {static_cast<uint32_t>(ports_.size() - 1)};
}

void Network::set_slowdown(NodeId node, double factor) {
  Ports& ports = ports_[node.value / model_.nodes_per_link];
  ports.up.set_slowdown(factor);
  ports.down.set_slowdown(factor);
}

void Network::send(Socket& from, Signal signal) {
  from.flow().write(allocate(from, signal, 0));
  from.flow().advance();
}

void Network::send(Socket& from, Envelope&& envelope, size_t bytes) {
  Packet& packet = allocate(from, Signal::kMessage, bytes);
  packet.envelope = std::move(envelope);
  const Message& message = packet.envelope.message;
  if (std::holds_alternative<Request>(message) || std::holds_alternative<Reply>(message) ||
      std::holds_alternative<Walk>(message)) {
    if (dice_.chance(model_.late_chance)) return set_aside(packet);
    if (dice_.chance(model_.double_chance)) {
      Packet& copy = allocate(from, Signal::kMessage, bytes);
      copy.envelope = packet.envelope;
      set_aside(copy);
    }
  }
  if (!from.flow().has_unsent()) unflushed_.push_back(&from.flow());
  from.flow().write(packet);

  if (!dice_.chance(model_.break_chance)) return;
  Connection& connection = from.connection();
  ++connection.holders;
  agenda_.after(dice_.up_to(2 * model_.latency), [this, &connection] {
    sever(connection);
    release(connection);
  });
}

void Network::flush() {
  for (TcpFlow* flow : unflushed_) flow->advance();
  unflushed_.clear();
}

std::optional<Instant> Network::enter(Port& port, const Segment& segment) {
  const Span work = work_for(segment.extent.size(), segment.packets);
  const std::optional<Instant> start = port.enter(now(), work, model_.queue);
  if (start) {
    port.count({segment.extent.size() + segment.packets * kHeaderBytes, segment.packets});
  } else {
    counts_.packets_dropped += segment.packets;
  }
  return start;
}

// Returns how long the bytes take through the narrow paths on their way.
Span Network::queue_on_path(const Socket& from, uint64_t bytes, Instant at) {
  Instant through = at;
  for (Obstacle& obstacle : obstacles_) {
    if (obstacle.bytes_per_second == 0 || !obstacle.from[from.process().rank().value] ||
        !obstacle.to[from.other().process().rank().value]) {
      continue;
    }
    Instant& free_at = obstacle.free_at[link_of(from)];
    through = free_at = std::max(through, free_at) +
                        span_of(static_cast<double>(bytes) / obstacle.bytes_per_second);
  }
  return through - at;
}

void Network::transmit(Segment& segment) {
  TcpFlow& flow = *segment.flow;
  Socket& from = flow.from();
  if (!is_local(from)) {
    const std::optional<Instant> start = enter(ports_of(from).up, segment);
    if (!start) return flow.on_drop(segment);
    flow.last_departure = *start;
    counts_.bytes += segment.extent.size() + segment.packets * kHeaderBytes;
    counts_.packets += segment.packets;
  }
  Instant arrival = std::max({now(), flow.last_departure, from.process().busy_until()});
  arrival += queue_on_path(from, segment.extent.size() + segment.packets * kHeaderBytes, arrival);
  arrival += draw_latency();
  if (dice_.chance(model_.hiccup_chance)) arrival += dice_.up_to(model_.hiccup);
  for (const Obstacle& obstacle : obstacles_) {
    if (obstacle.from[from.process().rank().value] &&
        obstacle.to[from.other().process().rank().value]) {
      arrival += obstacle.delay;
    }
  }
  flow.last_arrival = std::max(flow.last_arrival, arrival);
  if (from.connection().dialed.lane == Lane::kBulk &&
      segment.extent.first->signal == Signal::kMessage) {
    last_bulk_arrival_ = std::max(last_bulk_arrival_, flow.last_arrival);
  }
  ++from.connection().holders;
  agenda_.wake_at(flow.last_arrival, segment);
}

void Network::arrive(Segment& segment) {
  Connection& connection = segment.flow->from().connection();
  if (!download(segment)) release(connection);
}

// True if the segment waits at the far port, and will wake again.
bool Network::download(Segment& segment) {
  const Socket& from = segment.flow->from();
  if (segment.stage == Segment::Stage::kOnTheWire && !is_local(from)) {
    Port& port = ports_of(from.other()).down;
    const std::optional<Instant> start = enter(port, segment);
    if (!start) {
      segment.flow->on_drop(segment);
      return false;
    }
    // Most segments are one packet at an idle port, and those are spared a second event.
    if (*start > now() || segment.packets > 1) {
      segment.stage = Segment::Stage::kAtFarPort;
      agenda_.wake_at(port.free_at(), segment);
      return true;
    }
  }
  if (!segment.flow->is_abandoned()) receive(segment);
  return false;
}

void Network::receive(Segment& segment) {
  TcpFlow& flow = *segment.flow;
  Socket& from = flow.from();
  if (is_rejected(from)) {
    reset(from, draw_latency(),
          segment.extent.first->signal == Signal::kSyn ? Signal::kRefusal : Signal::kReset);
    from.connection().broken = true;
    return flow.abandon();
  }
  if (!can_pass(from, true) || is_dropped(segment)) {
    if (!obstacles_.empty()) obstructed_.insert(from.number());
    return flow.on_drop(segment);
  }
  if (would_bounce(from) && segment.extent.first->signal != Signal::kSyn) {
    reset(from, draw_latency());
    return flow.abandon();
  }
  flow.on_arrival(segment, acknowledge(segment));
  if (flow.is_half_received()) from.other().on_part_received();
}

// Returns when the sender hears of the segment. A lone packet's acknowledgement rides on other
// traffic, and takes no room of its own.
Instant Network::acknowledge(const Segment& segment) {
  const Socket& from = segment.flow->from();
  Instant heard = now() + model_.latency;
  if (is_local(from)) return heard;
  for (Port* port : {&ports_of(from.other()).up, &ports_of(from).down}) {
    heard += port->backlog(now());
    if (segment.packets > 1) port->enter(now(), work_for(0, 1), model_.queue);
  }
  return heard + queue_on_path(from.other(), kHeaderBytes, now());
}

void Network::deliver(Packet& packet) {
  Socket& to = packet.from->other();
  if (packet.signal != Signal::kSyn) return to.process().arrive(packet);
  send(to, to.process().dead() ? Signal::kRefusal : Signal::kSynAck);
  recycle(packet);
}

void Network::set_aside(Packet& packet) {
  packet.in_order = false;
  agenda_.wake_at(agenda_.now() + dice_.magnitude(model_.latency, model_.lateness), packet);
}

// What had reached the far kernel can still be read there, after a new connection's messages.
void Network::lose(Packet& packet) {
  const bool straggles =
      packet.signal == Signal::kMessage && packet.whole && dice_.chance(model_.straggle_chance);
  straggles ? set_aside(packet) : recycle(packet);
}

void Network::reset(Socket& socket, Span delay, Signal signal) {
  if (socket.is_gone()) return;
  Packet& packet = allocate(socket.other(), signal, 0);
  packet.in_order = false;
  agenda_.wake_at(agenda_.now() + delay, packet);
}

void Network::bounce(Packet& packet) {
  if (!packet.in_order) return recycle(packet);
  if (packet.signal != Signal::kReset) reset(*packet.from, draw_latency());
  lose(packet);
}

// A packet for a socket that is gone does not settle anything until the reset can come back.
bool Network::can_pass(const Socket& from, bool may_bounce) const {
  const Process& to = from.other().process();
  if (!to.powered()) return false;
  if (obstacles_.empty()) return true;
  const Rank sender = from.process().rank();
  return !blocked(sender, to.rank()) &&
         !(may_bounce && would_bounce(from) && blocked(to.rank(), sender));
}

bool Network::is_dropped(const Segment& segment) {
  const Socket& from = segment.flow->from();
  const size_t bytes = std::min<size_t>(segment.extent.size(), model_.packet_bytes);
  return std::ranges::any_of(obstacles_, [&](const Obstacle& obstacle) {
    if (!obstacle.from[from.process().rank().value] ||
        !obstacle.to[from.other().process().rank().value]) {
      return false;
    }
    return (obstacle.largest_packet > 0 && bytes > obstacle.largest_packet) ||
           (obstacle.loss > 0 && dice_.chance(obstacle.loss));
  });
}

void Network::arrive(Packet& stray) {
  Process& to = stray.from->other().process();
  const bool from_own_kernel = stray.signal == Signal::kReset || stray.signal == Signal::kRefusal;
  const bool passes = from_own_kernel || can_pass(*stray.from, false);
  if (!passes || to.dead()) return recycle(stray);
  if (stray.signal == Signal::kMessage && stray.from->process().dead()) last_from_the_dead_ = now();
  to.arrive(stray);
}

// Only the sender's kernel gives up. The other end stays half open until it next sends.
void Network::give_up(TcpFlow& flow) {
  ++counts_.stalled_connections;
  flow.from().connection().broken = true;
  reset(flow.from());
  flow.abandon();
}

void Network::sever(Connection& connection) {
  connection.broken = true;
  for (Socket& end : connection.ends) reset(end, draw_latency());
  for (TcpFlow& flow : connection.flows) flow.abandon();
}

void Network::break_connection(Process& a, Process& b, Lane lane) {
  for (Connection& connection : connections_) {
    if (connection.dialed.lane == lane && joins(connection, a, b)) sever(connection);
  }
}

Network::ObstacleId Network::add(Obstacle obstacle) {
  return obstacles_.insert(obstacles_.end(), std::move(obstacle));
}

void Network::remove(ObstacleId obstacle) {
  obstacles_.erase(obstacle);
  for (const uint32_t number : std::exchange(obstructed_, {})) {
    const Socket& from = connections_[number / 2].ends[number % 2];
    if (can_pass(from, true)) {
      from.flow().resend_now();
    } else {
      obstructed_.insert(number);
    }
  }
}

bool Network::blocked(Rank from, Rank to) const {
  return std::ranges::any_of(obstacles_, [&](const Obstacle& obstacle) {
    return obstacle.delay == Span{} && obstacle.largest_packet == 0 && obstacle.loss == 0 &&
           obstacle.bytes_per_second == 0 && obstacle.from[from.value] && obstacle.to[to.value];
  });
}

bool Network::is_rejected(const Socket& from) const {
  return std::ranges::any_of(obstacles_, [&](const Obstacle& obstacle) {
    return obstacle.rejects && obstacle.from[from.process().rank().value] &&
           obstacle.to[from.other().process().rank().value];
  });
}

void Network::set_rate(double node_bytes_per_second) {
  model_.node_bytes_per_second = node_bytes_per_second;
  size_segments();
}

void Network::calm() {
  model_.packet_gap = {};
  set_rate(Model{}.node_bytes_per_second);
  model_.hiccup_chance = model_.break_chance = model_.late_chance = model_.double_chance = 0;
  // A resend that a full port has dropped would leave its connection idle for many seconds more.
  for (Connection& connection : connections_) {
    for (TcpFlow& flow : connection.flows) {
      if (flow.is_abandoned() || flow.timeouts_in_a_row() <= kMostRealTimeouts) continue;
      if (can_pass(flow.from(), true)) flow.resend_now();
    }
  }
}

bool Network::linked(const Process& a, const Process& b) const {
  return std::ranges::any_of(connections_,
                             [&](const Connection& each) { return joins(each, a, b); });
}

uint32_t Network::most_links() const {
  absl::flat_hash_map<uint32_t, uint32_t> counts;
  uint32_t most = 0;
  for (const Connection& connection : connections_) {
    for (const Socket& end : connection.ends) {
      if (end.stage() != Socket::Stage::kOpen || connection.dialed.lane != Lane::kSmall) continue;
      most = std::max(most, ++counts[end.process().index()]);
    }
  }
  return most;
}

}  // namespace holdfast::sim
