#include "protocol/membership/lifecycle/proof.h"

#include "protocol/kademlia/placement.h"
#include "protocol/membership/detector/witness.h"
#include "protocol/membership/view/spokesmen.h"

namespace holdfast::core {
namespace {

// A rank is placed on ranges whose IDs are near its own, with few exceptions.
constexpr size_t kRangesSearched = 64;
constexpr Duration kFirstRound = milliseconds(125);
constexpr Duration kLongestRound = milliseconds(500);
// Answers that are older than this are asked for again, once all have come.
constexpr Duration kAnswersHold = seconds(3);
// If no witness speaks for so long, the ranks that are up may all be dead with nobody left to
// accuse them. Only this rank's return can then end that.
constexpr uint32_t kMostRoundsUnwitnessed = 8;
constexpr uint32_t kAsksOfOneExaminer = 4;
constexpr uint32_t kRoundsWorthLogging = 6;

// Among the ranks that are up on other nodes.
std::optional<Rank> rank_heard_last(const Context& context) {
  const View& view = *context.view;
  const Layout& layout = view.layout();
  std::optional<Rank> found;
  Time last = Time::min();
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (!view.is_up(rank) || layout.node_of(rank) == layout.node_of(context.self.rank)) continue;
    if (const Time heard = context.host.last_heard(view.member(rank)); heard > last) {
      last = heard;
      found = rank;
    }
  }
  return found;
}

}  // namespace

Proof::Proof(const Context& context, bool of_speed)
    : context_(context),
      bad_path_(context.view->state(context.self.rank).bad_path),
      round_at_(context.now),
      awaits_speed_(of_speed) {
  find_partners();
}

void Proof::find_partners() {
  const View& view = *context_.view;
  const Layout& layout = view.layout();
  const Rank self = context_.self.rank;
  began_ = context_.now;
  partners_.clear();
  const auto add = [&](Rank rank) {
    if (rank.value >= layout.size() || !view.is_up(rank)) return;
    const auto node_of = [&](const Partner& each) { return layout.node_of(each.who.rank); };
    if (std::ranges::count(partners_, layout.node_of(rank), node_of) == 0) {
      partners_.push_back({view.member(rank)});
    }
  };
  if (bad_path_) add(bad_path_->peer);
  size_t searched = 0;
  layout.walk(layout.id_of(self), [&](Rank near) {
    const Placement list = view.placement(
        {near.value}, [&](Rank rank) { return rank == self || view.takes_roles(rank); });
    if (std::ranges::count(list, self) > 0) std::ranges::for_each(list, add);
    return ++searched < kRangesSearched;
  });
}

Proof::Partner* Proof::find(Member who) {
  const auto found = std::ranges::find(partners_, who, &Partner::who);
  return found == partners_.end() ? nullptr : &*found;
}

void Proof::on_probe_answer(Member from, Time sent) {
  Partner* partner = find(from);
  if (partner == nullptr || sent < began_) return;
  // A cut has healed, so the others are worth trying at once.
  if (partner->reach == Reach::kOthersOnly) {
    round_at_ = context_.now;
    rounds_ = 0;
    for (Partner& each : partners_) {
      if (each.reach == Reach::kOthersOnly) each.reach = Reach::kUnknown;
    }
  }
  partner->reach = Reach::kAnswered;
}

void Proof::on_testimony(const Testimony& testimony) {
  Partner* partner = find(testimony.suspect);
  if (partner == nullptr || partner->reach == Reach::kAnswered) return;
  // The other end of a cut may be cut from this witness too. It is excused only once no witness has
  // reached it for many rounds.
  if (testimony.finding == Finding::kSilent && bad_path_ && bad_path_->peer == partner->who.rank) {
    return;
  }
  rounds_unwitnessed_ = 0;
  partner->reach = testimony.finding == Finding::kAnswers ? Reach::kOthersOnly : Reach::kExcused;
}

// The cut itself may refuse connections, so the other end of one needs a witness. It may also have
// had this rank taken for dead, and the view then no longer names that end.
void Proof::on_refused(Member peer) {
  if ((bad_path_ && bad_path_->peer == peer.rank) || context_.view->is_dead(context_.self)) return;
  if (Partner* partner = find(peer)) partner->reach = Reach::kExcused;
}

bool Proof::is_open(const Partner& partner) const {
  return partner.reach < Reach::kExcused && context_.view->is_up(partner.who);
}

bool Proof::reaches_partners() const {
  if (rounds_unwitnessed_ > kMostRoundsUnwitnessed) return true;
  return context_.now < began_ + kAnswersHold &&
         std::ranges::none_of(partners_, [&](const Partner& each) { return is_open(each); });
}

bool Proof::is_complete() const {
  return reaches_partners() && (!examiner() || (carries_large_ && !awaits_speed_));
}

void Proof::on_speed_tested(bool has_passed) {
  awaits_speed_ = awaits_speed_ && !has_passed;
  was_found_slow_ = was_found_slow_ || !has_passed;
}

std::optional<Member> Proof::examiner() const {
  const View& view = *context_.view;
  std::vector<NodeId> nodes;
  for (const Partner& partner : partners_) {
    if (partner.reach != Reach::kAnswered || !view.is_up(partner.who)) continue;
    if (bad_path_ && bad_path_->peer == partner.who.rank) return partner.who;
    nodes.push_back(view.layout().node_of(partner.who.rank));
  }
  if (nodes.empty()) return std::nullopt;
  // The ranks of a node have mostly the same partner nodes, so they ask the same rank and share a
  // test. The nodes take turns, as the examiner may be the one with the fault.
  std::ranges::sort(nodes);
  const size_t turn =
      view.layout().node_of(context_.self.rank).value + tests_asked_ / kAsksOfOneExaminer;
  return spokesman_of(view, nodes[turn % nodes.size()]);
}

std::optional<BadPath> Proof::obstacle() const {
  if (rounds_ < kRoundsWorthLogging) return std::nullopt;
  for (const Partner& partner : partners_) {
    if (partner.reach == Reach::kOthersOnly) return BadPath{partner.who.rank, PathFault::kCut};
  }
  const std::optional<Member> peer = examiner();
  if (peer && carries_large_ && was_found_slow_ && !bad_path_)
    return BadPath{peer->rank, PathFault::kLate};
  if (tests_asked_ < kRoundsWorthLogging || carries_large_ || !peer) return std::nullopt;
  return BadPath{peer->rank, PathFault::kSlow};
}

void Proof::ask_a_witness(Member partner) {
  const View& view = *context_.view;
  std::vector<Rank> candidates;
  for (const Partner& each : partners_) {
    if (each.reach == Reach::kAnswered) candidates.push_back(each.who.rank);
  }
  // A rank that reaches neither a partner nor the council may still reach some other rank.
  if (candidates.empty() && rounds_unwitnessed_ >= kMostRoundsUnwitnessed / 2) {
    if (const std::optional<Rank> other = rank_heard_last(context_)) candidates.push_back(*other);
  }
  if (candidates.empty() || rounds_unwitnessed_ % 2 == 1) {
    for (const Member seat : view.council()) candidates.push_back(seat.rank);
  }
  std::ranges::rotate(candidates, candidates.begin() + context_.random() % candidates.size());
  const Members best = best_witnesses(view, context_.self.rank, partner.rank, candidates);
  if (!best.empty()) context_.send(best.front(), AskWitness{partner, stamp_of(context_.now)});
}

void Proof::examine() {
  examining_ = true;
  const std::optional<Member> peer = examiner();
  if (!peer) return;
  if (awaits_speed_) context_.send(*peer, AskSpeedTest{});
  if (carries_large_) return;
  ++tests_asked_;
  context_.send(*peer, AskPathTest{context_.self});
}

Time Proof::tick() {
  const Time now = context_.now;
  const auto still_open = [&](const Partner& each) { return is_open(each); };
  if (now >= began_ + kAnswersHold && std::ranges::none_of(partners_, still_open)) {
    find_partners();
    round_at_ = now;
  }
  if (now >= round_at_) {
    round_at_ =
        now + doubled(kFirstRound, rounds_++, kLongestRound) + slack_for(2, context_.slack());
    examining_ = false;
    // Most of a node's partners lie behind the same fault, so a late round tries only the first.
    for (const Partner& partner : partners_) {
      if (!is_open(partner)) continue;
      context_.send(partner.who, Probe{stamp_of(now)});
      if (rounds_ == 1 || now == began_) continue;
      ask_a_witness(partner.who);
      if (partner.reach == Reach::kOthersOnly) break;
    }
    rounds_unwitnessed_ = std::ranges::any_of(partners_, still_open) ? rounds_unwitnessed_ + 1 : 0;
  }
  if (!examining_ && reaches_partners()) examine();
  return round_at_;
}

}  // namespace holdfast::core
