#include "protocol/peer/surveyor.h"

#include "protocol/kademlia/capacity.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostGatherings = 64;

uint64_t wide_draw(std::minstd_rand& random) {
  const uint64_t high = random();
  return high << 31 ^ random();
}

}  // namespace

SurveyAnswer Surveyor::own_answer(uint32_t most_keys) {
  NodeFigures own{{context_.self}, own_stats_(), delay_.median()};
  own.sum.events.clear();
  const uint64_t used = own.sum.memory_bytes;
  own.fullest_ppm = static_cast<uint32_t>(std::min(
      1e9, 1e6 * static_cast<double>(used) / static_cast<double>(own.sum.memory_budget + 1)));
  own.full_ranks = own.sum.live_bytes > for_user_data(own.sum.memory_budget) / 100 * 99 ? 1 : 0;
  SurveyAnswer answer{{std::move(own)}, context_.meter.recent_keys()};
  thin_loads(answer.keys, std::min(most_keys, kMostSurveyedKeys), wide_draw(random_));
  delay_.begin_series();
  return answer;
}

// A request with no question is a probe of OwnDelay.
void Surveyor::on(Request&& request) {
  std::optional<SurveyQuestion> question = decode_value<SurveyQuestion>(request.value);
  if (!question) return replier_.answer(std::move(request.path), {});
  SurveyAnswer own = own_answer(question->keys_per_rank);
  std::erase_if(question->others, [&](Rank rank) {
    return rank.value >= context_.layout().size() || rank == context_.self.rank;
  });
  if (question->others.empty() || question->others.size() > kMostSurveyedTogether ||
      gatherings_.size() >= kMostGatherings || context_.host.spare_memory().critical) {
    return replier_.answer(std::move(request.path), {.value = encode_value(own)});
  }
  const Value alone = encode_value(SurveyQuestion{.keys_per_rank = question->keys_per_rank});
  // Hops tell requests apart by their numbers, so each adds its target to the gathering's.
  const uint64_t number = last_number_ += kMaxRanks;
  Gathering& gathering = gatherings_[number];
  gathering.asker = std::move(request.path);
  gathering.due = context_.now + kSurveyWait;
  gathering.awaited = std::move(question->others);
  gathering.layout = context_.view->shared_layout();
  gathering.add(std::move(own));
  for (const Rank rank : gathering.awaited) {
    context_.send(router_.first_hop(rank, 0), Request{.path = {context_.self, number + rank.value},
                                                      .target = rank,
                                                      .range = {rank.value},
                                                      .op = Op::kSurvey,
                                                      .value = alone,
                                                      .time_left = {kSurveyWait}});
  }
}

void Surveyor::Gathering::add(SurveyAnswer&& answer) {
  const NodeFigures& figures = answer.nodes.front();
  add_up(nodes[layout->node_of(figures.members.front().rank)], figures);
  std::ranges::move(answer.keys, std::back_inserter(keys));
}

void Surveyor::on(const Reply& reply) {
  if (reply.verdict != Verdict::kAnswered) return;
  delay_.on_answer(reply.path.number);
  const auto found = gatherings_.find(reply.path.number / kMaxRanks * kMaxRanks);
  if (found == gatherings_.end()) return;
  std::optional<SurveyAnswer> answer = decode_value<SurveyAnswer>(reply.outcome.value);
  if (!answer || answer->nodes.size() != 1 || answer->nodes[0].members.size() != 1) return;
  Gathering& gathering = found->second;
  if (std::erase(gathering.awaited, answer->nodes[0].members[0].rank) == 0) return;
  gathering.add(std::move(*answer));
  if (gathering.awaited.empty()) finish(found->first);
}

void Surveyor::finish(uint64_t number) {
  auto entry = gatherings_.extract(number);
  Gathering& gathering = entry.mapped();
  SurveyAnswer answer{.keys = std::move(gathering.keys)};
  for (auto& [node, figures] : gathering.nodes) answer.nodes.push_back(std::move(figures));
  thin_loads(answer.keys, kMostSurveyedKeys, wide_draw(random_));
  replier_.answer(std::move(gathering.asker), {.value = encode_value(answer)});
}

Time Surveyor::tick() {
  while (!gatherings_.empty() && gatherings_.begin()->second.due <= context_.now) {
    finish(gatherings_.begin()->first);
  }
  return std::min(delay_.tick(), gatherings_.empty() ? kNever : gatherings_.begin()->second.due);
}

}  // namespace holdfast::core
