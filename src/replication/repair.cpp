#include "replication/repair.h"

#include <fmt/format.h>

#include "kademlia/placement.h"

namespace holdfast::core {
namespace {

// A rank that is full or slow is passed over for this long.
constexpr Duration kSkipRank = seconds(10);
// A learner that alone holds up calls for this long is dropped. It keeps its table, so the next
// try costs little. Each try is given twice as long, and after the last the rank is passed over.
constexpr Duration kLearnerPatience = milliseconds(100);
constexpr uint32_t kLearnerTries = 3;
// An urgent copy may be impossible, for lack of room or of nodes.
constexpr Duration kLongestPause = seconds(10);
constexpr Duration kSpreadPerRank = milliseconds(1);
constexpr Duration kWidestSpread = seconds(2);
constexpr Duration kLongestDoubt = seconds(5);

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

// Whether more ranks are silent than one domain and 5%. Congestion is likelier than such a failure.
bool too_many_are_silent(const View& view) {
  const Layout& layout = view.layout();
  std::vector<size_t> in_domain(layout.domain_count());
  size_t silent = 0;
  for (const Rank rank : view.suspended()) {
    if (view.state(rank).standing != Standing::kSilent) continue;
    ++silent;
    ++in_domain[layout.domain_of(rank).value];
  }
  const size_t nodes = (layout.node_count() + 19) / 20;
  return silent > std::ranges::max(in_domain) + nodes * layout.size() / layout.node_count();
}

// Neighbouring ranges have the same holders and want the same ranks. So that the copies which they
// need first use different links, each holder begins with another of those ranks.
Members in_turn(Member self, const Members& holders, const Members& wanted) {
  Members others;
  std::ranges::copy_if(wanted, std::back_inserter(others),
                       [&](Member member) { return !contains(holders, member); });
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
         (view.is_sealed() && view.serves(range));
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

bool Repair::is_listed(Member member) const {
  return contains(services_.context.view->range(term_.range).holders, member);
}

// The ranks that are up among those that the placement rule wants.
Members Repair::wanted_ranks(bool skips_slow) {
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
    if (view.is_up(rank)) return !in_force(full_, rank) && !(skips_slow && in_force(slow_, rank));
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
  const Members candidates = in_turn(services_.context.self, holders, wanted);
  if (Members list = filled_to_floor(view, holders, candidates); view.meets_floor(list))
    return list;
  // The floor may be lower for a list of ranks that stay.
  const auto leaves = [&](Member holder) { return view.is_leaving(holder.rank); };
  holders.erase(std::remove_if(holders.begin(), holders.end(), leaves), holders.end());
  return filled_to_floor(view, holders, wanted);
}

void Repair::plan() {
  const Context& context = services_.context;
  plan_at_ = kNever;
  if (asked_) return;
  next_list_ = choose_list(wanted_ranks(/*skips_slow=*/true));
  if (!slow_.empty() && !context.view->meets_floor(next_list_)) {
    next_list_ = choose_list(wanted_ranks(/*skips_slow=*/false));
  }
  const bool meets_floor = context.view->meets_floor(next_list_);
  const RangeState& state = context.view->range(term_.range);
  if (copies_can_wait(*context.view, term_.range) || !meets_floor ||
      (!state.thin && std::ranges::is_permutation(next_list_, state.holders))) {
    next_list_.clear();
  }

  Members learners;
  for (const Copy& copy : copies_) learners.push_back(copy.learner());
  for (const Member learner : learners) {
    if (contains(next_list_, learner)) continue;
    context.send(learner,
                 CopyStop{term_, std::ranges::find(copies_, learner, &Copy::learner)->number()});
    stop(learner);
  }
  if (!meets_floor) thin_if_needed();
  const bool is_urgent = context.view->needs_urgent_copy(term_.range);
  Time pause_ends = Time::min();
  if (!next_list_.empty()) pause_ends = is_urgent ? doubt_ends() : review_pause();
  for (Copy& copy : copies_) {
    copy.set_urgent(is_urgent);
    copy.pause_until(pause_ends);
  }
  for (const Member member : next_list_) {
    if (is_listed(member) || contains(learners, member)) continue;
    if (context.now < pause_ends) {
      plan_at_ = std::min(plan_at_, pause_ends);
      continue;
    }
    if (!context.view->serves(term_.range)) context.count("copy_while_too_few");
    copies_.emplace_back(services_, replica_, pipeline_, term_, member, ++copies_begun_, is_urgent);
  }
}

// In a congested job the silent holders are soon back, and the dials and pages of thousands of
// needless copies would silence others.
Time Repair::doubt_ends() const {
  const View& view = *services_.context.view;
  if (view.lacks_only_the_dead(term_.range) || !too_many_are_silent(view)) return Time::min();
  return began_ + std::min(kSpreadPerRank * view.layout().size(), kLongestDoubt);
}

// Returns until when this range's copies wait. All of them wait for the job's urgent ones, as ranks
// share their nodes' links. And as one view makes thousands due at once, each begins at a random
// moment after that.
Time Repair::review_pause() {
  const Context& context = services_.context;
  if (context.view->has_urgent_copies()) {
    urgent_seen_at_ = std::min(urgent_seen_at_, context.now);
    if (context.now < urgent_seen_at_ + kLongestPause) {
      begin_at_ = kNever;
      return urgent_seen_at_ + kLongestPause;
    }
  } else {
    urgent_seen_at_ = kNever;
  }
  if (begin_at_ == kNever) {
    const Duration spread = std::min(kSpreadPerRank * context.layout().size(), kWidestSpread);
    begin_at_ = context.now + Duration(context.random() % spread.count());
  }
  return begin_at_;
}

// No copy can bring the list up to the floor. But a range that does not serve cannot be erased
// from, so no room would ever come free; nor can it be read for the job's last snapshot.
void Repair::thin_if_needed() {
  const Context& context = services_.context;
  const View& view = *context.view;
  if (view.serves(term_.range) && !view.awaits_copy(term_.range)) return;
  const bool no_room =
      std::ranges::any_of(full_, [&](const auto& rank) { return rank.second > context.now; });
  if (view.lacks_only_the_dead(term_.range)) {
    if (no_room || view.awaits_last_save()) ask_to_thin();
  } else if (view.awaits_last_save()) {
    const Time overdue = began_ + context.settings.repair_delay;
    if (context.now >= overdue) return ask_to_thin();
    plan_at_ = std::min(plan_at_, overdue);
  } else if (no_room && !std::exchange(no_room_logged_, true)) {
    context.count("no_room_while_silent");
    context.host.log(fmt::format(
        "range {} is unavailable, as no rank has room for another copy; bring its silent holders "
        "back, start them again, or run `holdfast recover --dead NODE...`",
        term_.range.value));
  }
}

// The other holders may be behind a firewall, and outlive this rank. `recover` must then know that
// they could have missed erases.
void Repair::ask_to_thin() {
  constexpr Duration kRecordPoll = milliseconds(100);
  const Context& context = services_.context;
  const View& view = *context.view;
  const bool may_return = std::ranges::any_of(view.range(term_.range).holders, [&](Member who) {
    return !view.is_up(who) && !view.is_gone(who) && !context.has_exited(who);
  });
  if (may_return && !context.host.put_on_record({term_.range, term_.generation})) {
    plan_at_ = std::min(plan_at_, context.now + kRecordPoll);
    return;
  }
  asked_ = true;
  context.count("thin_list_asked");
  services_.membership.promote({term_.range, term_.generation, {}, true});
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
    full_[from.rank] = context.now + kSkipRank;
    plan_at_ = context.now;
  }
}

void Repair::on_link_lost(Member peer) {
  for (Copy& copy : copies_) {
    if (copy.learner() == peer) copy.on_link_lost();
  }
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
  // Only this rank can make the copy that the range waits for, and its own links may be at fault.
  if (context.now >= stuck_at && !context.view->serves(term_.range)) {
    services_.membership.complain(learner);
  }
  if (context.now >= stuck_at || ++tries_[learner.rank] >= kLearnerTries) {
    slow_[learner.rank] = context.now + kSkipRank;
  }
  stop(learner);
  return plan_at_ = context.now;
}

void Repair::promote_if_ready() {
  const bool is_ready = std::ranges::all_of(next_list_, [&](Member member) {
    const auto copy = std::ranges::find(copies_, member, &Copy::learner);
    return is_listed(member) || (copy != copies_.end() && copy->is_complete());
  });
  if (!is_ready) return;
  pipeline_.keep_learners();
  asked_ = true;
  services_.context.count("promotion_asked");
  services_.membership.promote({term_.range, term_.generation, next_list_});
}

Time Repair::tick() {
  const Context& context = services_.context;
  // The calls that waited for this generation go first.
  if (replica_.committed() < pipeline_.inherited() && context.view->serves(term_.range)) {
    return context.now + kSetbackPause;
  }
  Time next = kNever;
  for (auto copy = copies_.begin(); !asked_ && copy != copies_.end();) {
    next = std::min(next, drop_if_slow(*copy++));
  }
  if (context.now >= plan_at_) {
    plan();
    next = copies_.empty() ? kNever : context.now + kSetbackPause;
  }
  for (Copy& copy : copies_) next = std::min(next, copy.tick());
  if (!asked_ && !next_list_.empty()) promote_if_ready();
  return std::min(next, plan_at_);
}

}  // namespace holdfast::core
