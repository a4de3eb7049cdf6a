#include "replication/repair.h"

#include <fmt/format.h>

#include "kademlia/placement.h"

namespace holdfast::core {
namespace {

constexpr Duration kSkipFullRank = std::chrono::seconds(10);

bool on_new_node(const Layout& layout, const Members& list, Member member) {
  return std::ranges::none_of(list, [&](Member other) {
    return layout.node_of(other.rank) == layout.node_of(member.rank);
  });
}

// `list`, and those of `wanted` that the floor needs.
Members filled_to_floor(const View& view, Members list, const Members& wanted) {
  const size_t kept = list.size();
  for (const Member member : wanted) {
    if (on_new_node(view.layout(), list, member)) list.push_back(member);
  }
  for (size_t index = list.size(); index-- > kept;) {
    Members fewer = list;
    fewer.erase(fewer.begin() + index);
    if (view.meets_floor(fewer)) list = fewer;
  }
  return list;
}

}  // namespace

Repair::Repair(const Services& services, const Replica& replica, Pipeline& pipeline, Term term,
               const RanksUntil& awaited)
    : services_(services),
      replica_(replica),
      pipeline_(pipeline),
      term_(term),
      awaited_(awaited),
      plan_at_(services.context.now) {}

bool Repair::is_listed(Member member) const {
  return contains(services_.context.view->range(term_.range).holders, member);
}

// The ranks that are up among those that the placement rule wants.
Members Repair::wanted_ranks() {
  const View& view = *services_.context.view;
  // A silent rank keeps its place, unless that could hold up a rank that wants to leave.
  const bool can_wait = view.serves(term_.range) &&
                        std::ranges::none_of(view.range(term_.range).holders,
                                             [&](Member who) { return view.is_leaving(who.rank); });
  const auto in_force = [&](const RanksUntil& ranks, Rank rank) {
    const auto found = ranks.find(rank);
    if (found == ranks.end() || found->second <= services_.context.now) return false;
    plan_at_ = std::min(plan_at_, found->second);
    return true;
  };
  const Placement placement = view.placement(term_.range, [&](Rank rank) {
    if (view.is_leaving(rank)) return false;
    if (view.is_up(rank)) return !in_force(full_, rank);
    return can_wait && view.state(rank).standing == Standing::kSilent && in_force(awaited_, rank);
  });
  Members wanted;
  for (const Rank rank : placement) {
    if (view.is_up(rank)) wanted.push_back(view.member(rank));
  }
  return wanted;
}

Members Repair::choose_list(const Members& wanted) const {
  const View& view = *services_.context.view;
  const Layout& layout = view.layout();
  Members holders;
  std::ranges::copy_if(view.range(term_.range).holders, std::back_inserter(holders),
                       [&](Member holder) { return view.is_up(holder); });

  if (view.serves(term_.range)) {
    // A holder that is no longer wanted stays for as long as nobody takes its place. One that is
    // leaving stays only if the floor needs it.
    Members list = wanted;
    for (const bool leaving : {false, true}) {
      if (leaving && view.meets_floor(list)) break;
      for (const Member holder : holders) {
        if (view.is_leaving(holder.rank) == leaving && list.size() < layout.copies() &&
            on_new_node(layout, list, holder)) {
          list.push_back(holder);
        }
      }
    }
    return list;
  }

  // The range is unavailable until the copies end, so make only those that the floor needs.
  if (Members list = filled_to_floor(view, holders, wanted); view.meets_floor(list)) return list;
  // The floor may be lower for a list of ranks that stay.
  const auto leaves = [&](Member holder) { return view.is_leaving(holder.rank); };
  holders.erase(std::remove_if(holders.begin(), holders.end(), leaves), holders.end());
  return filled_to_floor(view, holders, wanted);
}

void Repair::plan() {
  const Context& context = services_.context;
  plan_at_ = kNever;
  if (asked_) return;
  next_list_ = choose_list(wanted_ranks());
  const bool meets_floor = context.view->meets_floor(next_list_);
  const RangeState& state = context.view->range(term_.range);
  if (context.view->closing() || !meets_floor ||
      (!state.thin && std::ranges::is_permutation(next_list_, state.holders))) {
    next_list_.clear();
  }

  Members learners;
  for (const Copy& copy : copies_) learners.push_back(copy.learner());
  for (const Member learner : learners) {
    if (!contains(next_list_, learner)) stop(learner);
  }
  if (!meets_floor) thin_if_no_room();
  for (const Member member : next_list_) {
    if (is_listed(member) || contains(learners, member)) continue;
    if (!context.view->serves(term_.range)) context.count("copy_while_too_few");
    copies_.emplace_back(services_, replica_, term_, member, ++copies_begun_);
    pipeline_.add_learner(member, copies_begun_);
  }
}

// A range that does not serve cannot be erased from either, so no room would ever come free.
void Repair::thin_if_no_room() {
  const Context& context = services_.context;
  const View& view = *context.view;
  const bool no_room =
      std::ranges::any_of(full_, [&](const auto& rank) { return rank.second > context.now; });
  if (!no_room || view.serves(term_.range)) return;
  if (view.lacks_only_the_dead(term_.range)) {
    asked_ = true;
    context.count("thin_list_asked");
    services_.membership.promote({term_.range, term_.generation, {}, true});
  } else if (!std::exchange(no_room_logged_, true)) {
    context.count("no_room_while_silent");
    context.host.log(fmt::format(
        "range {} is unavailable, as no rank has room for another copy; bring its silent holders "
        "back, start them again, or run `holdfast recover --dead NODE...`",
        term_.range.value));
  }
}

void Repair::stop(Member learner) {
  services_.context.count("copy_stopped");
  copies_.remove_if([&](const Copy& copy) { return copy.learner() == learner; });
  pipeline_.remove_learner(learner);
}

void Repair::on(Member from, CopyAsk&& ask) {
  const Context& context = services_.context;
  const auto copy = std::ranges::find(copies_, ask.copy, &Copy::number);
  if (copy == copies_.end() || copy->learner() != from) {
    context.send(from, CopyStop{term_, ask.copy});
  } else if (ask.step != CopyStep::kFull) {
    copy->on(std::move(ask));
  } else if (!copy->done()) {
    full_[from.rank] = context.now + kSkipFullRank;
    plan_at_ = context.now;
  }
}

void Repair::on_link_lost(Member peer) {
  for (Copy& copy : copies_) {
    if (copy.learner() == peer) copy.on_link_lost();
  }
}

void Repair::promote_if_ready() {
  // The inherited tail may hold acknowledged writes that this primary cannot tell from the rest.
  const bool ready = std::ranges::all_of(copies_, [&](const Copy& copy) {
    const Pipeline::Link& link = *pipeline_.find(copy.learner());
    return copy.done() && link.round >= copy.last_round() && link.matched >= pipeline_.inherited();
  });
  if (!ready) return;
  asked_ = true;
  services_.context.count("promotion_asked");
  services_.membership.promote({term_.range, term_.generation, next_list_});
}

Time Repair::tick() {
  if (services_.context.now >= plan_at_) plan();
  Time next = plan_at_;
  for (Copy& copy : copies_) next = std::min(next, copy.tick(pipeline_));
  if (!asked_ && !next_list_.empty()) promote_if_ready();
  return next;
}

}  // namespace holdfast::core
