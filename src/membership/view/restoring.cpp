#include "membership/view/restoring.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// Starts half the job away, so that the shares of a lost domain go to as many different ranks.
Rank loader_of(Rank share, const View& view) {
  const uint32_t size = view.layout().size();
  Rank loader = share;
  for (uint32_t step = 0; step < size && !view.is_up(loader); ++step) {
    loader = {(share.value + size / 2 + step) % size};
  }
  return loader;
}

}  // namespace

RestoreState restore_of(const Layout& layout) {
  RestoreState state;
  for (Rank share; share.value < layout.size(); share = share.next()) state.shares.push_back(share);
  return state;
}

bool is_stale(const LoadReport& report, const RestoreState& state) {
  if (report.step > 0 && report.step <= state.steps) return true;
  return !state.failure.empty() || !std::ranges::binary_search(state.shares, report.share);
}

void apply_reports(RestoreState& state, const std::vector<LoadReport>& reports) {
  for (const LoadReport& report : reports) {
    if (is_stale(report, state)) continue;
    if (report.step > 0) {
      state.steps = report.step;
      continue;
    }
    state.failure = report.failure;
    if (state.failure.empty()) {
      state.shares.erase(std::ranges::lower_bound(state.shares, report.share));
    }
  }
}

LoadOrders orders_for(Rank rank, const View& view) {
  const RestoreState& state = view.restore();
  LoadOrders orders{.shares_left = static_cast<uint32_t>(state.shares.size()),
                    .failure = state.failure,
                    .steps = state.steps};
  for (const Rank share : state.shares) {
    if (loader_of(share, view) == rank) orders.shares.push_back(share);
  }
  return orders;
}

}  // namespace holdfast::core
