#include "protocol/replication/repair.h"

#include <fmt/format.h>

#include "protocol/kademlia/placement.h"
#include "protocol/membership/view/leavers.h"
#include "protocol/membership/view/rosters.h"

namespace holdfast::core {
namespace {

// A rank that is full or slow is passed over for this long.
constexpr Duration kSkipRank = seconds(10);
// A learner that alone holds up calls for this long is dropped. It keeps its table, so the next
// try costs little. Each try is given twice as long, and after the last the rank is passed over.
constexpr Duration kLearnerPatience = milliseconds(100);
constexpr uint32_t kLearnerTries = 3;

bool on_new_node(const Layout& layout, const Members& list, Member member) {
  return std::ranges::none_of(list, [&](Member other) {
    return layout.node_of(other.rank) == layout.node_of(member.rank);
  });
}

Members those_that(const Members& members, absl::FunctionRef<bool(Member)> qualify) {
  Members chosen;
  std::ranges::copy_if(members, std::back_inserter(chosen), qualify);
  return chosen;
}

// Drops those that the floor does not need, from the end, but none of the first `kept`.
Members trimmed_to_floor(const View& view, Members list, size_t kept) {
  for (size_t index = list.size(); index-- > kept;) {
    Members fewer = list;
    fewer.erase(fewer.begin() + index);
    if (view.meets_floor(fewer)) list = fewer;
  }
  return list;
}

// `list`, and those of `wanted` that stay and that the floor needs. One of those may share a node
// with a member that is leaving, as the floor may be lower for the ranks that stay.
Members filled_to_floor(const View& view, Members list, const Members& wanted) {
  const size_t kept = list.size();
  const auto stays = [&](Member who) { return !view.is_leaving(who.rank); };
  for (const Member member : those_that(wanted, stays)) {
    if (on_new_node(view.layout(), those_that(list, stays), member)) list.push_back(member);
  }
  return trimmed_to_floor(view, std::move(list), kept);
}

// `list`, and leavers that bring it to the floor if no others can. Those of `known` come first.
Members with_leavers(const View& view, RangeId range, const Members& list, Members known,
                     absl::FunctionRef<bool(Member)> can_learn) {
  if (view.meets_floor(list) || !needs_leavers(view, range)) return list;
  const auto can_join = [&](Rank rank) {
    return may_be_listed(view.state(rank)) && can_learn(view.member(rank));
  };
  for (const Rank rank : view.placement(range, can_join)) known.push_back(view.member(rank));
  Members longer = list;
  for (const Member who : known) {
    if (view.is_leaving(who.rank) && on_new_node(view.layout(), longer, who)) longer.push_back(who);
  }
  return view.meets_floor(longer) ? trimmed_to_floor(view, longer, list.size()) : list;
}

// `list`, and each of `others` on a node that it lacks, as far as a list has places.
Members joined(const Layout& layout, Members list, const Members& others) {
  for (const Member member : others) {
    if (list.size() < layout.copies() && on_new_node(layout, list, member)) list.push_back(member);
  }
  return list;
}

// `wanted`, and each of `present` for as long as nobody takes its place. Leavers stay only if the
// floor needs them. Those that have yet to confirm their departure then come first.
Members with_unreplaced(const View& view, RangeId range, const Members& wanted,
                        const Members& present, absl::FunctionRef<bool(Member)> can_learn) {
  const Layout& layout = view.layout();
  const auto stays = [&](Member who) { return !view.is_leaving(who.rank); };
  Members list = joined(layout, wanted, those_that(present, stays));
  if (view.meets_floor(list)) return list;
  if (needs_leavers(view, range)) {
    const auto waits = [&](Member who) {
      const RankState& state = view.state(who.rank);
      return state.counts_for_floor() && !state.drained;
    };
    const Members kept = joined(layout, list, those_that(present, waits));
    Members longer = with_leavers(view, range, kept, {},
                                  [&](Member who) { return waits(who) && can_learn(who); });
    if (view.meets_floor(longer)) return longer;
  }
  return joined(layout, std::move(list), present);
}

bool has_any_in_force(const RanksUntil& ranks, Time now) {
  return std::ranges::any_of(ranks, [&](const auto& rank) { return rank.second > now; });
}

bool can_lose_any_one(const View& view, const Members& list) {
  return std::ranges::all_of(list, [&](Member lost) {
    return view.meets_floor(those_that(list, [&](Member who) { return who != lost; }));
  });
}

// Neighbouring ranges have the same holders and want the same ranks. So that the copies which they
// need first use different links, each holder begins with another of those ranks.
Members in_turn(Member self, const Members& holders, const Members& wanted) {
  Members others = those_that(wanted, [&](Member who) { return !contains(holders, who); });
  if (others.empty()) return others;
  std::ranges::sort(others);
  const size_t place = std::ranges::count_if(holders, [&](Member holder) { return holder < self; });
  std::ranges::rotate(others, others.begin() + place % others.size());
  return others;
}

// A copy that is made early in a restore takes room that the rest of the snapshot may need. One
// that is made during the last save only disturbs that.
bool copies_can_wait(const View& view, RangeId range) {
  return view.closing() || (view.restoring() && !view.needs_urgent_copy(range)) ||
         (view.is_sealed() && view.serves(range) && !view.is_filling(range));
}

}  // namespace

Repair::Repair(const Services& services, const Replica& replica, Pipeline& pipeline, Term term,
               const RanksUntil& awaited)
    : services_(services),
      replica_(replica),
      pipeline_(pipeline),
      term_(term),
      awaited_(awaited),
      began_(services.context.now),
      plan_at_(services.context.now) {}

bool Repair::is_in_force(const RanksUntil& ranks, Rank rank) {
  const auto found = ranks.find(rank);
  if (found == ranks.end() || found->second <= services_.context.now) return false;
  plan_at_ = std::min(plan_at_, found->second);
  return true;
}

bool Repair::lacks_room() const {
  const Context& context = services_.context;
  return next_.list.empty() && state().list().size() < context.layout().copies() &&
         has_any_in_force(full_, context.now);
}

bool Repair::awaits_members() const {
  const View& view = *services_.context.view;
  return !view.serves(term_.range) || (!state().thin && !view.meets_floor(state().list()));
}

bool Repair::may_reach_floor() const {
  const Context& context = services_.context;
  return context.now >= plan_at_ || context.view->spans_floor(next_.list);
}

bool Repair::can_take_copy(Rank rank, bool skips_slow) {
  return !is_in_force(full_, rank) && !(skips_slow && is_in_force(slow_, rank));
}

// Whether a process has exited since `rank`, which is awaited, fell silent, or within one repair
// delay before that.
bool Repair::fell_silent_near_an_exit(Rank rank) const {
  const Duration delay = services_.context.settings.repair_delay;
  const Time silent_at = awaited_.at(rank) - delay;
  return services_.repair.last_exit.seen_at() > silent_at - delay;
}

// The ranks that are up among those that the placement rule wants. A ledger tries an exited rank's
// task again only on a rank that its ranges can spare. So a range that lacks a spare member does
// not wait for the silent then, or the task would wait as long.
Members Repair::wanted_ranks(bool skips_slow, bool lacks_spare) {
  const View& view = *services_.context.view;
  // A silent rank keeps its place, unless the list is below the floor, or that could hold up a rank
  // that wants to leave.
  const bool can_wait =
      view.serves(term_.range) && !state().thin &&
      std::ranges::none_of(state().list(), [&](Member who) { return view.is_leaving(who.rank); });
  const Placement placement = view.placement(term_.range, [&](Rank rank) {
    if (view.is_leaving(rank)) return false;
    if (view.is_up(rank)) return can_take_copy(rank, skips_slow);
    return can_wait && view.state(rank).keeps_its_places() && is_in_force(awaited_, rank) &&
           !(lacks_spare && fell_silent_near_an_exit(rank));
  });
  Members wanted;
  for (const Rank rank : placement) {
    if (view.is_up(rank)) wanted.push_back(view.member(rank));
  }
  return wanted;
}

Members Repair::choose_list(bool skips_slow) {
  const View& view = *services_.context.view;
  const Members wanted = wanted_ranks(skips_slow, /*lacks_spare=*/false);
  const Members up = those_that(state().list(), [&](Member who) { return view.is_up(who); });
  if (awaits_members() || view.is_filling(term_.range)) {
    return quickest_list(up, wanted, skips_slow);
  }
  const auto can_learn = [&](Member who) {
    return contains(up, who) || can_take_copy(who.rank, skips_slow);
  };
  Members list = with_unreplaced(view, term_.range, wanted, up, can_learn);
  if (can_lose_any_one(view, list)) return list;
  return with_unreplaced(view, term_.range, wanted_ranks(skips_slow, /*lacks_spare=*/true), up,
                         can_learn);
}

// The list that brings the range's rows back to the floor with the least copying.
Members Repair::quickest_list(const Members& up, const Members& wanted, bool skips_slow) {
  const View& view = *services_.context.view;
  const auto can_learn = [&](Member who) {
    return view.is_up(who) && can_take_copy(who.rank, skips_slow);
  };
  // Once the range serves, a filler gives way to a reserve that is back, which lacks far less.
  Members kept = those_that(up, [&](Member who) {
    return !view.serves(term_.range) || state().first_of(who) == own_first();
  });
  Members candidates;
  for (const Reserve& reserve : state().reserves) {
    if (!can_learn(reserve.member) || contains(kept, reserve.member)) continue;
    if (reserve.extends(own_first())) kept.push_back(reserve.member);
    if (reserve.first <= own_first()) candidates.push_back(reserve.member);
  }
  std::ranges::copy_if(up, std::back_inserter(candidates), can_learn);
  std::ranges::copy(in_turn(services_.context.self, up, wanted), std::back_inserter(candidates));
  return with_leavers(view, term_.range, filled_to_floor(view, kept, candidates), candidates,
                      can_learn);
}

// Until the range takes writes, its new members are sent no rows.
Repair::Step Repair::step_to(Members list, bool skips_slow) {
  const bool only_joins = awaits_members() && services_.context.view->meets_floor(list);
  const Sequence first = only_joins ? replica_.committed() + 1 : own_first();
  Members learners = those_that(list, [&](Member who) {
    return state().first_of(who) > first && can_take_copy(who.rank, skips_slow);
  });
  return {std::move(list), std::move(learners), first};
}

// The present list, and each reserve that is back with rows as old as this rank's.
Repair::Step Repair::step_to_recall(bool skips_slow) {
  Step step{.list = state().list(), .first = own_first()};
  for (const Reserve& reserve : state().reserves) {
    const Member who = reserve.member;
    if (reserve.first > step.first || state().first_of(who) <= step.first ||
        !services_.context.view->is_up(who) || contains(step.learners, who) ||
        !can_take_copy(who.rank, skips_slow)) {
      continue;
    }
    step.learners.push_back(who);
    if (!state().lists(who)) step.list.push_back(who);
  }
  return step;
}

bool Repair::may_run(Member who) const {
  const Context& context = services_.context;
  return context.view->is_up(who) || (!context.view->is_gone(who) && !context.has_exited(who));
}

Members Repair::with_log_only_members(const Members& list) {
  const View& view = *services_.context.view;
  Members candidates = those_that(state().list(), [&](Member who) { return view.is_up(who); });
  const auto can_join = [&](Rank rank) {
    return view.takes_roles(rank) && !is_in_force(starved_, rank) && !is_in_force(slow_, rank);
  };
  for (const Rank rank : view.placement(term_.range, can_join)) {
    candidates.push_back(view.member(rank));
  }
  return filled_to_floor(view, list, candidates);
}

// Where the log begins that leaving ranks keep without the rows, if this rank can send all that was
// written since. They may go only once the whole list has it.
std::optional<Sequence> Repair::first_of_leaving_log() const {
  const View& view = *services_.context.view;
  if (!replica_.thin_log || !view.serves(term_.range)) return std::nullopt;
  const Sequence known_from = replica_.thin_log->first;
  std::optional<Sequence> earliest;
  const auto note = [&](Member who, Sequence first) {
    if (view.is_leaving(who.rank) && view.is_log_only(term_.range, first) && first >= known_from) {
      earliest = std::min(first, earliest.value_or(first));
    }
  };
  for (const Filler& filler : state().fillers) note(filler.member, filler.first);
  for (const Reserve& reserve : state().reserves) note(reserve.member, reserve.first);
  return earliest;
}

// A range that does not serve cannot be erased from, so no room would ever come free. But an erase
// that only this rank knows of would spoil the copy of each member that is left out. So while one
// of those may still run, other ranks keep the log, for which they need no room.
Repair::Step Repair::step_to_thin() {
  const View& view = *services_.context.view;
  const auto has_rows = [&](Member who) {
    return !view.is_log_only(term_.range, state().first_of(who));
  };
  const auto is_up = [&](Member who) { return view.is_up(who); };
  const Members up = those_that(state().list(), is_up);
  const bool leaves_copy_out = std::ranges::any_of(
      state().list(), [&](Member who) { return !is_up(who) && has_rows(who) && may_run(who); });
  const bool has_reserve = std::ranges::any_of(state().reserves, [&](const Reserve& each) {
    return !view.is_log_only(term_.range, each.first) && may_run(each.member);
  });
  Members list = those_that(up, has_rows);
  if (leaves_copy_out || has_reserve || !view.lacks_only_the_dead(term_.range)) {
    list = with_log_only_members(list);
    // One that is leaving stays until another can take its place.
    if (!view.meets_floor(list)) list = with_log_only_members(up);
    if (!view.meets_floor(list) && list.size() < view.floor().nodes) {
      if (!state().waived) return {};
      list = up;
    }
  }
  if (!view.meets_floor(list) && !view.lacks_only_the_dead(term_.range)) return {};
  const std::optional<Sequence> handed_over = first_of_leaving_log();
  Members learners = those_that(list, [&](Member who) {
    return !state().lists(who) ||
           (handed_over && state().first_of(who) > *handed_over &&
            !is_in_force(starved_, who.rank) && !is_in_force(slow_, who.rank));
  });
  if (state().thin && learners.empty() && std::ranges::is_permutation(list, state().list())) {
    return {};
  }
  return {std::move(list), std::move(learners), handed_over.value_or(replica_.committed() + 1),
          /*is_thin=*/true};
}

Repair::Step Repair::choose_step() {
  const Context& context = services_.context;
  const View& view = *context.view;
  const bool serves = view.serves(term_.range);
  const bool skips_slow = !slow_.empty() && view.meets_floor(choose_list(/*skips_slow=*/true));
  Members list = choose_list(skips_slow);
  Step recall = step_to_recall(skips_slow);
  // The full ranks' next try must not break off a recall, which could then never end.
  const bool has_begun =
      !serves && recall.first == next_.first && recall.learners == next_.learners;
  if (!recall.learners.empty() && (has_begun || !view.meets_floor(list))) return recall;
  if (view.meets_floor(list)) return step_to(std::move(list), skips_slow);

  if (has_any_in_force(full_, context.now) && (awaits_members() || state().thin)) {
    if (Step thin = step_to_thin(); thin.is_thin) return thin;
    if (!serves || view.awaits_reserve(term_.range)) plead_for_room();
  }
  // The present fillers are still sent the rows, as far as they have room.
  return serves ? step_to(state().list(), skips_slow) : Step{};
}

void Repair::plan() {
  const Context& context = services_.context;
  const View& view = *context.view;
  plan_at_ = kNever;
  if (asked_) return;
  next_ = choose_step();
  const bool ends_thinness =
      state().thin && !view.has_log_only_members(term_.range) && view.meets_floor(next_.list);
  if (copies_can_wait(view, term_.range) ||
      (!ends_thinness && !next_.is_thin && next_.learners.empty() &&
       std::ranges::is_permutation(next_.list, state().list()))) {
    next_ = {};
  }
  plan_new_roster();
  if (next_.list.empty()) pipeline_.forgo_promotion();

  for (auto next = copies_.begin(); next != copies_.end();) {
    const Copy& copy = *next++;
    if (contains(next_.learners, copy.learner()) && copy.first() == next_.first &&
        copy.is_log_only() == next_.is_thin) {
      continue;
    }
    context.send(copy.learner(), CopyStop{term_, copy.number()});
    stop(copy.learner());
  }
  if (!next_.list.empty()) start_copies();
}

// Any promotion begins a new roster, even one for the same list. A range that does not serve can
// put no lineup in force. So its roster must end before a copy changes a dropped member's rows.
void Repair::plan_new_roster() {
  const Context& context = services_.context;
  const auto is_dropped = [&](Member who) { return state().roster.has_dropped(who); };
  if (!context.view->serves(term_.range) && std::ranges::any_of(next_.learners, is_dropped)) {
    next_ = {.list = state().list()};
  }
  if (!next_.list.empty() || !state().fillers.empty() || state().thin) return;
  const std::optional<Duration> wait =
      term_.ballot > kLastBallot / 2 ? Duration{} : wait_for_new_roster(*context.view, term_.range);
  renew_roster_at_ = wait ? std::min(renew_roster_at_, context.now + *wait) : kNever;
  if (context.now >= renew_roster_at_) {
    context.count("roster_renewed");
    next_ = {.list = state().list()};
  } else {
    plan_at_ = std::min(plan_at_, renew_roster_at_);
  }
}

void Repair::plead_for_room() {
  if (std::exchange(no_room_logged_, true)) return;
  const Context& context = services_.context;
  context.count("no_room_while_silent");
  context.host.log(fmt::format(
      "range {} {}, as no rank has room for another copy; bring its silent holders back, start "
      "them again, or run `holdfast recover --dead NODE...`",
      term_.range.value,
      context.view->serves(term_.range) ? "stores no values" : "is unavailable"));
}

// The members that a list below the floor leaves out may be behind a firewall, and outlive it.
// `recover` must then know that they could have missed erases. Returns whether it would.
bool Repair::put_on_record() {
  constexpr Duration kRecordPoll = milliseconds(100);
  const Context& context = services_.context;
  const auto may_return = [&](Member who) { return !contains(next_.list, who) && may_run(who); };
  if (context.view->meets_floor(next_.list) || std::ranges::none_of(state().list(), may_return) ||
      context.host.put_on_record({term_.range, term_.generation})) {
    return true;
  }
  plan_at_ = std::min(plan_at_, context.now + kRecordPoll);
  return false;
}

void Repair::stop(Member learner) {
  services_.context.count("copy_stopped");
  copies_.remove_if([&](const Copy& copy) { return copy.learner() == learner; });
  if (!state().lists(learner)) pipeline_.remove_learner(learner);
}

void Repair::on(Member from, CopyAsk&& ask) {
  const Context& context = services_.context;
  const auto copy = std::ranges::find(copies_, ask.copy, &Copy::number);
  if (copy == copies_.end() || copy->learner() != from || ask.term.ballot != term_.ballot) {
    context.send(from, CopyStop{ask.term, ask.copy});
  } else if (ask.step != CopyStep::kFull) {
    copy->on(std::move(ask));
  } else if (!copy->done()) {
    note_full(*copy);
  }
}

// A learner that joins without rows is done at once, and can then no longer give up by itself.
void Repair::on_value_refused(Member from) {
  const auto copy = std::ranges::find(copies_, from, &Copy::learner);
  if (copy != copies_.end() && !copy->is_complete()) note_full(*copy);
}

void Repair::note_full(const Copy& copy) {
  (copy.is_log_only() ? starved_ : full_)[copy.learner().rank] = services_.context.now + kSkipRank;
  plan_at_ = services_.context.now;
}

void Repair::on_link_lost(Member peer) {
  for (Copy& copy : copies_) {
    if (copy.learner() == peer) copy.on_link_lost();
  }
}

bool Repair::leaver_awaits_slow_ranks() {
  const View& view = *services_.context.view;
  return std::ranges::any_of(choose_list(/*skips_slow=*/true),
                             [&](Member who) { return view.is_leaving(who.rank); });
}

// Its blocks would arrive, but rounds take no detour. So as a follower it would get one end of the
// link suspended.
void Repair::avoid_if_on_detour(Member learner) {
  const Context& context = services_.context;
  if (!context.detours.leads_to(learner) || is_in_force(slow_, learner.rank)) return;
  slow_[learner.rank] = context.now + kSkipRank;
  if (leaver_awaits_slow_ranks()) {
    slow_.erase(learner.rank);
    return;
  }
  context.detours.try_link_again(learner);
  plan_at_ = context.now;
}

// Slowness is no reason to accuse a learner: the range can do without it.
Time Repair::drop_if_slow(const Copy& copy) {
  const Context& context = services_.context;
  const Member learner = copy.learner();
  const auto after = [](Time since, Duration wait) {
    return since == kNever ? since : since + wait;
  };
  const Time stuck_at = after(copy.stuck_since(), 2 * context.backstop());
  Time slow_at = kNever;
  if (context.view->serves(term_.range)) {
    const auto tries = tries_.find(learner.rank);
    const uint32_t earlier = tries == tries_.end() ? 0 : tries->second;
    slow_at = after(pipeline_.waits_only_for(learner),
                    doubled(kLearnerPatience, earlier, kCallDeadline / 2) + context.slack());
  }
  if (context.now < std::min(stuck_at, slow_at)) return std::min(stuck_at, slow_at);
  context.count("slow_learner_dropped");
  if (context.now >= stuck_at || ++tries_[learner.rank] >= kLearnerTries) {
    slow_[learner.rank] = context.now + kSkipRank;
    // Only this rank can make the copy that the range waits for, and its own links may be at fault.
    const bool range_waits =
        !context.view->serves(term_.range) || context.view->is_filling(term_.range) || state().thin;
    if (stuck_at != kNever && (range_waits || leaver_awaits_slow_ranks())) {
      services_.membership.complain(learner);
      services_.membership.doubt_path(learner, /*is_block=*/false);
    }
  }
  stop(learner);
  return plan_at_ = context.now;
}

void Repair::promote_if_ready() {
  Promotion promotion{.range = term_.range,
                      .generation = term_.generation,
                      .thin = next_.is_thin,
                      .committed = replica_.committed()};
  for (const Member member : next_.list) {
    const auto copy = std::ranges::find(copies_, member, &Copy::learner);
    const bool is_learner = contains(next_.learners, member);
    if (is_learner && (copy == copies_.end() || !copy->is_complete())) {
      return pipeline_.forgo_promotion();
    }
    const Sequence first = is_learner ? copy->first() : state().first_of(member);
    first == kWholeLog ? promotion.holders.push_back(member)
                       : promotion.fillers.push_back({member, first});
  }
  if (!pipeline_.prepare_promotion() || (next_.is_thin && !put_on_record())) return;
  pipeline_.keep_learners();
  asked_ = true;
  services_.context.count(next_.is_thin ? "thin_list_asked" : "promotion_asked");
  services_.membership.promote(std::move(promotion));
}

Time Repair::tick() {
  const Context& context = services_.context;
  // The calls that waited for this generation go first.
  const bool has_begun =
      replica_.committed() >= pipeline_.inherited() && pipeline_.lineups().has_any_in_force();
  if (!has_begun && context.view->serves(term_.range)) {
    return context.now + kSetbackPause;
  }
  Time next = kNever;
  for (auto copy = copies_.begin(); !asked_ && copy != copies_.end();) {
    avoid_if_on_detour(copy->learner());
    next = std::min(next, drop_if_slow(*copy++));
  }
  if (context.now >= plan_at_) {
    plan();
    next = copies_.empty() ? kNever : context.now + kSetbackPause;
  }
  for (Copy& copy : copies_) next = std::min(next, copy.tick());
  if (!asked_ && !next_.list.empty()) promote_if_ready();
  return std::min(next, plan_at_);
}

}  // namespace holdfast::core
