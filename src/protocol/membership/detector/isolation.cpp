#include "protocol/membership/detector/isolation.h"

#include "protocol/flow/deadlines.h"
#include "protocol/flow/transport.h"

namespace holdfast::core {
namespace {

constexpr Duration kCutOffAfter = seconds(1);
// All of a rank's lasting links may lead to ranks that have failed.
constexpr uint32_t kOneProbeToAnyoneIn = 4;
constexpr Duration kInquiryInterval = kGuestSilence / 4;  // Shorter than a waiting guest's.

}  // namespace

// Where one domain or node has a majority of the seats, it needs nobody outside it.
bool Isolation::is_outside(Rank rank) const {
  const Layout& layout = context_.layout();
  const std::vector<Member>& seats = context_.view->council();
  const auto apart = [&](auto place_of) {
    const auto is_here = [&](Rank other) {
      return (layout.*place_of)(other) == (layout.*place_of)(context_.self.rank);
    };
    const size_t here = std::ranges::count_if(seats, is_here, &Member::rank);
    return !is_here(rank) || 2 * here > seats.size();
  };
  return apart(&Layout::domain_of) && apart(&Layout::node_of);
}

bool Isolation::note_heard(Member from) {
  if (from.rank.value >= context_.layout().size() || !is_outside(from.rank)) return false;
  inquiry_.reset();
  if (unheard_since_ == kNever) return false;
  unheard_since_ = context_.now;
  probe_at_ = context_.now + kConnectTimeout;
  return std::exchange(cut_off_, false);
}

// It counts probes, as the time between two guests' questions proves nothing.
bool Isolation::hears_nobody() {
  if (cut_off_) return true;
  const Time next = context_.now + kInquiryInterval;
  if (!inquiry_) inquiry_ = {next};
  if (context_.now >= inquiry_->probe_at) {
    inquiry_ = {next, inquiry_->probes + 1};
    probe_outside();
  }
  return inquiry_->probes * kInquiryInterval > kCutOffAfter + context_.slack();
}

void Isolation::on_own_pause() {
  inquiry_.reset();
  if (!cut_off_) unheard_since_ = kNever;
}

Time Isolation::tick(bool has_doubts) {
  const Time now = context_.now;
  const bool is_seated = context_.view->is_seated(context_.self);
  // A seat carries on, as it is the one to log that the council has no majority.
  if ((!has_doubts && !cut_off_) || is_seated) {
    cut_off_ = false;
    return unheard_since_ = kNever;
  }
  if (unheard_since_ == kNever) {
    unheard_since_ = now;
    probe_at_ = now + kConnectTimeout;
  }
  if (now >= probe_at_) {
    probe_at_ = now + kConnectTimeout;
    probe_outside();
  }
  if (cut_off_) return probe_at_;
  const Time verdict_at = unheard_since_ + kCutOffAfter + context_.slack();
  if (now < verdict_at) return std::min(probe_at_, verdict_at);
  context_.count("went_quiet");
  cut_off_ = true;
  return probe_at_;
}

void Isolation::probe_outside() {
  std::vector<Rank> ranks = router_.neighbours();
  std::erase_if(ranks, [&](Rank rank) { return !is_outside(rank); });
  const bool anyone = ranks.empty() || ++probes_ % kOneProbeToAnyoneIn == 0;
  const auto draw = static_cast<uint32_t>(context_.random());
  context_.send(anyone ? Rank{draw % context_.layout().size()} : ranks[draw % ranks.size()],
                Probe{stamp_of(context_.now)});
}

}  // namespace holdfast::core
