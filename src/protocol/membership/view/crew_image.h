#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/erasure.h"
#include "protocol/membership/view/reset.h"
#include "protocol/membership/view/view.h"

// The little of a view that recipes and guests need.
namespace holdfast::core {

// The ranks from `first` up to the next stretch's run on one node.
struct Stretch {
  Rank first;
  NodeId node;
  DomainId domain;
  HOLDFAST_FIELDS(first, node, domain)
};

// All storers of a node are down, and with them the thin ranks that have not moved to another.
struct Stranding {
  uint32_t node = 0;  // As Numbering counts them.
  Epoch since;
  bool is_silent = false;  // They may only be paused.
  HOLDFAST_FIELDS(node, since, is_silent)
};

struct CrewImage {
  Epoch epoch;
  Resets resets;
  std::vector<ResetRanges> reset_ranges;
  uint32_t size = 0;  // Of the storers. The lists have thin ranks too.
  uint32_t copies = 0;
  uint32_t domains = 0;
  std::vector<Member> ended_well;  // Drained, or replaced after their close.
  // Sorted. They list the exceptions, so that a healthy job of any size costs nothing.
  std::vector<Rank> down;
  std::vector<Rank> dead;
  std::vector<Rank> gone;
  std::vector<Rank> finished;
  std::vector<Member> restarted;
  std::vector<Member> silent;
  std::vector<Member> leaving;
  Numbering numbering;
  std::vector<ThinEnds> thin_ends;    // The lists may lack these. Only for first incarnations.
  std::vector<Stranding> strandings;  // Sorted.
  HOLDFAST_FIELDS(epoch, resets, reset_ranges, size, copies, domains, ended_well, down, dead, gone,
                  finished, restarted, silent, leaving, numbering, thin_ends, strandings)
};

// With the thin ranks that have left, in no order.
std::vector<Rank> all_down_in(const CrewImage& crew);

// Each code that a block may get. Nothing stands for whole copies.
using CodesInUse = std::vector<std::optional<Code>>;

CrewImage crew_image_of(const View& view);
std::vector<Stretch> stretches_of(const Layout& layout);
CodesInUse codes_in_use(const Layout& layout, const std::vector<Rank>& down);

// The value of Op::kCrew: digests of what the asker has, or 0.
struct CrewDigests {
  uint64_t whole = 0;
  uint64_t stretches = 0;
  HOLDFAST_FIELDS(whole, stretches)
};

// Its answer, which is empty instead if nothing has changed.
struct CrewNews {
  CrewDigests digests;
  CrewImage crew;
  CodesInUse codes;
  std::vector<Stretch> stretches;  // None if the asker has them.
  uint64_t launch = 0;
  std::string series;
  std::string turn;  // As in StoreOwner.
  HOLDFAST_FIELDS(digests, crew, codes, stretches, launch, series, turn)
};

// Answers Op::kCrew. It reads each view only once, however many guests ask.
class CrewAnswers {
 public:
  Value answer(const View& view, const Value& question);

 private:
  void read(const View& view);

  std::optional<Epoch> epoch_;
  CrewDigests digests_;
  Value whole_;
  Value without_stretches_;
};

}  // namespace holdfast::core
