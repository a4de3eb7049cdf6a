#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "protocol/kademlia/layout.h"
#include "testing/sim/agenda.h"
#include "testing/sim/network/model.h"
#include "testing/sim/network/port.h"
#include "testing/sim/network/socket.h"

namespace holdfast::sim {

// Trouble on the way from one set of ranks to another. The other direction is unaffected.
struct Obstacle {
  std::vector<bool> from;  // By rank.
  std::vector<bool> to;
  Span delay{};               // Zero lets nothing pass.
  size_t largest_packet = 0;  // If not zero, only larger packets are lost.
  double loss = 0;            // If not zero, only this share of segments is lost.
  bool rejects = false;  // A firewall then refuses each dial, and resets each connection in use.
  // If not zero, nothing is lost, but each node sends only so fast that way, through one queue.
  double bytes_per_second = 0;
  std::map<uint32_t, Instant> free_at;  // Of those queues, by link.
};

// What has happened between nodes, from the launch on.
struct NetworkCounts {
  uint64_t bytes = 0;  // That left a node, with headers and resends.
  uint64_t packets = 0;
  uint64_t packets_dropped = 0;  // By a full queue.
  uint64_t timeouts = 0;         // Of TCP, each of 200 ms or more.
  uint64_t stalled_connections = 0;
  uint64_t dials = 0;
};

// The wires, each node's two ports, and its kernel. A connection keeps its order, and loses
// messages only by breaking. Ranks of one node reach each other without its ports.
class Network {
 public:
  using ObstacleId = std::list<Obstacle>::iterator;

  Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed);

  // Returns the dialer's end of a new connection, which lasts while anything holds it.
  Socket& connect(Process& dialer, Process& listener, LinkId link);
  void release(Connection& connection);

  void send(Socket& from, Signal signal);
  // Messages leave at the next flush, so those of one waking share packets.
  void send(Socket& from, Envelope&& envelope, size_t bytes);
  void flush();
  // Disposes of a packet whose socket is gone, and lets its sender know.
  void bounce(Packet& packet);
  void recycle(Packet& packet);
  // Has the socket's own kernel report an error.
  void reset(Socket& socket, Span delay = {}, Signal signal = Signal::kReset);

  ObstacleId add(Obstacle obstacle);
  // Connections that it held up go on at once, without waiting for their next timeout.
  void remove(ObstacleId obstacle);
  [[nodiscard]] bool blocked(Rank from, Rank to) const;
  [[nodiscard]] bool is_rejected(const Socket& from) const;
  void break_connection(Process& a, Process& b, Lane lane);
  void set_rate(double node_bytes_per_second);
  NodeId add_node();  // A spare, with the next number.
  // The node's link takes this many times as long over everything, both ways.
  void set_slowdown(NodeId node, double factor);
  // Whether a process finds itself without a free descriptor, or short of memory.
  bool draw_shortage() { return dice_.chance(model_.break_chance); }
  // From now on ports are fast, no message is late or doubled, no connection stalls or breaks, and
  // no shortage begins.
  void calm();

  [[nodiscard]] NetworkCounts& counts() { return counts_; }
  // The counters of the node's link.
  [[nodiscard]] Activity activity_of(NodeId node) const;
  [[nodiscard]] Instant last_bulk_arrival() const { return last_bulk_arrival_; }
  // When a late message last arrived whose sender had died.
  [[nodiscard]] Instant last_from_the_dead() const { return last_from_the_dead_; }
  [[nodiscard]] bool linked(const Process& a, const Process& b) const;
  // The most connections that any process has open on the small lane.
  [[nodiscard]] uint32_t most_links() const;

  // For its flows.
  [[nodiscard]] Agenda& agenda() const { return agenda_; }
  [[nodiscard]] Instant now() const { return agenda_.now(); }
  [[nodiscard]] const Model& model() const { return model_; }
  [[nodiscard]] uint32_t segment_packets() const { return segment_packets_; }  // The most.
  Segment& new_segment();
  void recycle(Segment& segment) { spare_segments_.push_back(&segment); }
  void transmit(Segment& segment);
  void deliver(Packet& packet);
  void lose(Packet& packet);
  void give_up(TcpFlow& flow);

 private:
  friend struct Packet;
  friend struct Segment;
  struct Ports {
    Port up;
    Port down;
  };

  Packet& allocate(Socket& from, Signal signal, size_t bytes);
  void set_aside(Packet& packet);
  void arrive(Packet& stray);
  void arrive(Segment& segment);
  bool download(Segment& segment);
  void receive(Segment& segment);
  Instant acknowledge(const Segment& segment);
  std::optional<Instant> enter(Port& port, const Segment& segment);
  Span queue_on_path(const Socket& from, uint64_t bytes, Instant at);
  [[nodiscard]] bool can_pass(const Socket& from, bool may_bounce) const;
  bool is_dropped(const Segment& segment);
  void sever(Connection& connection);
  void size_segments();
  [[nodiscard]] Span draw_latency() { return model_.latency + dice_.up_to(model_.jitter); }
  [[nodiscard]] Span work_for(size_t payload, uint32_t packets) const;
  [[nodiscard]] uint32_t link_of(const Socket& socket) const;
  [[nodiscard]] bool is_local(const Socket& from) const;
  [[nodiscard]] Ports& ports_of(const Socket& socket);

  Agenda& agenda_;
  Model model_;
  Dice dice_;
  std::deque<Packet> packets_;
  std::vector<Packet*> spare_packets_;
  std::deque<Segment> segments_;
  std::vector<Segment*> spare_segments_;
  std::deque<Connection> connections_;
  std::vector<uint32_t> spare_connections_;
  std::vector<TcpFlow*> unflushed_;
  std::vector<Ports> ports_;
  uint32_t segment_packets_ = 0;
  Instant last_bulk_arrival_{};
  Instant last_from_the_dead_{};
  std::list<Obstacle> obstacles_;
  std::set<uint32_t> obstructed_;  // The numbers of sockets whose segments have met an obstacle.
  NetworkCounts counts_;
};

}  // namespace holdfast::sim
