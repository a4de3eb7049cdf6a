#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <vector>

#include "kademlia/layout.h"
#include "sim/agenda.h"
#include "sim/model.h"
#include "sim/socket.h"

namespace holdfast::sim {

class Network;

// One message or signal in flight.
struct Packet final : Sleeper {
  explicit Packet(Network& network) : network(network) {}
  void wake() override;

  Network& network;
  Socket* from = nullptr;
  Signal signal = Signal::kMessage;
  bool in_order = true;     // False for a message that was set aside.
  bool downloaded = false;  // A bulk message has had its turn at the receiving node's port.
  size_t bytes = 0;
  Envelope envelope;
};

// Trouble on the way from one set of ranks to another. The other direction is unaffected.
struct Obstacle {
  std::vector<bool> from;  // By rank.
  std::vector<bool> to;
  Span delay{};  // Zero lets nothing pass.
};

// The wires, and each node's kernel. A connection keeps its order, holds packets back while its
// path is cut, and loses them only by breaking.
class Network {
 public:
  using ObstacleId = std::list<Obstacle>::iterator;

  Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed);

  // Returns the dialer's end of a new connection, which lasts while anything holds it.
  Socket& connect(Process& dialer, Process& listener, LinkId link);
  void release(Connection& connection);

  void send(Socket& from, Signal signal);
  void send(Socket& from, Envelope&& envelope, size_t bytes);
  // Disposes of a packet whose socket is gone, and lets its sender know.
  void bounce(Packet& packet);
  void recycle(Packet& packet);
  // Has the socket's own kernel report an error.
  void reset(Socket& socket, Span delay = {});

  ObstacleId add(Obstacle obstacle);
  void remove(ObstacleId obstacle);
  [[nodiscard]] bool blocked(Rank from, Rank to) const;
  void break_connection(Process& a, Process& b, Lane lane);
  // Whether a process finds itself without a free descriptor, or short of memory.
  bool draw_shortage() { return dice_.chance(model_.break_chance); }
  // From now on ports are fast, no message is late or doubled, no connection stalls or breaks, and
  // no shortage begins.
  void calm();

  [[nodiscard]] Instant last_bulk_arrival() const { return last_bulk_arrival_; }
  // How long the socket's packets have been held back.
  [[nodiscard]] Span stalled_for(const Socket& socket) const;
  [[nodiscard]] bool linked(const Process& a, const Process& b) const;
  // The most connections that any process has open on the small lane.
  [[nodiscard]] uint32_t most_links() const;

 private:
  friend struct Packet;
  struct Port {
    Instant upload_free{};
    Instant download_free{};
    Instant next_packet{};
  };
  struct Stall {
    Instant since{};
    std::vector<Packet*> packets;
  };

  Packet& allocate(Socket& from, Signal signal, size_t bytes);
  void transmit(Packet& packet, Instant when);
  Instant upload(const Packet& packet);
  Instant queue_packet(const Packet& packet);
  void set_aside(Packet& packet);
  void lose(Packet& packet);
  void arrive(Packet& packet);
  [[nodiscard]] bool can_pass(const Packet& packet) const;
  void hold(Packet& packet);
  void lose_held(const Socket& socket);
  void sever(Connection& connection);
  [[nodiscard]] Span draw_latency() { return model_.latency + dice_.up_to(model_.jitter); }
  [[nodiscard]] Span transfer_time(size_t bytes) const;
  [[nodiscard]] Port& port_of(const Socket& socket);

  Agenda& agenda_;
  Model model_;
  Dice dice_;
  std::deque<Packet> packets_;
  std::vector<Packet*> spare_packets_;
  std::deque<Connection> connections_;
  std::vector<uint32_t> spare_connections_;
  std::vector<Port> ports_;
  Instant last_bulk_arrival_{};
  std::list<Obstacle> obstacles_;
  // Both by the number of the sending socket.
  absl::flat_hash_map<uint32_t, Instant> packet_leaves_;
  std::map<uint32_t, Stall> stalls_;
};

}  // namespace holdfast::sim
