#include "membership/lifecycle/record_check.h"

#include "flow/timing.h"

namespace holdfast::core {
namespace {

constexpr Duration kCheckPeriod = seconds(1);
// Through a long cut much of the job may be asking, so later checks are spaced by its size.
constexpr uint32_t kQuickChecks = 4;
constexpr uint32_t kMostChecksInPeriod = 1024;

}  // namespace

Time RecordCheck::tick() {
  if (context_.now >= due_) check();
  return due_ + kCheckPeriod;  // A heartbeat wakes the rank long before, at no extra cost.
}

void RecordCheck::check() {
  const View& view = *context_.view;
  const Members watched = watched_by(view, context_.self.rank);
  const auto before = std::exchange(
      watched_, watched.empty() ? std::nullopt : std::optional<Member>(watched.front()));
  const bool heard = std::exchange(heard_, false);
  const bool in_touch = view.is_up(context_.self) && (heard || !watched_ || watched_ != before);
  silent_rounds_ = in_touch ? 0 : silent_rounds_ + 1;
  const uint32_t spacing = 1 + view.layout().size() / kMostChecksInPeriod;
  if (!in_touch && (silent_rounds_ <= kQuickChecks || silent_rounds_ % spacing == 0)) {
    context_.count("record_asked");
    job_has_ended_ = context_.host.job_has_ended();
  }
  due_ = context_.now + kCheckPeriod;
}

}  // namespace holdfast::core
