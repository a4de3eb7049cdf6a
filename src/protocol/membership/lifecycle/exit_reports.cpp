#include "protocol/membership/lifecycle/exit_reports.h"

#include "protocol/membership/council/council_client.h"
#include "protocol/membership/view/spokesmen.h"

namespace holdfast::core {
namespace {

// The kernel is polled, as nothing announces the exit of a rank that is already taken for dead.
constexpr Duration kExitCheckPeriod = seconds(1);

}  // namespace

std::span<const Rank> ExitReports::ranks_to_check() const {
  const View& view = *context_.view;
  const Rank self = context_.self.rank;
  const auto first_seat =
      std::ranges::find_if(view.council(), [&](Member seat) { return view.is_up(seat); });
  if (first_seat != view.council().end() && *first_seat == context_.self) return view.suspended();
  if (!is_spokesman(view, self)) return {};
  return view.layout().ranks_of(view.layout().node_of(self));
}

Time ExitReports::tick() {
  if (context_.now < due_) return due_;
  due_ = kNever;
  const View& view = *context_.view;
  const bool is_closing = view.state(context_.self.rank).finished;
  Requests report;
  for (const Rank rank : ranks_to_check()) {
    const Member who = view.member(rank);
    if (!view.is_dead(who) || view.is_gone(who)) continue;
    const bool holds_up_close = is_closing && !view.state(rank).finished;
    // The view does not show whether a block is lost with it.
    if (!holds_up_close && !view.holds_last_copy(who) && !view.codes_blocks()) continue;
    due_ = context_.now + kExitCheckPeriod;
    if (context_.has_exited(who)) report.exited.push_back(who);
  }
  if (report.exited.empty()) return due_;
  context_.count("exit_reported");
  council_client_.request(std::move(report));
  return due_;
}

}  // namespace holdfast::core
