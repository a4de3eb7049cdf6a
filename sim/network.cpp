#include "sim/network.h"

#include <algorithm>

#include "sim/process.h"

namespace holdfast::sim {
namespace {

// Connections share a port packet by packet, so a small message waits for a busy port's queue and
// not for whole values.
constexpr Span kPortQueue = 100us;

uint32_t slot_of(uint32_t process, Lane lane) { return process * 2 + static_cast<uint32_t>(lane); }

auto path_of(const Process& from, const Process& to, Lane lane) {
  return std::tuple(from.index(), to.index(), lane);
}

}  // namespace

void Packet::wake() { network.arrive(*this); }

Network::Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed)
    : agenda_(agenda), model_(model), dice_(seed), ports_(layout.node_count()) {}

Packet& Network::allocate() {
  if (spare_packets_.empty()) return packets_.emplace_back(*this);
  Packet& packet = *spare_packets_.back();
  spare_packets_.pop_back();
  return packet;
}

void Network::recycle(Packet& packet) {
  packet.envelope.message.emplace<Staged>();
  spare_packets_.push_back(&packet);
}

Span Network::transfer_time(size_t bytes) const {
  return Span(
      static_cast<int64_t>(static_cast<double>(bytes) * 1e9 / model_.node_bytes_per_second));
}

Network::Port& Network::port_of(const Process& process) { return ports_[process.node().value]; }

void Network::send(Process& from, Process& to, Member addressee, Envelope&& envelope, size_t bytes,
                   Instant when) {
  Packet& packet = allocate();
  packet.from = &from;
  packet.to = &to;
  packet.addressee = addressee;
  packet.lane = lane_of(envelope.message);
  packet.in_order = true;
  packet.downloaded = packet.lane == Lane::kSmall;
  packet.sent = agenda_.now();
  packet.bytes = bytes;
  packet.envelope = std::move(envelope);

  const Message& message = packet.envelope.message;
  if (std::holds_alternative<Request>(message) || std::holds_alternative<Reply>(message)) {
    if (dice_.chance(model_.late_chance)) return set_aside(packet);
    if (dice_.chance(model_.double_chance)) set_aside(packets_.emplace_back(packet));
  }

  Instant arrival = std::max(when, upload(packet)) + model_.latency + dice_.up_to(model_.jitter);
  if (dice_.chance(model_.hiccup_chance)) arrival += dice_.up_to(model_.hiccup);
  for (const Obstacle& obstacle : obstacles_) {
    if (obstacle.from[from.rank().value] && obstacle.to[to.rank().value]) arrival += obstacle.delay;
  }
  if (last_arrival_.size() <= from.index()) last_arrival_.resize(from.index() + 1);
  Instant& last = last_arrival_[from.index()][slot_of(to.index(), packet.lane)];
  last = std::max(last, arrival);
  agenda_.wake_at(last, packet);
  if (packet.lane == Lane::kBulk) last_bulk_arrival_ = std::max(last_bulk_arrival_, last);

  if (dice_.chance(model_.break_chance)) {
    agenda_.after(dice_.up_to(2 * model_.latency),
                  [this, &from, &to, lane = packet.lane] { break_connection(from, to, lane); });
  }
}

// Returns when the packet starts to leave its node.
Instant Network::upload(const Packet& packet) {
  Port& port = port_of(*packet.from);
  const Instant start = std::max(agenda_.now(), port.upload_free);
  port.upload_free = start + transfer_time(packet.bytes);
  if (packet.lane == Lane::kBulk) return start;
  if (model_.packet_gap > Span{}) return queue_packet(packet);
  return std::min(start, agenda_.now() + kPortQueue) + transfer_time(packet.bytes);
}

Instant Network::queue_packet(const Packet& packet) {
  Instant& leaves = packet_leaves_[path_of(*packet.from, *packet.to, packet.lane)];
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
  dice_.chance(model_.straggle_chance) ? set_aside(packet) : recycle(packet);
}

void Network::arrive(Packet& packet) {
  if (!packet.downloaded) {
    packet.downloaded = true;
    Port& port = port_of(*packet.to);
    port.download_free = std::max(port.download_free, agenda_.now()) + transfer_time(packet.bytes);
    return agenda_.wake_at(port.download_free, packet);
  }
  if (packet.in_order) {
    const auto broken = broken_at_.find(path_of(*packet.from, *packet.to, packet.lane));
    if (broken != broken_at_.end() && packet.sent <= broken->second) return lose(packet);
  }
  if (blocked(packet.from->rank(), packet.to->rank()) || !packet.to->powered()) return hold(packet);
  packet.to->arrive(packet);
}

void Network::hold(Packet& packet) {
  if (!packet.in_order) return recycle(packet);
  const Path path = path_of(*packet.from, *packet.to, packet.lane);
  std::vector<Packet*>& queue = held_[path];
  queue.push_back(&packet);
  if (queue.size() > 1) return;
  agenda_.after(model_.stall_limit, [this, path, sent = packet.sent] {
    const auto held = held_.find(path);
    if (held == held_.end() || held->second.front()->sent != sent) return;
    const Packet& first = *held->second.front();
    break_connection(*first.from, *first.to, first.lane);
  });
}

void Network::break_connection(Process& a, Process& b, Lane lane) {
  for (auto [from, to] : {std::pair(&a, &b), std::pair(&b, &a)}) {
    const Path path = path_of(*from, *to, lane);
    broken_at_[path] = agenda_.now();
    if (auto held = held_.extract(path)) {
      for (Packet* packet : held.mapped()) lose(*packet);
    }
    from->lose_link(*to, LinkLoss::kBroken, model_.latency + dice_.up_to(model_.jitter));
  }
}

Network::ObstacleId Network::add(Obstacle obstacle) {
  return obstacles_.insert(obstacles_.end(), std::move(obstacle));
}

void Network::remove(ObstacleId obstacle) {
  obstacles_.erase(obstacle);
  for (auto held = held_.begin(); held != held_.end();) {
    const Packet& first = *held->second.front();
    if (blocked(first.from->rank(), first.to->rank()) || !first.to->powered()) {
      ++held;
      continue;
    }
    for (Packet* packet : held->second) packet->to->arrive(*packet);
    held = held_.erase(held);
  }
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
  const auto sent = [this](const Process& from, const Process& to) {
    return from.index() < last_arrival_.size() &&
           (last_arrival_[from.index()].contains(slot_of(to.index(), Lane::kSmall)) ||
            last_arrival_[from.index()].contains(slot_of(to.index(), Lane::kBulk)));
  };
  return sent(a, b) || sent(b, a);
}

std::vector<uint32_t> Network::link_counts() const {
  std::vector<uint32_t> counts(last_arrival_.size());
  for (uint32_t from = 0; from < last_arrival_.size(); ++from) {
    for (const auto& [slot, arrival] : last_arrival_[from]) {
      if (slot % 2 != 0) continue;
      const uint32_t to = slot / 2;
      ++counts[from];
      if (to < counts.size() && !last_arrival_[to].contains(from * 2)) ++counts[to];
    }
  }
  return counts;
}

}  // namespace holdfast::sim
