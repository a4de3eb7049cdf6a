#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "kademlia/layout.h"
#include "wire/routing_messages.h"

namespace holdfast::core {

// What a router needs from the rank around it.
class RouterHost {
 public:
  virtual ~RouterHost() = default;
  [[nodiscard]] virtual Time now() const = 0;
  [[nodiscard]] virtual bool is_up(Rank rank) const = 0;
  virtual void send_routing(Rank to, RoutingMessage message) = 0;
};

// One rank's k-buckets and the lookups that keep them filled.
class Router {
 public:
  Router(const Layout& layout, Rank self, uint32_t link_budget, RouterHost& host);

  // The contact to pass a message for `target` to. Choice 0 is the lasting link. Higher choices
  // are other first hops, a detour if need be, so that a retry avoids whatever lost the last try.
  // With no better contact this is `target` itself.
  [[nodiscard]] Rank next_hop(Rank target, uint32_t choice = 0) const;
  // Hops on a route while nothing has failed.
  [[nodiscard]] uint32_t hops() const;
  // The first contact of each bucket, which are the links worth opening ahead of use.
  [[nodiscard]] std::vector<Rank> neighbours() const;
  // Passing a message to each contact visited, which does the same from the level that it is
  // given, reaches every rank once. The first sender starts at level 0.
  void spread(uint32_t level, absl::FunctionRef<void(Rank, uint32_t next_level)> visit) const;

  // Finds the ranks that are up and closest to `target`, closest first, by FIND_NODE.
  void lookup(KademliaId target, std::function<void(std::vector<Rank>)> done);

  void on_down(Rank rank);  // The view has suspended it.
  void on_up(Rank rank);    // The view has taken it back.
  // Its link broke, or works again. Routes avoid such a contact before any view says so.
  void on_link_lost(Rank rank);
  void on_message(Rank from, const RoutingMessage& message);
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time tick();
};

}  // namespace holdfast::core
