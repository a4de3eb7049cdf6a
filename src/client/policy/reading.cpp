#include "client/policy/reading.h"

#include <algorithm>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Bounds what the rank that we are attached to has to carry at once.
constexpr size_t kQuestionsAtOnce = 2048;
constexpr size_t kMostAskedSingly = 32;
// A key with 1% of a job's calls then has about 40 samples.
constexpr uint32_t kKeysPerSurvey = 4096;

void take_answer(Reading& reading, const Outcome& outcome) {
  std::optional<SurveyAnswer> answer = decode_value<SurveyAnswer>(outcome.value);
  if (outcome.status != Status::kOk || !answer) return;
  const Layout& layout = reading.view->layout();
  for (const NodeFigures& figures : answer->nodes) {
    // A rank may be on another node in the view of the one that gathered.
    const auto fits = [&](Member member) {
      return member.rank.value < layout.size() && !reading.answered[member.rank.value] &&
             layout.node_of(member.rank) == layout.node_of(figures.members.front().rank);
    };
    if (figures.members.empty() || !std::ranges::all_of(figures.members, fits)) continue;
    for (const Member member : figures.members) reading.answered[member.rank.value] = true;
    add_up(reading.nodes[layout.node_of(figures.members.front().rank).value], figures);
  }
  std::ranges::move(answer->keys, std::back_inserter(reading.keys));
}

// Node by node, so that a group's figures sum to few rows.
std::vector<Rank> unheard_ranks(const Reading& reading) {
  const Layout& layout = reading.view->layout();
  std::vector<Rank> ranks;
  for (NodeId node; node.value < layout.node_count(); node = node.next()) {
    for (const Rank rank : layout.ranks_of(node)) {
      if (reading.view->is_up(rank) && !reading.answered[rank.value]) ranks.push_back(rank);
    }
  }
  return ranks;
}

void ask_in_groups(Endpoint& job, Reading& reading, std::span<const Rank> ranks, size_t together) {
  const uint32_t keys = std::max(kKeysPerSurvey / reading.view->layout().size(), 2U);
  while (!ranks.empty()) {
    std::vector<Call> calls;
    while (!ranks.empty() && calls.size() < kQuestionsAtOnce) {
      const auto group = ranks.first(std::min(together, ranks.size()));
      ranks = ranks.subspan(group.size());
      calls.push_back(
          {.op = Op::kSurvey,
           .value = encode_value(SurveyQuestion{{group.begin() + 1, group.end()}, keys}),
           .target = group.front().value,
           .timeout = together > 1 ? kSurveyWait * 5 / 4 : Duration{}});
    }
    std::vector<Outcome> outcomes(calls.size());
    job.run(calls, outcomes);
    for (const Outcome& outcome : outcomes) take_answer(reading, outcome);
  }
}

}  // namespace

// A group is missed if the rank that gathers it is silent. So those that were missed are asked
// through other ranks, and then one by one. Only a rank that misses that does not answer.
Reading read_job(Endpoint& job, ViewPtr view) {
  Reading reading{.view = std::move(view), .time = std::chrono::steady_clock::now()};
  reading.answered.resize(reading.view->layout().size());
  reading.nodes.resize(reading.view->layout().node_count());
  for (const bool from_the_end : {false, true}) {
    std::vector<Rank> ranks = unheard_ranks(reading);
    if (ranks.size() <= kMostAskedSingly) break;
    if (from_the_end) std::ranges::reverse(ranks);
    const size_t together = (ranks.size() + kMostAskedSingly - 1) / kMostAskedSingly;
    ask_in_groups(job, reading, ranks, std::min<size_t>(together, kMostSurveyedTogether));
  }
  ask_in_groups(job, reading, unheard_ranks(reading), 1);
  merge_loads(reading.keys);
  return reading;
}

Safety safety_in(const Reading& reading) {
  BlockStats blocks;
  for (const NodeFigures& node : reading.nodes) blocks.add(node.sum.blocks);
  return Safety(*reading.view, reading.answered, std::move(blocks));
}

size_t ranges_without_room(const Reading& reading) {
  size_t count = 0;
  for (const NodeFigures& node : reading.nodes) count += node.sum.ranges_without_room;
  return count;
}

Safety read_safety(Endpoint& job, const ViewPtr& view) {
  return view->codes_blocks() ? safety_in(read_job(job, view)) : Safety(*view);
}

}  // namespace holdfast::core
