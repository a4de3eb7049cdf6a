#include "protocol/transfer/pull_windows.h"

namespace holdfast::core {
namespace {

// A port that queues each connection apart makes any sender look slow. All windows then share it.
constexpr size_t kMostSlowSenders = 8;
constexpr int kSlowerBy = 4;

}  // namespace

PullWindows::PullWindows(TransferHost& host, uint32_t sharers, const Lateness& lateness)
    : host_(host), sharers_(sharers), lateness_(lateness) {}

PullWindows::Ptr PullWindows::make() const {
  auto entry = std::make_shared<Entry>(
      Entry{Window(sharers_, /*crossings=*/2, lateness_, host_.now(), bases_)});
  entry->window.set_for_blocks();
  return entry;
}

void PullWindows::for_each(const auto& visit) {
  visit(*far_);
  visit(*near_);
  for (const auto& [node, entry] : slow_) visit(*entry);
}

const PullWindows::Ptr& PullWindows::of(Member source) const {
  if (const auto slow = slow_.find(host_.node_of(source)); slow != slow_.end()) return slow->second;
  return of_peers(source);
}

const PullWindows::Ptr& PullWindows::of_peers(Member source) const {
  return host_.path_to(source) == 0 ? near_ : far_;
}

Duration PullWindows::round_trip() const {
  return bases_->round_trip() + 2 * lateness_.shortage(host_.now());
}

void PullWindows::begin_pass(bool is_urgent) {
  std::erase_if(slow_, [&](const auto& each) { return host_.now() >= each.second->needed_until; });
  for_each([&](Entry& entry) {
    entry.is_full = false;
    entry.window.set_urgent(is_urgent && &entry != near_.get());
  });
}

Time PullWindows::review() {
  Time next = kNever;
  for_each([&](Entry& entry) { next = std::min(next, entry.window.review(host_.now())); });
  return next;
}

void PullWindows::on_test_sent(BlockId waiting, Member suspect) {
  test_ = {waiting, suspect, host_.now()};
}

bool PullWindows::is_testing() const {
  return test_ && host_.now() < test_->sent + kResendBackstop;
}

void PullWindows::on_empty_piece(BlockId block) {
  if (!test_ || test_->block != block) return;
  const Test test = *test_;
  test_.reset();
  const bool is_slow = kSlowerBy * (host_.now() - test.sent) < far_->window.delay();
  if (!is_slow || slow_.size() >= kMostSlowSenders) return;
  host_.count("slow_sender_set_apart");
  slow_.emplace(host_.node_of(test.suspect), make()).first->second->window.start_like(far_->window);
  far_->window.start_afresh();  // What has shrunk it was that sender.
  on_still_slow(test.suspect);
}

void PullWindows::on_still_slow(Member source) {
  const auto slow = slow_.find(host_.node_of(source));
  if (slow != slow_.end()) slow->second->needed_until = host_.now() + kPromisedBound;
}

}  // namespace holdfast::core
