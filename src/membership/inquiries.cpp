#include "membership/inquiries.h"

#include "membership/heartbeats.h"
#include "membership/petitions.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxInquiries = 64;
constexpr uint32_t kMaxDepth = 8;
constexpr size_t kWitnesses = 2;
constexpr uint32_t kWitnessSearch = 256;
constexpr uint32_t kQuickRounds = 4;
constexpr Duration kRoundMargin = milliseconds(60);
constexpr Duration kSlowestRound = milliseconds(500);
// A link that only this rank cannot use gets this long to heal before one end is suspended.
constexpr Duration kCutLinkWait = milliseconds(600);
constexpr Duration kCutLinkMemory = seconds(5);

}  // namespace

Inquiries::Inquiry* Inquiries::find(Member suspect) {
  const auto found = std::ranges::find(inquiries_, suspect, &Inquiry::suspect);
  return found == inquiries_.end() ? nullptr : &*found;
}

Inquiries::Inquiry* Inquiries::start(Member suspect, uint32_t depth) {
  if (Inquiry* known = find(suspect)) return known;
  const View& view = *context_.view;
  if (suspect == context_.self || !view.is_up(context_.self) || !view.is_up(suspect) ||
      inquiries_.size() == kMaxInquiries) {
    return nullptr;
  }
  inquiries_.push_back({.suspect = suspect,
                        .epoch = view.epoch(),
                        .opened = context_.now,
                        .ask_at = context_.now + patience_.stretch(kOverdue),
                        .probe_at = context_.now,
                        .depth = depth});
  return &inquiries_.back();
}

void Inquiries::open(Member suspect, Doubt doubt) {
  if (!context_.view->is_current(suspect) || heartbeats_.may_be_starting(suspect)) return;
  Inquiry* inquiry = start(suspect, 0);
  if (inquiry == nullptr) return;
  inquiry->blocks = inquiry->blocks || doubt == Doubt::kBlocks;
  inquiry->needs_answer = inquiry->needs_answer || inquiry->blocks || doubt == Doubt::kDeaf;
  if (doubt == Doubt::kOverdue && inquiry->rounds == 0) inquiry->ask_at = context_.now;
}

void Inquiries::close_if(absl::FunctionRef<bool(const Inquiry&)> ends) {
  std::erase_if(inquiries_, [&](const Inquiry& inquiry) {
    if (!ends(inquiry)) return false;
    if (inquiry.accused) petitions_.withdraw(*inquiry.accused);
    return true;
  });
}

void Inquiries::on_heard(Member from) {
  if (inquiries_.empty()) return;
  // What a dead process sent can still arrive after its port has refused a connection.
  close_if([&](const Inquiry& inquiry) {
    return inquiry.suspect == from && !inquiry.needs_answer && inquiry.breaks == 0 &&
           !inquiry.refused;
  });
}

void Inquiries::on_probe_answer(Member from, Time sent) {
  close_if(
      [&](const Inquiry& inquiry) { return inquiry.suspect == from && sent >= inquiry.opened; });
}

void Inquiries::on_testimony(const Testimony& testimony) {
  Inquiry* inquiry = find(testimony.suspect);
  if (inquiry == nullptr || time_of(testimony.stamp) < inquiry->first_asked) return;
  if (testimony.finding == Finding::kAnswers && !inquiry->blocks) {
    context_.count("suspect_vouched_for");
    close_if([&](const Inquiry& each) { return each.suspect == testimony.suspect; });
  } else {
    inquiry->finding = testimony.finding;
  }
}

void Inquiries::on_broken(Member peer) {
  Inquiry* inquiry = find(peer);
  if (inquiry == nullptr && heartbeats_.watches(peer) && !heartbeats_.may_be_starting(peer)) {
    inquiry = start(peer, 0);
  }
  if (inquiry == nullptr) return;
  // A dying process closes its sockets one by one, so the first probe may still find a listener.
  const Duration pause = doubled(milliseconds(1), inquiry->breaks++, kHeartbeatPeriod);
  inquiry->probe_at = std::min(inquiry->probe_at, context_.now + pause);
}

void Inquiries::on_refused(Member peer) {
  const View& view = *context_.view;
  Inquiry* inquiry = find(peer);
  if (inquiry == nullptr && heartbeats_.watches(peer)) {
    // Its silence already had a witness.
    if (!view.is_up(peer)) return petitions_.accuse(peer, true);
    inquiry = start(peer, 0);
  }
  if (inquiry == nullptr || inquiry->refused) return;
  inquiry->refused = true;
  inquiry->ask_at = context_.now;
}

void Inquiries::on_view() {
  const View& view = *context_.view;
  close_if([&](const Inquiry& inquiry) {
    const auto unchanged = [&](Member who) {
      return view.is_up(who) && view.state(who.rank).since <= inquiry.epoch;
    };
    return !unchanged(inquiry.suspect) || !unchanged(context_.self);
  });
}

void Inquiries::listen_afresh() {
  close_if([](const Inquiry& inquiry) { return !inquiry.refused; });
}

bool Inquiries::is_stuck() const {
  return std::ranges::any_of(inquiries_,
                             [](const Inquiry& inquiry) { return inquiry.rounds > kQuickRounds; });
}

Time Inquiries::tick() {
  const Time now = context_.now;
  Time next = kNever;
  // By index, because asking may start further inquiries.
  for (size_t index = 0; index < inquiries_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    if (now >= std::min(inquiries_[index].probe_at, inquiries_[index].ask_at)) {
      inquiries_[index].probe_at = kNever;
      context_.send(inquiries_[index].suspect, Probe{stamp_of(now)});
    }
    if (now >= inquiries_[index].ask_at) ask_witnesses(inquiries_[index]);
    Inquiry& inquiry = inquiries_[index];
    next = std::min({next, judge(inquiry), inquiry.probe_at, inquiry.ask_at});
  }
  return next;
}

void Inquiries::ask_witnesses(Inquiry& inquiry) {
  const Time now = context_.now;
  const Member suspect = inquiry.suspect;
  const Members witnesses = witnesses_for(suspect.rank, inquiry.rounds);
  for (const Member witness : witnesses) {
    context_.send(witness, AskWitness{suspect, stamp_of(now), heartbeats_.hears_nobody()});
  }
  // A council of one seat can outlive every witness.
  const bool last_alive = inquiry.rounds > kQuickRounds && !inquiry.finding &&
                          context_.view->council() == std::vector{context_.self};
  if (witnesses.empty() || last_alive) {
    inquiry.finding = inquiry.refused ? Finding::kRefuses : Finding::kSilent;
  }
  const Duration round = patience_.stretch(kWitnessWait) + kRoundMargin;
  inquiry.ask_at = now + (inquiry.rounds < kQuickRounds ? round : std::max(round, kSlowestRound));
  inquiry.first_asked = std::min(inquiry.first_asked, now);
  if (inquiry.rounds++ > 0) return;
  context_.count("witnesses_asked");

  // If the suspect has failed, nobody is watching the ranks that it watched.
  const uint32_t depth = inquiry.depth + 1;
  if (depth > kMaxDepth || inquiry.needs_answer) return;
  for (const Member orphan : watched_by(*context_.view, suspect.rank)) {
    if (!heartbeats_.may_be_starting(orphan)) start(orphan, depth);
  }
}

Members Inquiries::witnesses_for(Rank suspect, uint32_t round) const {
  const View& view = *context_.view;
  const Layout& layout = view.layout();
  const Rank self = context_.self.rank;
  // The first round goes to ring neighbours, and later ones anywhere: these may be gone too.
  const uint32_t skip = round == 0 ? 0 : context_.random() % layout.size();
  // All the witnesses that are far from both ends may be dead too, and have nobody to report that.
  const bool anyone = round >= kQuickRounds && round % 2 == 0;
  Members best;
  int best_independence = 0;
  for (uint32_t steps = 0; steps < std::min(layout.size(), kWitnessSearch); ++steps) {
    const Rank rank = view.ring().after(self, (skip + steps) % layout.size());
    if (rank == self || rank == suspect || !view.is_up(rank)) continue;
    const int independence =
        anyone ? 7
               : (layout.node_of(rank) != layout.node_of(suspect) ? 4 : 0) +
                     (layout.node_of(rank) != layout.node_of(self) ? 2 : 0) +
                     (layout.domain_of(rank) != layout.domain_of(suspect) ? 1 : 0);
    if (independence > best_independence) best.clear();
    best_independence = std::max(best_independence, independence);
    if (independence == best_independence && best.size() < kWitnesses) {
      best.push_back(view.member(rank));
    }
    if (best_independence == 7 && best.size() == kWitnesses) break;
  }
  return best;
}

Time Inquiries::judge(Inquiry& inquiry) {
  if (!inquiry.finding) return kNever;
  if (inquiry.refused && inquiry.finding == Finding::kRefuses) {
    accuse(inquiry, inquiry.suspect, true);
    return kNever;
  }
  if (inquiry.accused) return kNever;
  const bool cut = inquiry.finding == Finding::kAnswers;
  const Time due = inquiry.first_asked + patience_.stretch(cut ? kCutLinkWait : kWitnessWait);
  if (context_.now < due) return due;
  accuse(inquiry, cut ? end_to_suspend(inquiry.suspect) : inquiry.suspect, false);
  return kNever;
}

void Inquiries::accuse(Inquiry& inquiry, Member who, bool dead) {
  if (inquiry.accused == who && inquiry.accused_dead == dead) return;
  if (inquiry.accused) petitions_.withdraw(*inquiry.accused);
  inquiry.accused = who;
  inquiry.accused_dead = dead;
  context_.count(dead ? "accused_dead" : "accused_silent");
  petitions_.accuse(who, dead);
}

// A rank that is cut off from two nodes which others can reach is itself the likelier fault.
Member Inquiries::end_to_suspend(Member suspect) {
  const NodeId node = context_.layout().node_of(suspect.rank);
  if (context_.now < last_cut_counts_until_ && node != last_cut_node_) {
    context_.count("cut_link_settled_against_self");
    return context_.self;
  }
  last_cut_node_ = node;
  last_cut_counts_until_ = context_.now + kCutLinkMemory;
  context_.count("cut_link_settled");
  return suspect;
}

}  // namespace holdfast::core
