#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/effort.h"

namespace holdfast::core {

inline constexpr Duration kTcpTimeout = milliseconds(200);  // At least.

// Finds the nodes that keep losing packets, from TCP's counts of what it had to send again. No
// delay tells a lost packet from a process that waits for a core, but these counts do. So they are
// as sure on crowded machines as on idle ones.
//
// The other nodes are the control, as the loss may be at this rank's own port, or everywhere. Each
// direction is judged by itself. What was lost on the way here is known from answers to probes.
//
// A bad port loses any packet. A short queue loses only those of bursts, and may be empty for most
// of the time. So a path that loses is probed, one packet at a time, and many prompt answers in a
// row clear it.
class PacketLoss {
 public:
  struct Lossy {
    Member who;
    Effort effort;            // What it did meanwhile.
    bool has_lasted = false;  // For longer than a burst could.
    bool is_heavy = false;    // Calls run out of time, as TCP's timer doubles with each loss.
    bool is_full = false;     // The losses look like those of a port that is always full.
  };

  explicit PacketLoss(const Context& context) : context_(context) {}

  // The running totals of this rank's small lane to `peer`.
  [[nodiscard]] SentPackets sent_to(Member peer) const;
  void on_answer(Member peer, const SpeedProbe& answer);
  // The share that was lately lost on the way to the node of `peer`, or from it if that is more.
  [[nodiscard]] double share(Member peer) const;
  // Whether most paths have lately lost enough for TCP's timeouts to decide which node is late.
  [[nodiscard]] bool is_widespread() const;
  // A rank on the node that has lately got the most packets with the fewest losses.
  [[nodiscard]] std::optional<Member> cleanest() const;
  // Returns the nodes that have just been found lossy, anew or again. Only a node's first few
  // ranks judge, and the others just count for their answers.
  std::vector<Lossy> tick();

 private:
  static constexpr size_t kPeriodsKept = 8;

  // One direction between this rank and a node.
  struct Way {
    std::array<SentPackets, kPeriodsKept> periods{};  // The present one first.

    void add(SentPackets fresh);
    [[nodiscard]] SentPackets in_last(size_t count) const;
    // In the periods in which it lost packets, if there were several.
    [[nodiscard]] std::optional<SentPackets> at_its_worst() const;
    [[nodiscard]] bool is_losing_now() const;
    // For how many periods it has been losing packets. Zero if that has ended, or only just begun.
    [[nodiscard]] size_t losing_for() const;
  };
  // Since the path began to lose packets.
  struct Probes {
    Time asked = kNever;  // The one that is under way.
    uint32_t all = 0;
    uint32_t prompt = 0;
    uint32_t prompt_in_a_row = 0;
    uint32_t before_hold_up = 0;  // Answered within kHoldUp.
  };
  struct Path {
    Member contact;
    Way out;
    Way in;
    Effort while_losing;
    Probes probes;
    Time cleared_until = Time::min();

    [[nodiscard]] size_t losing_periods() const;
    [[nodiscard]] bool is_overflowing() const;
  };
  struct Told {
    Activity reading;
    Time at;
    bool was_losing = false;
  };

  [[nodiscard]] Path* path_to(Member peer);
  [[nodiscard]] std::optional<double> usual_share(const Path* but, Way Path::*way,
                                                  size_t periods) const;
  [[nodiscard]] std::optional<Lossy> judge(const Path& path) const;
  [[nodiscard]] bool is_judge() const;
  void probe(Path& path) const;
  void on_probe_answered(Path& path) const;
  void begin_period();

  const Context& context_;
  std::map<Rank, SentPackets> totals_;
  std::map<Member, Told> told_;
  std::map<NodeId, Path> paths_;
  Time period_ends_;
};

}  // namespace holdfast::core
