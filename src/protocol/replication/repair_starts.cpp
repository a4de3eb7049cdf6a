// When a range's copies may begin.
#include "protocol/replication/repair.h"

namespace holdfast::core {
namespace {

// An urgent copy may be impossible, for lack of room or of nodes.
constexpr Duration kLongestPause = seconds(10);
constexpr Duration kSpreadPerRank = milliseconds(1);
constexpr Duration kWidestSpread = seconds(2);
constexpr Duration kLongestDoubt = seconds(5);
constexpr Duration kLongestDoubtToJoin = milliseconds(500);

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

// More than two nodes hold. The ranks that are out say nothing of that: all of a domain may be back
// before any has a copy.
bool many_copies_are_missing(const View& view, uint32_t ranks_per_node) {
  const size_t copies = view.layout().copies();
  size_t missing = 0;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    const RangeState& range = view.range(id);
    missing += copies - std::min(copies, range.holders.size() + range.fillers.size());
    if (missing > 2 * copies * ranks_per_node) return true;
  }
  return false;
}

}  // namespace

void Repair::start_copies() {
  const Context& context = services_.context;
  const bool is_urgent = context.view->needs_urgent_copy(term_.range);
  const Time pause_ends = is_urgent ? doubt_ends() : review_pause();
  for (Copy& copy : copies_) {
    copy.set_urgent(is_urgent);
    copy.pause_until(pause_ends);
  }
  for (const Member member : next_.learners) {
    if (std::ranges::count(copies_, member, &Copy::learner) > 0) continue;
    const Time begin_at = is_urgent || context.now < pause_ends ? pause_ends : turn_at();
    if (context.now < begin_at) {
      plan_at_ = std::min(plan_at_, begin_at);
      continue;
    }
    if (!context.view->serves(term_.range)) context.count("copy_while_too_few");
    if (state().lists(member)) context.count("fill_started");
    if (own_first() != kWholeLog) {
      context.count(state().has_reserve(member) ? "copy_from_filler_to_reserve"
                                                : "copy_from_filler");
    }
    copies_.emplace_back(services_, replica_, pipeline_, term_, member, ++copies_begun_, is_urgent,
                         next_.first, next_.is_thin);
  }
}

// In a congested job the silent holders are soon back, and the dials and pages of thousands of
// needless copies would silence others. A join moves no rows, and keys are down until it is made.
Time Repair::doubt_ends() const {
  const View& view = *services_.context.view;
  const auto may_return = [&](Member who) { return !view.is_up(who) && !view.is_dead(who); };
  const bool has_doubt = !view.lacks_only_the_dead(term_.range) ||
                         std::ranges::any_of(state().reserves, may_return, &Reserve::member);
  if (!has_doubt || !too_many_are_silent(view)) return Time::min();
  const Duration doubt = std::min(kSpreadPerRank * view.layout().size(), kLongestDoubt);
  const Duration to_join = std::min(doubt, kLongestDoubtToJoin);
  return began_ + (view.serves(term_.range) ? doubt - to_join : to_join);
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

// For a copy that is not urgent. One that a leaver waits for is no background work, nor one that
// writes wait for. Those that replace a node or two are too few for a storm, and a slow node may be
// the very cause of the queue.
Time Repair::turn_at() {
  const Context& context = services_.context;
  const View& view = *context.view;
  const Members list = state().list();
  if (view.is_below_floor(term_.range) || !view.stores_values(term_.range) ||
      std::ranges::any_of(list, [&](Member who) { return view.is_leaving(who.rank); })) {
    return context.now;
  }
  if (list.size() < view.layout().copies() && !is_one_of_many_) {
    is_one_of_many_ = many_copies_are_missing(view, context.ranks_per_node());
    if (!is_one_of_many_) return context.now;
  }
  return context.background_turn_at(begin_at_, BackgroundBudget::Work::kBlocks);
}

}  // namespace holdfast::core
