#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/kademlia/buckets.h"
#include "protocol/kademlia/layout.h"
#include "protocol/kademlia/lookup.h"
#include "protocol/kademlia/walk_routes.h"
#include "wire/routing_messages.h"

namespace holdfast::core {

// What a router needs from the rank around it.
class RouterHost {
 public:
  virtual ~RouterHost() = default;
  [[nodiscard]] virtual Time now() const = 0;
  [[nodiscard]] virtual bool is_up(Rank rank) const = 0;
  [[nodiscard]] virtual bool is_linked(Rank /*rank*/) const { return true; }
  virtual void send_routing(Rank to, RoutingMessage message) = 0;
};

// One rank's k-buckets and the lookups that keep them filled.
class Router {
 public:
  // Keeps references to `layout`'s at_launch() and to `host`, and calls nothing on `host` yet.
  Router(const Layout& layout, Rank self, uint32_t link_budget, RouterHost& host,
         uint32_t spare_links = 0);

  // The contact to pass a message for `target` to. Choice 0 is the usual one, whose link stays
  // open. Higher choices are other first hops, a detour if need be, so that a retry avoids whatever
  // lost the last try. With no better contact this is `target` itself.
  [[nodiscard]] Rank next_hop(Rank target, uint32_t choice = 0) const;
  // The same for a call that starts here. Just after a failure, or while this rank is suspended and
  // so may be cut from most others, it rather takes one more hop over links that are open than wait
  // for a dial. No later hop may, or routes could loop.
  [[nodiscard]] Rank first_hop(Rank target, uint32_t choice) const;
  // Hops on a route while nothing has failed.
  [[nodiscard]] uint32_t hops() const { return buckets_.digits().hops(); }
  // The first contact of each bucket, which are the links worth opening ahead of use.
  [[nodiscard]] std::vector<Rank> neighbours() const;
  // Broadcast. A rank passes the message to each contact visited, with `next_level`, and that
  // contact calls this with the level that it got. So each `wanted` rank that is up gets it once,
  // and others only to pass it on. The first sender starts at level 0.
  static constexpr uint32_t kLastLevel = 64;
  void spread(uint32_t level, absl::FunctionRef<bool(Rank)> wanted,
              absl::FunctionRef<void(Rank, uint32_t next_level)> visit) const;

  // Finds the ranks that are up and closest to `target`, closest first, by FIND_NODE. `done` may
  // run before this returns. With kMaxLookups already running, it gets no ranks.
  static constexpr size_t kMaxLookups = 64;
  void lookup(KademliaId target, std::function<void(std::vector<Rank>)> done);

  void on_down(Rank rank);  // The view has suspended it.
  void on_up(Rank rank);    // The view has taken it back.
  // Its link broke. Routes avoid such a contact for a while, before any view says so.
  void on_link_lost(Rank rank);
  // Its node is slow. Until then, routes take another contact of its bucket if there is one.
  void avoid(Rank rank, Time until);
  void on_message(Rank from, const RoutingMessage& message);
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time tick();

  [[nodiscard]] const Buckets& buckets() const { return buckets_; }
  [[nodiscard]] const WalkRoutes& walk_routes() const { return walk_routes_; }

 private:
  struct Search {
    Lookup lookup;
    std::function<void(const Lookup&)> done;
  };
  struct LostLink {
    Rank rank;
    Time until;
  };

  // Choosing hops: router.cpp.
  [[nodiscard]] bool is_usable(Rank rank) const;
  [[nodiscard]] bool is_avoided(Rank rank) const;
  [[nodiscard]] std::optional<Rank> best_contact(uint32_t bucket) const;
  [[nodiscard]] std::optional<Rank> open_hop(uint32_t choice) const;
  [[nodiscard]] Rank other_hop(Rank target, Rank usual, uint32_t choice) const;
  [[nodiscard]] bool route_avoids(Rank first, Rank target, Rank avoided) const;

  // Lookups and refills: router_upkeep.cpp.
  [[nodiscard]] auto up() const {
    return [this](Rank rank) { return host_.is_up(rank); };
  }
  [[nodiscard]] std::vector<Rank> closest_contacts(KademliaId target) const;
  [[nodiscard]] bool runs_short(uint32_t bucket) const;
  void search(KademliaId target, std::function<void(const Lookup&)> done);
  void advance(uint64_t number);
  void schedule_refill(uint32_t from_bucket, Duration delay);
  void refill();

  const Layout& layout_;
  Rank self_;
  RouterHost& host_;
  Buckets buckets_;
  WalkRoutes walk_routes_;
  std::vector<LostLink> lost_links_;  // Oldest first.

  std::map<Rank, Time> avoided_until_;  // Contacts only.
  Time last_down_ = Time::min();

  std::map<uint64_t, Search> searches_;
  uint64_t last_search_ = 0;
  Time searches_due_ = kNever;

  // A sweep passes over the buckets and refills those that run short, one at a time. The first
  // is at start-up, since a restarted rank is seeded with contacts that are long gone.
  uint32_t sweep_next_ = 0;
  Time sweep_due_ = Time::min();
  bool refilling_ = false;
  uint32_t sweep_again_from_;  // The first bucket whose refill met silence.
  uint32_t failed_sweeps_ = 0;
};

}  // namespace holdfast::core
