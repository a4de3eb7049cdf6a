#pragma once

#include <functional>
#include <map>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"
#include "protocol/membership/view/view_news.h"
#include "protocol/peer/way_race.h"

namespace holdfast::core {

// Finds the way round a link that is cut, resets its connections or drops large packets, and keeps
// Context::detours true. A link is checked when it is used after a loss, and again and again while
// its detour is in use:
//
//   1. Small probes by a few hops show whether the peer runs, and who reaches it.
//   2. A full-sized probe takes the link itself. Its answer, at any step, clears the link.
//   3. Another goes by the hop. If only that is answered, both ends take the hop.
//
// Where that has found no way before, the peer is also asked to dial from its end.
// A way that delivers, but too late, is put to a WayRace.
// See journal/detours.md.
class LinkChecks {
 public:
  // Messages that took the old way to the peer may have been lost.
  using OnRerouted = std::function<void(Member peer)>;

  LinkChecks(const Context& context, const Router& router, OnRerouted on_rerouted)
      : context_(context), router_(router), on_rerouted_(std::move(on_rerouted)) {}

  void pass_on(Member sender, Forwarded&& forwarded) const;  // As the hop.
  // `hop` is `from` if the probe came directly.
  void on(Member from, Member hop, LinkProbe&& probe);
  void on(Member from, Member hop, const DetourTaken& taken);
  void on(Member from, const DialBack& ask) const;
  void on_link_lost(Member peer);
  void on_view(const ViewNews& news);
  Time tick();
  [[nodiscard]] bool has_news() const {
    return !detours_.wanted.empty() || detours_.late || !rerouted_.empty();
  }

 private:
  enum class Step : uint8_t { kSeeksHop, kTriesLink, kTriesHop, kHopPassed };
  struct Check {
    Time began;
    Step step = Step::kSeeksHop;
    Time due;
    Member hop;
    bool tries_link = true;
    uint32_t repeats = 0;
  };

  [[nodiscard]] bool can_be_hop(Rank rank, Member peer) const;
  [[nodiscard]] Members any_hops_to(Member peer) const;
  [[nodiscard]] Members likely_hops_to(Member peer) const;
  [[nodiscard]] Members fellow_holders(Member peer) const;
  [[nodiscard]] Members hops_to(Member peer) const;
  void route(Forwarded&& forwarded) const;
  [[nodiscard]] bool may_begin() const;
  void begin(Member peer);
  void probe(Member peer, Member hop, size_t bytes) const;
  void try_link(Member peer, Check& check, Duration round_trip);
  void try_hop(Member peer, Check& check);
  bool advance(Member peer, Check& check);
  [[nodiscard]] bool may_race() const { return !race_ && context_.now >= race_at_; }
  void race_if_late();
  Time advance_race();
  void take_winner(Member peer, Member hop);
  void on_link_passed(Member peer);
  void clear(Member peer);
  void take_hop(Member peer, Member hop);
  void take_hop_to_node(Member peer, Member hop);
  void set_hop(Member peer, std::optional<Member> hop);

  const Context& context_;
  const Router& router_;
  OnRerouted on_rerouted_;
  Detours& detours_ = context_.detours;
  std::map<Member, Check> checks_;
  std::vector<Member> rerouted_;
  std::optional<WayRace> race_;
  Time race_at_ = Time::min();
  Time cut_off_at_ = Time::min();  // When a check last failed among many.
  Time forget_at_;
};

}  // namespace holdfast::core
