#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "wire/ways_round.h"

namespace holdfast::core {

// The links of this rank that are in doubt or bad, and the hop that leads round each bad one.
// Sending only reads it and says which are in use. LinkChecks does the rest, so a link that nobody
// uses costs nothing.
struct Detours {
  struct Link {
    std::optional<Member> hop;
    uint32_t losses = 0;
    uint32_t failed_checks = 0;  // In a row. Neither way worked.
    uint32_t bad_verdicts = 0;
    Time check_at = Time::min();
    Time try_direct_at = Time::min();
    Time heard = Time::min();  // By any hop.
    Time forget_at;
    bool is_wanted = false;
    bool had_no_way = false;  // It outlasts a check that passes, as idle connections are closed.
    bool carries_rounds = false;  // Neither end can be suspended, so no complaint helps.
    bool won_race = false;        // Its hop did, so a single probe does not clear it.
  };

  // The hop that the message is to take, if any.
  std::optional<Member> hop_for(Member to, const Message& message, Time now) {
    const auto found = links.find(to);
    if (found == links.end()) return std::nullopt;
    Link& link = found->second;
    const WayRound way = way_round(message);
    if (way != WayRound::kDetour && (way != WayRound::kComplaint || !link.carries_rounds)) {
      return std::nullopt;
    }
    // One loss may be an accident, and is not worth the dial that a check could cost.
    const uint32_t forgiven = lane_of(message) == Lane::kSmall ? 1 : 0;
    if (now >= link.check_at && (link.hop || link.losses > forgiven) &&
        !std::exchange(link.is_wanted, true)) {
      wanted.push_back(to);
    }
    return link.hop;
  }

  [[nodiscard]] bool leads_to(Member peer) const {
    const auto found = links.find(peer);
    return found != links.end() && found->second.hop;
  }
  [[nodiscard]] Time last_heard(Member peer) const {
    const auto found = links.find(peer);
    return found == links.end() ? Time::min() : found->second.heard;
  }

  Link& note(Member peer, Time now) {
    constexpr Duration kMemory = std::chrono::seconds(600);
    Link& link = links[peer];
    link.forget_at = now + kMemory;
    return link;
  }
  // An answer is overdue, and its asker cannot wait for TCP to give the connection up.
  void doubt(Member peer, Time now) { note(peer, now).losses += 2; }
  void take_rounds_too(Member peer, Time now) {
    doubt(peer, now);
    links.at(peer).carries_rounds = true;
  }
  void try_link_again(Member peer) {
    links.at(peer).try_direct_at = Time::min();
    wanted.push_back(peer);
  }

  absl::btree_map<Member, Link> links;
  std::vector<Member> wanted;  // They have been used while a check was due.
  std::optional<Member> late;  // A call or a block has just run out of time on the way there.
};

}  // namespace holdfast::core
