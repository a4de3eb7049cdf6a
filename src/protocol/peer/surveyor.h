#pragma once

#include <functional>
#include <map>

#include "protocol/peer/own_delay.h"
#include "protocol/replication/replier.h"
#include "wire/survey.h"

namespace holdfast::core {

// Answers Op::kSurvey, for this rank or for a group whose figures it first gathers and sums by
// node. So no rank hears from all others. It repeats nothing: the asker sees who is missing.
class Surveyor {
 public:
  Surveyor(const Context& context, const Router& router, Replier& replier,
           std::function<Stats()> own_stats)
      : context_(context), router_(router), replier_(replier), own_stats_(std::move(own_stats)) {}

  void on(Request&& request);
  // Whether an answer to this rank with that number is for the surveyor.
  static bool has_asked(uint64_t number) {
    return (number & (kGatherBit | OwnDelay::kProbeBit)) != 0;
  }
  void on(const Reply& reply);
  Time tick();

 private:
  static constexpr uint64_t kGatherBit = uint64_t{1} << 62;  // No call has such a number.

  struct Gathering {
    ReturnPath asker;
    Time due;
    std::vector<Rank> awaited;
    std::map<NodeId, NodeFigures> nodes;
    std::vector<KeyLoad> keys;
    std::shared_ptr<const Layout> layout;  // That numbers its nodes.

    void add(SurveyAnswer&& answer);
  };

  SurveyAnswer own_answer(uint32_t most_keys);
  void finish(uint64_t number);

  const Context& context_;
  const Router& router_;
  Replier& replier_;
  std::function<Stats()> own_stats_;
  std::minstd_rand random_{context_.self.rank.value * 2654435761U + 1};
  OwnDelay delay_{context_, router_, random_};
  uint64_t last_number_ = kGatherBit;
  std::map<uint64_t, Gathering> gatherings_;  // The oldest first.
};

}  // namespace holdfast::core
