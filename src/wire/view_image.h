#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "wire/types.h"

namespace holdfast::core {

using Members = absl::InlinedVector<Member, 5>;

// Where a rank runs. An empty domain means that none is known.
struct Site {
  std::string node;
  std::string domain;
  HOLDFAST_FIELDS(node, domain)
};

enum class Standing : uint8_t {
  kUp,
  kSilent,  // Suspended, and may come back with its data.
  kDead,    // Suspended, and known to have lost its memory.
  kLast = kDead,
};

struct RankState {
  Incarnation incarnation;
  Address address;
  Standing standing = Standing::kUp;
  bool finished = false;  // It has called close.
  uint32_t nonce = 0;     // From the Join that made this incarnation.
  Epoch since;            // The view that gave it this standing. Older reports about it are stale.
  bool operator==(const RankState&) const = default;
  HOLDFAST_FIELDS(incarnation, address, standing, finished, nonce, since)
};

struct RangeState {
  Generation generation;
  Generation born;  // The generation in which the range was last made empty.
  Members holders;  // Closest first.
  bool operator==(const RangeState&) const = default;
  HOLDFAST_FIELDS(generation, born, holders)
};

// The least that the holders that are up must span for a range to serve.
struct Floor {
  uint32_t nodes = 0;
  uint32_t domains = 0;
  bool operator==(const Floor&) const = default;
  HOLDFAST_FIELDS(nodes, domains)
};

struct Join {
  Member replaces;  // The join has no effect unless this is still the rank's incarnation.
  Address address;
  uint32_t nonce = 0;
  bool operator==(const Join&) const = default;
  HOLDFAST_FIELDS(replaces, address, nonce)
};

// A primary's request for a new list, made of ranks that it already treats as holders. If the
// range is still in `generation`, the generation rises whether or not the list is granted.
struct Promotion {
  RangeId range;
  Generation generation;
  Members holders;
  bool operator==(const Promotion&) const = default;
  HOLDFAST_FIELDS(range, generation, holders)
};

// The user's word, from `holdfast recover`.
struct Recovery {
  std::vector<Rank> dead;
  bool reset_lost = false;  // Ranges whose holders are all dead start again, empty.
  bool operator==(const Recovery&) const = default;
  HOLDFAST_FIELDS(dead, reset_lost)
};

// A rank has loaded a share of the job's snapshot, or says why it cannot.
struct LoadReport {
  Rank share;
  std::string failure;
  bool operator==(const LoadReport&) const = default;
  HOLDFAST_FIELDS(share, failure)
};

struct RestoreState {
  std::vector<Rank> shares;  // Those not yet loaded, sorted. While there are any, users must wait.
  std::string failure;
  HOLDFAST_FIELDS(shares, failure)
};

// What the council decides. Every rank derives the next view from it by View::advance.
struct Change {
  std::vector<Member> silent;
  std::vector<Member> dead;
  std::vector<Member> resumed;
  std::vector<Member> finished;
  std::vector<Join> joins;
  std::vector<Promotion> promotions;
  std::vector<Recovery> recoveries;  // Each also lowers the floor to what the survivors span.
  std::vector<Member> council;       // The next view's council; empty keeps it.
  bool closing = false;
  std::vector<LoadReport> loads;
  Member author;  // Drafted it, and so is the one to log it, whoever gets it decided.
  bool operator==(const Change&) const = default;
  HOLDFAST_FIELDS(silent, dead, resumed, finished, joins, promotions, recoveries, council, closing,
                  loads, author)
};

// A whole view, for a process that has no earlier one to advance.
struct ViewImage {
  std::vector<Site> sites;
  uint32_t copies = 0;
  Epoch epoch;
  std::vector<RankState> ranks;
  std::vector<RangeState> ranges;
  std::vector<Member> council;
  Floor floor;
  bool closing = false;
  RestoreState restore;
  HOLDFAST_FIELDS(sites, copies, epoch, ranks, ranges, council, floor, closing, restore)
};

}  // namespace holdfast::core
