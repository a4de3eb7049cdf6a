#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/kademlia/node_groups.h"
#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"
#include "protocol/peer/crowds.h"

namespace holdfast::core {

// Decides which of a rank's gets walk, and how long to wait for them. journal/walk.md has what each
// rule gains.
class WalkPolicy {
 public:
  struct Get {
    RangeId range;
    std::string_view key;
    AnswerSizes::Kind kind = 0;
  };

  WalkPolicy(const Context& context, const Router& router) : context_(context), router_(router) {}

  [[nodiscard]] bool is_on() const { return is_on_; }
  // The rank at which the get's walk begins. Nothing if it goes to the primary instead.
  [[nodiscard]] std::optional<Rank> entry_for(const Get& get);
  [[nodiscard]] Duration patience() const;

  void on_sent_to_primary() { sent_to_primary_ = context_.now; }
  // Of any plain get, whichever way it went.
  void on_answer(const Get& get, const Reply& reply, Duration took);
  // Each failure in a row doubles the time for which no walk enters the range's group.
  void on_walk_failed(RangeId range);
  void on_walk_returned(RangeId range);

 private:
  struct Pause {
    Time until;
    uint32_t failures = 0;
  };

  [[nodiscard]] uint32_t group_of(RangeId range) const;
  [[nodiscard]] bool suits_walk(const Get& get) const;
  [[nodiscard]] bool has_stops(RangeId range, Rank entry) const;
  [[nodiscard]] bool pays_without_hops() const;
  bool has_link_to(Rank entry);
  void note_time(uint32_t group, Duration took);

  const Context& context_;
  const Router& router_;
  bool is_on_ = has_walks(context_.layout());
  AnswerSizes answer_sizes_;
  CrowdMemory crowds_;
  FadingPeak answer_time_;
  Duration usual_time_{};                  // It follows the median of the answers.
  Duration answer_gap_ = kMostQueueDelay;  // The mean time from one to the next.
  Time last_answer_;
  // By group: how many more prompt answers it must give, since one was far later than usual.
  std::vector<uint8_t> owed_answers_ =
      std::vector<uint8_t>(is_on_ ? context_.layout().node_groups().count() : 0);
  absl::flat_hash_map<uint32_t, Pause> pauses_;  // By group.
  Time sent_to_primary_ = Time::min();
  Time next_dial_ = Time::min();
};

}  // namespace holdfast::core
