#pragma once

#include <deque>
#include <functional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "protocol/kademlia/router.h"

namespace holdfast::core {

// A router for every rank, one shared view, and a network on which a message takes a millisecond.
class Mesh {
 public:
  // Rank n has the link budget `budgets[n % budgets.size()]`.
  Mesh(const Layout& layout, const std::vector<uint32_t>& budgets)
      : layout_(layout), up_(layout.size(), true), silent_(layout.size()), due_(layout.size()) {
    for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
      ranks_.emplace_back(*this, rank, budgets[rank.value % budgets.size()]);
    }
  }

  Router& operator[](Rank rank) { return ranks_[rank.value].router; }
  [[nodiscard]] bool is_up(Rank rank) const { return up_[rank.value]; }
  [[nodiscard]] uint64_t messages() const { return messages_; }

  // The rank neither hears nor speaks, but the view does not know.
  void silence(Rank rank, bool silent = true) { silent_[rank.value] = silent; }

  void set_up(const std::vector<Rank>& changed, bool up) {
    for (const Rank rank : changed) {
      up_[rank.value] = up;
      silence(rank, !up);
    }
    for (Process& process : ranks_) {
      for (const Rank rank : changed) {
        up ? process.router.on_up(rank) : process.router.on_down(rank);
      }
      wake(process.self);
    }
  }

  void wake(Rank rank) { due_[rank.value] = now_; }

  // Ticks a router only when it asked for that, so that a forgotten timer shows.
  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += std::chrono::milliseconds(1)) {
      for (const Packet& packet : std::exchange(packets_, {})) {
        if (silent_[packet.to.value]) continue;
        (*this)[packet.to].on_message(packet.from, packet.message);
        wake(packet.to);
      }
      for (uint32_t rank = 0; rank < due_.size(); ++rank) {
        if (due_[rank] <= now_ && !silent_[rank]) due_[rank] = ranks_[rank].router.tick();
      }
    }
  }

  std::vector<Rank> lookup(Rank from, KademliaId target) {
    std::vector<Rank> found;
    bool done = false;
    (*this)[from].lookup(target, [&](std::vector<Rank> ranks) {
      found = std::move(ranks);
      done = true;
    });
    wake(from);
    for (int step = 0; !done; ++step) {
      if (step == 30'000) throw std::runtime_error("a lookup did not end");
      run(std::chrono::milliseconds(1));
    }
    return found;
  }

  // The ranks after `from`, ending with `to`.
  std::vector<Rank> route(Rank from, Rank to, uint32_t choice = 0) {
    std::vector<Rank> hops;
    for (Rank at = from; at != to; choice = 0) {
      at = hops.emplace_back((*this)[at].next_hop(to, choice));
      if (hops.size() > 64) throw std::runtime_error("a route loops");
    }
    return hops;
  }

  [[nodiscard]] std::vector<Rank> ranks_in(DomainId domain) const {
    std::vector<Rank> ranks = layout_.by_id();
    std::erase_if(ranks, [&](Rank rank) { return layout_.domain_of(rank) != domain; });
    return ranks;
  }

  [[nodiscard]] Time now() const { return now_; }

  std::function<bool(Rank from, Rank to)> linked;  // If unset, all are.

 private:
  struct Packet {
    Rank from;
    Rank to;
    RoutingMessage message;
  };

  struct Process : RouterHost {
    Process(Mesh& mesh, Rank self, uint32_t budget)
        : mesh(mesh), self(self), router(mesh.layout_, self, budget, *this) {}
    [[nodiscard]] Time now() const override { return mesh.now_; }
    [[nodiscard]] bool is_up(Rank rank) const override { return mesh.is_up(rank); }
    [[nodiscard]] bool is_linked(Rank rank) const override {
      return !mesh.linked || mesh.linked(self, rank);
    }
    void send_routing(Rank to, RoutingMessage message) override {
      if (to == self) throw std::runtime_error("a router wrote to itself");
      ++mesh.messages_;
      mesh.packets_.push_back({self, to, std::move(message)});
    }

    Mesh& mesh;
    Rank self;
    Router router;
  };

  const Layout& layout_;
  std::vector<bool> up_;
  std::vector<bool> silent_;
  std::vector<Time> due_;
  std::deque<Process> ranks_;
  std::vector<Packet> packets_;
  uint64_t messages_ = 0;
  Time now_;
};

}  // namespace holdfast::core
