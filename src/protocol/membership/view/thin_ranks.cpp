#include "protocol/membership/view/thin_ranks.h"

#include <algorithm>
#include <set>

namespace holdfast::core {
namespace {

Rank rank_of(const ThinState& state) { return state.member.rank; }

// The best standing of any storer that the node had at the launch.
Standing standing_of_node(const View& view, uint32_t node) {
  const Numbering& numbering = view.numbering();
  Standing best = Standing::kDead;
  for (Rank rank = numbering.first_storer_of(node); rank < numbering.first_storer_of(node + 1);
       rank = rank.next()) {
    best = std::min(best, view.state(rank).standing);
  }
  return best;
}

}  // namespace

ThinState reported_state(const View& view, Rank thin) {
  const auto found = std::ranges::lower_bound(view.thin_states(), thin, {}, rank_of);
  const bool is_listed = found != view.thin_states().end() && rank_of(*found) == thin;
  ThinState state =
      is_listed ? *found : ThinState{.member = {thin}, .host = {view.numbering().home_of(thin)}};
  if (state.member.incarnation == Incarnation{}) {
    const ThinEnds ends = ends_of(view.thin_ends(), thin);
    state.finished |= ends.finished != 0;
    state.has_left |= ends.left != 0;
  }
  return state;
}

// A host that has left in good order says nothing about its node, nor does one of another node.
ThinState present_state(const View& view, Rank thin) {
  ThinState state = reported_state(view, thin);
  const Member host = state.host;
  if (state.standing != Standing::kUp || view.is_up(host) || view.is_leaving(host.rank) ||
      view.numbering().node_of(host.rank) != view.numbering().node_of(thin)) {
    return state;
  }
  state.standing = std::min(standing_of_node(view, view.numbering().node_of(thin)),
                            view.is_dead(host) ? Standing::kDead : Standing::kSilent);
  return state;
}

bool has_opened(const View& view, Rank thin) {
  return ends_of(view.thin_ends(), thin).opened != 0 || reported_state(view, thin).nonce != 0;
}

std::vector<ThinState> thin_exceptions(const View& view) {
  const Numbering& numbering = view.numbering();
  if (!numbering.has_thin_ranks()) return {};
  std::set<uint32_t> nodes;
  for (const Rank storer : view.suspended()) nodes.insert(numbering.node_of(storer));
  std::vector<Rank> stranded;
  for (const uint32_t node : nodes) {
    if (standing_of_node(view, node) == Standing::kUp) continue;
    for (Rank rank = numbering.first_thin_of(node); rank < numbering.first_thin_of(node + 1);
         rank = rank.next()) {
      stranded.push_back(rank);
    }
  }
  std::vector<Rank> listed;
  std::ranges::transform(view.thin_states(), std::back_inserter(listed), rank_of);
  std::vector<Rank> all;
  std::ranges::set_union(stranded, listed, std::back_inserter(all));
  std::vector<ThinState> states;
  states.reserve(all.size());
  for (const Rank rank : all) states.push_back(present_state(view, rank));
  return states;
}

bool is_stale(const ThinState& report, const View& view) {
  return !view.numbering().is_thin(rank_of(report)) ||
         report.host.rank.value >= view.layout().size() ||
         reported_state(view, rank_of(report)).since != report.since;
}

bool is_stale(const ThinEnds& report, const View& view) {
  for (uint64_t rest = report.finished | report.left | report.opened; rest != 0; rest &= rest - 1) {
    const Rank rank{report.group * ThinEnds::kRanks + std::countr_zero(rest)};
    if (!view.numbering().is_thin(rank)) return true;
  }
  return common_ends(view.thin_ends(), report) == report;
}

std::vector<ThinEnds> take_plain_ends(std::vector<ThinState>& reports, const View& view) {
  std::vector<ThinEnds> ends;
  std::erase_if(reports, [&](const ThinState& report) {
    const ThinState state = reported_state(view, rank_of(report));
    const bool is_plain =
        (report.finished || (report.nonce != 0 && !report.is_down())) &&
        report.member == state.member && state.member.incarnation == Incarnation{} &&
        (report.has_left || (report.host == state.host && report.standing == state.standing));
    if (is_plain) ends.push_back(ThinEnds::of(rank_of(report), report.finished, report.has_left));
    return is_plain;
  });
  return ends;
}

std::vector<ThinState> exit_before_open(const View& view, Rank thin) {
  if (!view.numbering().is_thin(thin)) return {};
  ThinState state = reported_state(view, thin);
  if (state.nonce != 0 || state.finished || state.has_exited) return {};
  state.standing = Standing::kDead;
  state.has_exited = true;
  return {state};
}

std::vector<ThinState> await_restart(const View& view, Rank thin) {
  ThinState state = present_state(view, thin);
  if (!state.is_down() || state.finished || state.has_exited) return {};
  state.standing = Standing::kSilent;
  return {state};
}

bool has_stranded_thin_ranks(const View& view) {
  return std::ranges::any_of(thin_exceptions(view), [&](const ThinState& state) {
    return state.standing == Standing::kDead && !state.finished && !state.has_exited;
  });
}

size_t working_thin_ranks(const View& view) {
  size_t working = view.numbering().thin_ranks();
  for (const ThinEnds& ends : view.thin_ends()) working -= std::popcount(ends.finished);
  for (const ThinState& state : thin_exceptions(view)) {
    if (state.standing == Standing::kUp && !state.finished) ++working;
    if (ends_of(view.thin_ends(), rank_of(state)).finished == 0) --working;
  }
  return working;
}

bool expects_thin_rank_back(const View& view, Epoch recent) {
  return std::ranges::any_of(thin_exceptions(view), [&](const ThinState& state) {
    if (state.standing != Standing::kSilent || state.finished) return false;
    const bool is_with_node = reported_state(view, rank_of(state)).standing == Standing::kUp;
    return (is_with_node ? view.state(state.host.rank).since : state.since) >= recent;
  });
}

// Of two for one rank, the later stays.
void View::set_thin_states(std::vector<ThinState> states) {
  if (states.empty()) return;
  std::ranges::reverse(states);
  std::ranges::stable_sort(states, {}, rank_of);
  states.erase(std::ranges::unique(states, {}, rank_of).begin(), states.end());
  for (ThinState& state : states) state.since = epoch_;
  std::vector<ThinState> all;
  all.reserve(states.size() + thin_states_.size());
  std::ranges::set_union(states, thin_states_, std::back_inserter(all), {}, rank_of, rank_of);
  thin_states_ = std::move(all);
}

// A storer that is restarted on a lost node says nothing about the thin ranks that went with it.
void View::keep_stranded_down(const Change& change) {
  if (!numbering().has_thin_ranks()) return;
  std::set<uint32_t> nodes;
  for (const Join& join : change.joins) {
    if (join.confirmed && is_current(join.replaces))
      nodes.insert(numbering().node_of(join.replaces.rank));
  }
  std::vector<ThinState> stranded;
  for (const uint32_t node : nodes) {
    for (Rank rank = numbering().first_thin_of(node); rank < numbering().first_thin_of(node + 1);
         rank = rank.next()) {
      const ThinState state = present_state(*this, rank);
      if (state != reported_state(*this, rank)) stranded.push_back(state);
    }
  }
  set_thin_states(std::move(stranded));
}

// A report counts only against the state that its author saw, so that a late one undoes nothing.
void View::apply_thin(const Change& change) {
  std::vector<ThinState> fresh = change.thin;
  std::erase_if(fresh, [&](const ThinState& report) { return is_stale(report, *this); });
  for (const ThinState& report : fresh) apply_life(life_of_thin(report.member));
  set_thin_states(std::move(fresh));

  std::vector<ThinEnds> ends = change.thin_ends;
  std::erase_if(ends, [&](const ThinEnds& report) { return is_stale(report, *this); });
  if (ends.empty()) return;
  thin_ends_.insert(thin_ends_.end(), ends.begin(), ends.end());
  unite(thin_ends_);
}

}  // namespace holdfast::core
