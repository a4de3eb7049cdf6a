#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <vector>

#include "kademlia/layout.h"
#include "sim/agenda.h"
#include "sim/model.h"
#include "wire/message.h"

namespace holdfast::sim {

class Network;
class Process;

// One message in flight.
struct Packet final : Sleeper {
  explicit Packet(Network& network) : network(network) {}
  void wake() override;

  Network& network;
  Process* from = nullptr;
  Process* to = nullptr;
  Member addressee;
  Lane lane = Lane::kSmall;
  bool in_order = true;     // False for a message that was set aside.
  bool downloaded = false;  // A bulk message has had its turn at the receiving node's port.
  Instant sent{};
  size_t bytes = 0;
  Envelope envelope;
};

// Trouble on the way from one set of ranks to another. The other direction is unaffected.
struct Obstacle {
  std::vector<bool> from;  // By rank.
  std::vector<bool> to;
  Span delay{};  // Zero lets nothing pass.
};

// Connections as TCP gives them: each keeps its order, holds messages back while its path is cut,
// and loses them only by breaking, which both ends learn.
class Network {
 public:
  using ObstacleId = std::list<Obstacle>::iterator;

  Network(Agenda& agenda, const Layout& layout, const Model& model, uint64_t seed);

  void send(Process& from, Process& to, Member addressee, Envelope&& envelope, size_t bytes,
            Instant when);
  void recycle(Packet& packet);

  ObstacleId add(Obstacle obstacle);
  void remove(ObstacleId obstacle);
  [[nodiscard]] bool blocked(Rank from, Rank to) const;
  void break_connection(Process& a, Process& b, Lane lane);
  // From now on ports are fast, no message is late or doubled, and no connection stalls or breaks.
  void calm();

  [[nodiscard]] Instant last_bulk_arrival() const { return last_bulk_arrival_; }
  // Whether either has ever sent to the other.
  [[nodiscard]] bool linked(const Process& a, const Process& b) const;
  // For each process by index, how many others it is linked to.
  [[nodiscard]] std::vector<uint32_t> link_counts() const;

 private:
  friend struct Packet;
  using Path = std::tuple<uint32_t, uint32_t, Lane>;  // Sending and receiving process.
  struct Port {
    Instant upload_free{};
    Instant download_free{};
    Instant next_packet{};
  };

  Packet& allocate();
  Instant upload(const Packet& packet);
  Instant queue_packet(const Packet& packet);
  void set_aside(Packet& packet);
  void lose(Packet& packet);
  void arrive(Packet& packet);
  void hold(Packet& packet);
  [[nodiscard]] Span transfer_time(size_t bytes) const;
  [[nodiscard]] Port& port_of(const Process& process);

  Agenda& agenda_;
  Model model_;
  Dice dice_;
  std::deque<Packet> packets_;
  std::vector<Packet*> spare_packets_;
  std::vector<Port> ports_;
  // By sending process, then by receiving process and lane.
  std::vector<absl::flat_hash_map<uint32_t, Instant>> last_arrival_;
  absl::flat_hash_map<Path, Instant> packet_leaves_;
  Instant last_bulk_arrival_{};
  std::list<Obstacle> obstacles_;
  std::map<Path, std::vector<Packet*>> held_;
  absl::flat_hash_map<Path, Instant> broken_at_;
};

}  // namespace holdfast::sim
