#include "protocol/membership/view/restoring.h"

#include <algorithm>
#include <set>

namespace holdfast::core {
namespace {

constexpr size_t kMostFailedReads = 3;

std::set<NodeId> nodes_with_failed_reads(const RestoreState& state, const Layout& layout) {
  std::set<NodeId> nodes;
  for (const FailedRead& read : state.failed_reads) nodes.insert(layout.node_of(read.reader));
  return nodes;
}

// In the order in which they try, each on another node. After the share's own rank it starts half
// the job away, so that the shares of a lost domain go to as many different ranks.
std::vector<Rank> loaders_of(Rank share, const View& view, const std::set<NodeId>& unfit,
                             uint64_t count) {
  const Layout& layout = view.layout();
  const uint32_t size = layout.size();
  std::vector<Rank> loaders;
  for (uint32_t step = 0; step <= size && loaders.size() < count; ++step) {
    const Rank rank{(share.value + (step == 0 ? 0 : size / 2 + step - 1)) % size};
    const NodeId node = layout.node_of(rank);
    const auto is_there = [&](Rank loader) { return layout.node_of(loader) == node; };
    if (view.is_up(rank) && !unfit.contains(node) && std::ranges::none_of(loaders, is_there)) {
      loaders.push_back(rank);
    }
  }
  return loaders;
}

// Returns whether another node should try.
bool note_failed_read(RestoreState& state, FailedRead read, const Layout& layout) {
  if (read.reader.value >= layout.size()) return false;
  state.failed_reads.push_back(read);
  const size_t tries = std::ranges::count(state.failed_reads, read.share, &FailedRead::share);
  return tries < kMostFailedReads &&
         2 * nodes_with_failed_reads(state, layout).size() <= layout.node_count();
}

// A restore may take a quarter more than a rank's limit, which covers lesser differences.
bool has_small_rank(std::span<const uint64_t> budgets) {
  return !budgets.empty() && std::ranges::min(budgets) < std::ranges::max(budgets) / 8 * 7;
}

}  // namespace

RestoreState restore_of(const Layout& layout, std::span<const uint64_t> budgets) {
  RestoreState state;
  const auto add = [&](ShareKind kind) {
    for (uint32_t rank = 0; rank < layout.size(); ++rank) {
      state.shares.push_back({static_cast<uint32_t>(kind) * layout.size() + rank});
    }
  };
  if (has_small_rank(budgets)) {
    add(ShareKind::kAllButBlocks);
    add(ShareKind::kBlocks);
  } else {
    add(ShareKind::kAll);
  }
  return state;
}

bool is_stale(const LoadReport& report, const RestoreState& state) {
  if (report.step > 0 && report.step <= state.steps) return true;
  if (std::ranges::count(state.failed_reads, report.reader, &FailedRead::reader) > 0) return true;
  return !state.failure.empty() || !std::ranges::binary_search(state.shares, report.share);
}

void apply_reports(RestoreState& state, const std::vector<LoadReport>& reports,
                   const Layout& layout) {
  for (const LoadReport& report : reports) {
    if (is_stale(report, state)) continue;
    if (report.step > 0) {
      state.steps = report.step;
      continue;
    }
    if (report.reader && note_failed_read(state, {report.share, *report.reader}, layout)) continue;
    state.failure = report.failure;
    if (state.failure.empty()) {
      state.shares.erase(std::ranges::lower_bound(state.shares, report.share));
    }
  }
}

LoadOrders orders_for(Rank rank, const View& view, uint64_t loaders) {
  const RestoreState& state = view.restore();
  LoadOrders orders{.shares_left = static_cast<uint32_t>(state.shares.size()),
                    .failure = state.failure,
                    .steps = state.steps};
  const std::set<NodeId> unfit = nodes_with_failed_reads(state, view.layout());
  const uint32_t size = view.layout().size();
  for (const Rank share : state.shares) {
    if (kind_of_share(share, size) != kind_of_share(state.shares.front(), size)) break;
    if (std::ranges::count(loaders_of(share, view, unfit, loaders), rank) > 0)
      orders.shares.push_back(share);
  }
  return orders;
}

}  // namespace holdfast::core
