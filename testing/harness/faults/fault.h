#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/kademlia/layout.h"

namespace holdfast::harness {

// Each kind lasts for Fault::length and is then undone; with no length, it stays.
enum class FaultKind : uint8_t {
  kKill,       // "kill": SIGKILL, so peers see connections close. Undone by an empty restart.
  kPowerLoss,  // "power": dies without a word. Undone by an empty restart.
  kPause,      // "pause": SIGSTOP; its sockets keep filling. Of all nodes, a job-wide freeze.
  kPartition,  // "partition": the victims reach only each other.
  kMute,       // "mute": one-way; what the victims send to the others is lost.
  kDeafen,     // "deafen": one-way; what the others send to the victims is lost.
  kCut,        // "cut": the victims cannot reach each other, but reach everyone else.
  kSaturate,   // "saturate": computation takes every core, and ranks put 8 MB blocks in bursts.
  kSlow,       // "slow": a tenth of their speed: of real processes, or of simulated links.
  kLast = kSlow,
};

// Whether the fault is nothing but dropped packets.
constexpr bool needs_own_network(FaultKind kind) {
  return kind >= FaultKind::kPartition && kind <= FaultKind::kCut;
}

// Whole nodes, named or drawn.
struct Victims {
  enum class Choice : uint8_t {
    kNodes,    // "node=3,5"
    kDomains,  // "domain=1"
    kRanks,    // "rank=0": the nodes of these ranks.
    kRandom,   // "random=2": that many nodes.
    kPercent,  // "percent=5": that share of the nodes, rounded up.
    kCouncil,  // "council=2": that many nodes with a seat on the council.
    kGroup,    // "group=2": that many nodes among the holders of one range.
    kAll,      // "all"
    kLast = kAll,
  };
  Choice choice = Choice::kRandom;
  std::vector<uint32_t> numbers = {1};
};

// As text, KIND:VICTIMS@SECONDS[+SECONDS]: "pause:node=3@10+20", "power:domain=1@5".
struct Fault {
  FaultKind kind = FaultKind::kKill;
  Victims victims;
  core::Duration at{};      // From the start of the load.
  core::Duration length{};  // 0 for good.
};

Fault parse_fault(std::string_view text);  // Throws std::invalid_argument.
std::string to_string(const Fault& fault);
std::string_view name_of(FaultKind kind);

// The nodes that a fault strikes, sorted. Draws depend only on the arguments, and avoid the nodes
// in `gone`. Throws std::invalid_argument if the job has no such nodes.
std::vector<core::NodeId> choose(const Victims& victims, const core::Layout& layout,
                                 std::span<const core::Member> council,
                                 std::span<const core::NodeId> gone, uint64_t seed);

}  // namespace holdfast::harness
