#pragma once

#include <optional>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Finds out whether a way to a peer is far worse than another hop's. One that is slow, or loses
// some packets, still passes single probes. So a full-sized probe goes to and fro on both, for many
// laps.
//
// Both share their ends, so a busy end decides nothing. A rival that is not quick ends the race,
// which keeps it short on a full network.
class WayRace {
 public:
  enum class Result : uint8_t { kOpen, kWayIsGood, kRivalWon, kUnclear };

  // `way` is a hop, or the peer itself. The rival is the first of `hops` to reach the peer.
  WayRace(const Context& context, Member peer, Member way, const Members& hops);

  void on_answer(Member from, Member hop, const LinkProbe& probe);
  [[nodiscard]] Result result() const;
  [[nodiscard]] Time due() const { return due_; }
  [[nodiscard]] Member peer() const { return peer_; }
  [[nodiscard]] Member way() const { return way_; }
  [[nodiscard]] Member rival() const { return rival_.value_or(way_); }

 private:
  void send(Member hop, size_t bytes) const;

  const Context& context_;
  Member peer_;
  Member way_;
  std::optional<Member> rival_;
  Time began_ = context_.now;
  Time due_;
  int laps_of_way_ = 0;
  int laps_of_rival_ = 0;
};

}  // namespace holdfast::core
