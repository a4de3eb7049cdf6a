#include "testing/sim/load/thin_crowd.h"

#include <fmt/format.h>

namespace holdfast::sim {

ThinCrowd::ThinCrowd(Cluster& cluster, uint64_t seed)
    : cluster_(cluster),
      dice_(seed),
      numbering_(cluster.view().numbering()),
      latest_(numbering_.thin_ranks()) {
  if (!numbering_.has_thin_ranks()) return;
  nodes_.resize(numbering_.node_of({numbering_.storers() - 1}) + 1);
  cluster.watch(*this);
  cluster.node_that_holds = [this](uint64_t nonce) -> std::optional<NodeId> {
    const Life& life = lives_[nonce - 1];
    if (life.is_over) return std::nullopt;
    return cluster_.layout().node_of(numbering_.home_of(life.beat.rank));
  };
  for (Rank rank{numbering_.storers()}; rank.value < numbering_.size; rank = rank.next()) {
    restart(rank);
  }
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    cluster.agenda().after(1ms + dice_.up_to(100ms), [this, node] { tick(node); });
  }
}

void ThinCrowd::restart(Rank thin) {
  const uint64_t nonce = lives_.size() + 1;
  Life& life = lives_.emplace_back(Life{{.numbering = numbering_, .rank = thin, .nonce = nonce}});
  latest_[thin.value - numbering_.storers()] = &life;
  nodes_[numbering_.node_of(thin)].lives.push_back(&life);
}

void ThinCrowd::kill(Rank thin) { end(latest(thin)); }

void ThinCrowd::pause(Rank thin, Span length) {
  latest(thin).paused_until = cluster_.now() + length;
}

void ThinCrowd::finish(Rank thin, bool leaves) {
  Life& life = latest(thin);
  life.beat.has_finished = true;
  life.beat.has_left |= leaves;
  if (life.beat.incarnation) beat(life);
}

void ThinCrowd::end(Life& life) {
  life.is_over = true;
  part(life);
}

void ThinCrowd::part(Life& life) {
  Process* const storer = std::exchange(life.gateway, nullptr);
  if (storer == nullptr || storer->dead()) return;
  if (storer->running()) return storer->part_with(life.beat);
  nodes_[numbering_.node_of(life.beat.rank)].unread.emplace_back(storer, life.beat);
}

std::vector<Process*> ThinCrowd::storers_of(uint32_t node) const {
  std::vector<Process*> storers;
  for (Rank rank = numbering_.first_storer_of(node); rank < numbering_.first_storer_of(node + 1);
       rank = rank.next()) {
    storers.push_back(&cluster_.process(rank));
  }
  return storers;
}

void ThinCrowd::follow_storers(uint32_t node) {
  const std::vector<Process*> storers = storers_of(node);
  if (std::ranges::all_of(storers, &Process::paused)) {
    for (Life* life : nodes_[node].lives) life->paused_until = cluster_.now() + 1ms;
  }
  if (!shares_nodes_fate_) return;
  if (std::ranges::all_of(storers, &Process::dead)) {
    for (Life* life : nodes_[node].lives) {
      life->died_with_node = !life->is_over;
      end(*life);
    }
  } else if (std::ranges::any_of(storers, &Process::live)) {
    for (Rank rank = numbering_.first_thin_of(node); rank < numbering_.first_thin_of(node + 1);
         rank = rank.next()) {
      if (latest(rank).died_with_node) restart(rank);
    }
  }
}

void ThinCrowd::tick(uint32_t node) {
  if (cluster_.ended()) return;
  cluster_.agenda().after(kThinBeatPeriod, [this, node] { tick(node); });
  std::erase_if(nodes_[node].unread, [](const auto& parting) {
    if (parting.first->running()) parting.first->part_with(parting.second);
    return !parting.first->paused();
  });
  follow_storers(node);
  std::erase_if(nodes_[node].lives, [](const Life* life) { return life->is_over; });
  for (Life* life : nodes_[node].lives) beat(*life);
}

bool ThinCrowd::answers(const Life& life, const Process* storer) const {
  if (!storer->running() || storer->peer().replaced()) return false;
  const Rank home = numbering_.home_of(life.beat.rank);
  return storer->node() == cluster_.layout().node_of(home) ||
         !(cluster_.network().blocked(home, storer->rank()) ||
           cluster_.network().blocked(storer->rank(), home));
}

Process* ThinCrowd::find_gateway(const Life& life) {
  Process* const home = &cluster_.process(numbering_.home_of(life.beat.rank));
  if (answers(life, home)) return home;
  std::vector<Process*> mates = storers_of(numbering_.node_of(life.beat.rank));
  std::erase_if(mates, [&](const Process* mate) { return !answers(life, mate); });
  if (!mates.empty()) return dice_.pick(mates);
  for (size_t tries = 0; tries < 64; ++tries) {
    Process* const other = &cluster_.process({dice_.below(numbering_.storers())});
    if (answers(life, other)) return other;
  }
  return nullptr;
}

void ThinCrowd::beat(Life& life) {
  using enum ThinAnswer::Verdict;
  if (life.is_over || is_paused(life)) return;
  if (life.gateway != nullptr && !answers(life, life.gateway)) {
    // One that is merely silent gets a beat's time.
    if (!life.gateway->dead() && cluster_.now() - life.heard_at <= kThinBeatPeriod) return;
    part(life);
  }
  if (life.gateway == nullptr) {
    life.gateway = find_gateway(life);
    if (life.gateway == nullptr) return;
    ++life.beat.turn;
  }
  const ThinAnswer answer = life.gateway->hear(life.beat);
  life.heard_at = cluster_.now();
  if (answer.verdict == kReplaced || answer.has_left) return end(life);
  if (answer.verdict == kAdmitted && !life.beat.incarnation) {
    life.beat.incarnation = answer.incarnation;
    const uint64_t member = uint64_t{life.beat.rank.value} << 32 | answer.incarnation.value;
    if (!admitted_.emplace(member, life.beat.nonce).second) {
      throw Violation("thin ranks", "two processes were admitted as one incarnation");
    }
  }
  if (!answer.should_move) return;
  part(life);
  life.gateway = &cluster_.process(dice_.pick(answer.mates).rank);
  ++life.beat.turn;
  cluster_.agenda().after(10ms, [this, &life] { beat(life); });
}

void ThinCrowd::on_view(const Process& process) {
  const View& view = process.peer().view();
  if (view.epoch() <= checked_) return;
  checked_ = view.epoch();
  for (const ThinState& state : view.thin_states()) {
    if (state.has_exited && !lives_[state.nonce - 1].is_over) {
      throw Violation("thin ranks", "a view says that a running process has exited");
    }
  }
}

void ThinCrowd::on_end(const Process& /*process*/) {
  for (const Life* life : latest_) {
    if (life->is_over || is_paused(*life) || !life->beat.incarnation || life->beat.has_finished)
      continue;
    throw Violation("thin ranks",
                    fmt::format("the job closed while rank {} worked", life->beat.rank.value));
  }
}

std::string ThinCrowd::find_misjudged() const {
  for (const Life* life : latest_) {
    const ThinState state = present_state(cluster_.view(), life->beat.rank);
    const bool is_right = life->is_over || is_paused(*life)
                              ? state.is_down()
                              : !state.is_down() &&
                                    life->beat.incarnation == state.member.incarnation &&
                                    state.finished == life->beat.has_finished;
    if (!is_right) {
      return fmt::format("rank {} {}, but the view has it {} in incarnation {}",
                         life->beat.rank.value, life->is_over ? "has ended" : "exists",
                         state.is_down() ? "down" : "up", state.member.incarnation.value);
    }
  }
  return {};
}

}  // namespace holdfast::sim
