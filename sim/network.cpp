#include "sim/network.h"

#include <algorithm>

#include "sim/process.h"

namespace holdfast::sim {
namespace {

// Connections share a port packet by packet, so a small message waits for a busy port's queue and
// not for whole values.
constexpr Span kPortQueue = 100us;

bool is_bulk(const Packet& packet) {
  return packet.signal >= Signal::kMessage && packet.from->connection().dialed.lane == Lane::kBulk;
}

bool joins(const Connection& connection, const Process& a, const Process& b) {
  const auto& [dialer, listener] = connection.ends;
  return connection.holders > 0 && !connection.broken &&
         ((&dialer.process() == &a && &listener.process() == &b) ||
          (&dialer.process() == &b && &listener.process() == &a));
}

}  // namespace

void Packet::wake() { network.arrive(*this); }

Network::Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed)
    : agenda_(agenda), model_(model), dice_(seed), ports_(layout.node_count()) {}

Socket& Network::connect(Process& dialer, Process& listener, LinkId link) {
  if (spare_connections_.empty()) {
    spare_connections_.push_back(connections_.size());
    connections_.emplace_back();
  }
  const uint32_t index = spare_connections_.back();
  spare_connections_.pop_back();
  Connection& connection = connections_[index];
  connection = {{Socket(connection, dialer), Socket(connection, listener)}, link, index};
  return connection.ends[0];
}

void Network::release(Connection& connection) {
  if (--connection.holders == 0) spare_connections_.push_back(connection.index);
}

Packet& Network::allocate(Socket& from, Signal signal, size_t bytes) {
  if (spare_packets_.empty()) spare_packets_.push_back(&packets_.emplace_back(*this));
  Packet& packet = *spare_packets_.back();
  spare_packets_.pop_back();
  ++from.connection().holders;
  packet.from = &from;
  packet.signal = signal;
  packet.in_order = true;
  packet.downloaded = !is_bulk(packet);
  packet.bytes = bytes;
  return packet;
}

void Network::recycle(Packet& packet) {
  if (packet.signal == Signal::kMessage) packet.envelope.message.emplace<Staged>();
  release(packet.from->connection());
  spare_packets_.push_back(&packet);
}

Span Network::transfer_time(size_t bytes) const {
  return Span(
      static_cast<int64_t>(static_cast<double>(bytes) * 1e9 / model_.node_bytes_per_second));
}

Network::Port& Network::port_of(const Socket& socket) {
  return ports_[socket.process().node().value];
}

void Network::send(Socket& from, Signal signal) {
  transmit(allocate(from, signal, 0), from.process().busy_until());
}

void Network::send(Socket& from, Envelope&& envelope, size_t bytes) {
  Packet& packet = allocate(from, Signal::kMessage, bytes);
  packet.envelope = std::move(envelope);
  const Message& message = packet.envelope.message;
  if (std::holds_alternative<Request>(message) || std::holds_alternative<Reply>(message)) {
    if (dice_.chance(model_.late_chance)) {
      from.forget(bytes);
      return set_aside(packet);
    }
    if (dice_.chance(model_.double_chance)) {
      Packet& copy = allocate(from, Signal::kMessage, bytes);
      copy.envelope = packet.envelope;
      set_aside(copy);
    }
  }
  transmit(packet, from.process().busy_until());
  if (is_bulk(packet)) last_bulk_arrival_ = std::max(last_bulk_arrival_, from.last_arrival);
}

void Network::transmit(Packet& packet, Instant when) {
  Socket& from = *packet.from;
  Instant arrival = std::max(when, upload(packet)) + draw_latency();
  if (dice_.chance(model_.hiccup_chance)) arrival += dice_.up_to(model_.hiccup);
  for (const Obstacle& obstacle : obstacles_) {
    if (obstacle.from[from.process().rank().value] &&
        obstacle.to[from.other().process().rank().value]) {
      arrival += obstacle.delay;
    }
  }
  from.last_arrival = std::max(from.last_arrival, arrival);
  agenda_.wake_at(from.last_arrival, packet);

  if (packet.signal != Signal::kMessage || !dice_.chance(model_.break_chance)) return;
  Connection& connection = from.connection();
  ++connection.holders;
  agenda_.after(dice_.up_to(2 * model_.latency), [this, &connection] {
    sever(connection);
    release(connection);
  });
}

// Returns when the packet starts to leave its node.
Instant Network::upload(const Packet& packet) {
  Port& port = port_of(*packet.from);
  const Instant start = std::max(agenda_.now(), port.upload_free);
  port.upload_free = start + transfer_time(packet.bytes);
  if (is_bulk(packet)) return start;
  if (model_.packet_gap > Span{} && packet.signal == Signal::kMessage) return queue_packet(packet);
  return std::min(start, agenda_.now() + kPortQueue) + transfer_time(packet.bytes);
}

Instant Network::queue_packet(const Packet& packet) {
  Instant& leaves = packet_leaves_[packet.from->number()];
  if (leaves > agenda_.now()) return leaves;
  Instant& next = port_of(*packet.from).next_packet;
  return leaves = next = std::max(next, agenda_.now()) + model_.packet_gap;
}

void Network::set_aside(Packet& packet) {
  packet.in_order = false;
  agenda_.wake_at(agenda_.now() + dice_.magnitude(model_.latency, model_.lateness), packet);
}

// What had reached the far kernel can still be read there, after a new connection's messages.
void Network::lose(Packet& packet) {
  const bool straggles = packet.signal == Signal::kMessage && dice_.chance(model_.straggle_chance);
  straggles ? set_aside(packet) : recycle(packet);
}

void Network::reset(Socket& socket, Span delay) {
  if (socket.is_gone()) return;
  Packet& packet = allocate(socket.other(), Signal::kReset, 0);
  packet.in_order = false;
  packet.downloaded = true;
  agenda_.wake_at(agenda_.now() + delay, packet);
}

void Network::bounce(Packet& packet) {
  if (!packet.in_order) return recycle(packet);
  if (packet.signal != Signal::kReset) reset(*packet.from, draw_latency());
  lose(packet);
}

// A packet for a socket that is gone does not settle anything until the reset can come back.
bool Network::can_pass(const Packet& packet) const {
  const Socket& to = packet.from->other();
  if (!to.process().powered()) return false;
  if (obstacles_.empty()) return true;
  const Rank sender = packet.from->process().rank();
  const Rank receiver = to.process().rank();
  const bool bounces = packet.in_order && (to.is_gone() || to.connection().broken);
  return !blocked(sender, receiver) && !(bounces && blocked(receiver, sender));
}

void Network::arrive(Packet& packet) {
  Socket& to = packet.from->other();
  if (!packet.downloaded) {
    packet.downloaded = true;
    Port& port = port_of(to);
    port.download_free = std::max(port.download_free, agenda_.now()) + transfer_time(packet.bytes);
    return agenda_.wake_at(port.download_free, packet);
  }
  const bool from_own_kernel = packet.signal == Signal::kReset && !packet.in_order;
  if (!from_own_kernel && !can_pass(packet)) return hold(packet);
  if (packet.signal == Signal::kSyn) {
    const Signal answer = to.process().dead() ? Signal::kRefusal : Signal::kSynAck;
    transmit(allocate(to, answer, 0), agenda_.now());
    return recycle(packet);
  }
  const bool broken = to.connection().broken && packet.signal != Signal::kReset;
  if (to.process().dead() || (packet.in_order && (broken || to.is_gone()))) return bounce(packet);
  to.process().arrive(packet);
}

// A dial gives up before TCP would repeat its first packets, so a cut swallows those.
void Network::hold(Packet& packet) {
  if (!packet.in_order || packet.signal <= Signal::kSynAck) return recycle(packet);
  Socket& from = *packet.from;
  Stall& stall = stalls_[from.number()];
  stall.packets.push_back(&packet);
  if (stall.packets.size() > 1) return;
  stall.since = agenda_.now();
  // Only the sender's kernel gives up. The other end stays half open until it next sends.
  agenda_.after(model_.stall_limit, [this, &from] {
    if (stalled_for(from) < model_.stall_limit) return;
    from.connection().broken = true;
    reset(from);
    lose_held(from);
  });
}

Span Network::stalled_for(const Socket& socket) const {
  const auto stall = stalls_.find(socket.number());
  return stall == stalls_.end() ? Span{} : agenda_.now() - stall->second.since;
}

void Network::lose_held(const Socket& socket) {
  if (auto stall = stalls_.extract(socket.number())) {
    for (Packet* packet : stall.mapped().packets) lose(*packet);
  }
}

void Network::sever(Connection& connection) {
  connection.broken = true;
  for (Socket& end : connection.ends) reset(end, draw_latency());
  for (const Socket& end : connection.ends) lose_held(end);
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
  std::vector<Packet*> freed;
  std::erase_if(stalls_, [&](const auto& entry) {
    const std::vector<Packet*>& packets = entry.second.packets;
    if (!can_pass(*packets.front())) return false;
    freed.insert(freed.end(), packets.begin(), packets.end());
    return true;
  });
  for (Packet* packet : freed) arrive(*packet);
}

bool Network::blocked(Rank from, Rank to) const {
  return std::ranges::any_of(obstacles_, [&](const Obstacle& obstacle) {
    return obstacle.delay == Span{} && obstacle.from[from.value] && obstacle.to[to.value];
  });
}

void Network::calm() {
  model_.node_bytes_per_second = Model{}.node_bytes_per_second;
  model_.hiccup_chance = model_.break_chance = model_.late_chance = model_.double_chance = 0;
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
