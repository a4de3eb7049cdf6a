#include "protocol/peer/own_delay.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kProbesInSeries = 7;
constexpr size_t kLeastDelaySamples = 4;
// Gaps vary from one to three times this, so that probes do not fall in step with a fault.
constexpr Duration kLeastProbeGap = milliseconds(50);
constexpr Duration kLeastSeriesGap = seconds(3);
constexpr Duration kDelaySampleLife = seconds(10);

}  // namespace

void OwnDelay::begin_series() {
  if (context_.now < series_began_ + kLeastSeriesGap) return;
  if (context_.now > series_began_ + kDelaySampleLife) samples_.clear();
  series_began_ = context_.now;
  probes_left_ = kProbesInSeries;
  due_ = std::min(due_, context_.now + kLeastProbeGap);
}

std::optional<Duration> OwnDelay::median() const {
  if (samples_.size() < kLeastDelaySamples) return std::nullopt;
  std::vector sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 2];
}

void OwnDelay::on_answer(uint64_t number) {
  if (number == number_) end_sample();
}

void OwnDelay::end_sample() {
  if (sample_began_ == kNever) return;
  samples_.push_back(context_.now - std::exchange(sample_began_, kNever));
  if (samples_.size() > kProbesInSeries) samples_.pop_front();
}

// A probe that has no answer when the next is due counts with the time that it has had.
Time OwnDelay::probe() {
  end_sample();
  if (probes_left_ == 0) return due_ = kNever;
  --probes_left_;
  sample_began_ = due_;
  ++number_;
  const std::vector<Rank> asked = partners();
  for (const Rank rank : asked) {
    context_.send(rank,
                  Request{.path = {context_.self, number_}, .target = rank, .op = Op::kSurvey});
  }
  if (asked.empty()) end_sample();
  return due_ = context_.now + kLeastProbeGap + Duration(random_() % (2 * kLeastProbeGap.count()));
}

std::vector<Rank> OwnDelay::partners() {
  const Layout& layout = context_.layout();
  const NodeId own = layout.node_of(context_.self.rank);
  const auto is_up = [&](Rank rank) { return context_.view->is_up(rank); };
  const auto first = std::ranges::find_if(layout.ranks_of(own), is_up);
  if (first == layout.ranks_of(own).end() || *first != context_.self.rank) return {};
  std::vector<Rank> open = router_.neighbours();
  std::erase_if(open, [&](Rank rank) { return !is_up(rank) || !context_.is_linked(rank); });
  std::vector<Rank> chosen;
  for (NodeId taken = own; chosen.size() < 2; taken = layout.node_of(chosen.back())) {
    std::erase_if(open, [&](Rank rank) { return layout.node_of(rank) == taken; });
    if (open.empty()) return {};
    chosen.push_back(open[random_() % open.size()]);
  }
  return chosen;
}

}  // namespace holdfast::core
