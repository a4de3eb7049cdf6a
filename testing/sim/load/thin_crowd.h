#pragma once

#include <deque>

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// The thin ranks of a job, as models that beat, move, close and restart as guest/guest_thin.cpp
// does. Their storers run the real ThinWatch. They make no calls: a load gives those to the
// storers. Beats take no time, and pass through no network.
//
// A node's thin ranks pause while all its storers do. Unless they are spared, they die once all
// those have, and restart once one is back.
class ThinCrowd final : public Observer {
 public:
  ThinCrowd(Cluster& cluster, uint64_t seed);

  void kill(Rank thin);
  void pause(Rank thin, Span length);
  void restart(Rank thin);  // An earlier process is left running.
  void finish(Rank thin, bool leaves);
  void spare_from_nodes_fate() { shares_nodes_fate_ = false; }

  // The first rank of which the latest view does not say the truth, if any.
  [[nodiscard]] std::string find_misjudged() const;

 private:
  struct Life {
    ThinBeat beat;
    Process* gateway = nullptr;
    Instant paused_until{};
    Instant heard_at{};  // When it last had an answer.
    bool is_over = false;
    bool died_with_node = false;
  };
  struct Node {
    std::vector<Life*> lives;                           // That may still run.
    std::vector<std::pair<Process*, ThinBeat>> unread;  // Partings, for storers that are paused.
  };

  void on_view(const Process& process) override;
  void on_end(const Process& process) override;
  void tick(uint32_t node);
  void follow_storers(uint32_t node);
  void beat(Life& life);
  void part(Life& life);
  void end(Life& life);
  Process* find_gateway(const Life& life);
  [[nodiscard]] bool answers(const Life& life, const Process* storer) const;
  [[nodiscard]] std::vector<Process*> storers_of(uint32_t node) const;
  [[nodiscard]] bool is_paused(const Life& life) const {
    return cluster_.now() < life.paused_until;
  }
  [[nodiscard]] Life& latest(Rank thin) const {
    return *latest_[thin.value - numbering_.storers()];
  }

  Cluster& cluster_;
  Dice dice_;
  Numbering numbering_;
  bool shares_nodes_fate_ = true;
  std::deque<Life> lives_;  // By nonce, from 1.
  std::vector<Life*> latest_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<uint64_t, uint64_t> admitted_;  // The nonce of each rank and incarnation.
  Epoch checked_;
};

}  // namespace holdfast::sim
