#include "testing/sim/cluster.h"

#include <fmt/format.h>

#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr Span kJoinRetryDelay = 100ms;

}  // namespace

Violation::Violation(std::string_view property, std::string_view detail)
    : std::runtime_error(fmt::format("{}: {}", property, detail)) {}

Cluster::Cluster(const Job& job, uint64_t seed)
    : settings_(job.settings),
      model_(job.model),
      layout_(std::make_shared<Layout>(job.sites, job.copies)),
      dice_(seed),
      network_(agenda_, *layout_, model_, dice_.next()),
      latest_(layout_->size()) {
  std::vector<Address> addresses;
  for (uint32_t rank = 0; rank < layout_->size(); ++rank) {
    addresses.push_back(spawn({rank}, job.sites[rank], layout_->node_of({rank})).address());
  }
  const auto launch = [&] {
    return View::launch(layout_, addresses, job.first_generation, job.restoring,
                        std::vector(layout_->size(), settings_.memory_budget), {}, job.plan,
                        job.codes_blocks);
  };
  view_ = launch();
  for (Process& process : processes_) {
    process.start(process.member(), model_.share_views ? view_ : launch(), settings_);
  }
}

Process& Cluster::spawn(Rank rank, Site site, NodeId node) {
  const auto index = static_cast<uint32_t>(processes_.size());
  latest_[rank.value] =
      &processes_.emplace_back(*this, index, rank, std::move(site), node, dice_.next());
  return processes_.back();
}

// The node of that name, which is a new one if no process has run there.
NodeId Cluster::node_at(const Site& site) {
  for (const Process& process : processes_) {
    if (process.site().node == site.node) return process.node();
  }
  return network_.add_node();
}

Process* Cluster::find(Member member, const View& view) {
  if (!view.is_current(member)) return nullptr;
  Process& process = processes_[Process::index_at(view.state(member.rank).address)];
  return process.live() && !process.peer().replaced() ? &process : nullptr;
}

uint64_t Cluster::count(std::string_view rare_path) const {
  uint64_t sum = 0;
  for (const Process& process : processes_) {
    for (const auto& [name, times] : process.stats().events) sum += name == rare_path ? times : 0;
  }
  return sum;
}

void Cluster::note_end(const Process& process) {
  if (std::exchange(ended_, true)) return;
  for (Observer* observer : observers_) observer->on_end(process);
}

void Cluster::kill(Process& process) { process.end(Process::State::kKilled); }

void Cluster::power_off(Process& process) { process.end(Process::State::kPoweredOff); }

void Cluster::power_on(Rank rank) {
  for (Process& earlier : processes_) {
    if (earlier.rank() == rank) earlier.power_on();
  }
}

void Cluster::restart(Rank rank, const Relaunch& how) {
  if (!how.site) power_on(rank);
  if (process(rank).state() == Process::State::kJoining) kill(process(rank));
  const Process& last = process(rank);
  const Site site = how.site.value_or(last.site());
  Process& joiner = spawn(rank, site, site.node == last.site().node ? last.node() : node_at(site));
  if (how.patience != Span::max())
    agenda_.after(how.patience, [this, &joiner] { give_up(joiner); });
  join(joiner, how.hesitation);
}

void Cluster::give_up(Process& joiner) {
  if (joiner.state() != Process::State::kJoining) return;
  note(joiner, "gave up joining");
  kill(joiner);
  Process* const member = find(view_->member(joiner.rank()));
  if (member != nullptr && &process(joiner.rank()) == &joiner)
    latest_[joiner.rank().value] = member;
}

void Cluster::forget_dead_joiners() {
  for (Rank rank; rank.value < layout_->size(); rank = rank.next()) {
    Process* const member = find(view_->member(rank));
    if (member != nullptr && process(rank).dead()) latest_[rank.value] = member;
  }
}

void Cluster::join(Process& joiner, Span hesitation) {
  agenda_.after(dice_.up_to(kJoinRetryDelay), [=, this, &joiner] {
    if (joiner.dead()) return;
    // A rank's latest process may have died joining, and left an earlier one as its member.
    Process& latest = *dice_.pick(latest_);
    Process* const member = find(view_->member(latest.rank()));
    Process& sponsor = !latest.live() && member != nullptr ? *member : latest;
    const bool reachable = !network_.blocked(joiner.rank(), sponsor.rank()) &&
                           !network_.blocked(sponsor.rank(), joiner.rank());
    if (joiner.paused() || !sponsor.running() || !reachable) return join(joiner, hesitation);
    join_through(joiner, sponsor, hesitation);
  });
}

// The steps of Rejoining::attempt.
void Cluster::join_through(Process& joiner, Process& sponsor, Span hesitation) {
  const Rank rank = joiner.rank();
  const View& known = sponsor.peer().view();
  const bool moved = joiner.site() != known.layout().site_of(rank);
  const auto joined = [=, this, &joiner](std::optional<Outcome> outcome) {
    if (joiner.dead()) return;
    if (!outcome || outcome->status != Status::kOk) return join(joiner, hesitation);
    std::optional<ViewImage> image = decode_value<ViewImage>(outcome->value);
    if (!image) throw Violation("join", "its answer is not a view");
    ViewPtr view = View::from_image(std::move(*image), layout_);
    if (view->state(rank).address != joiner.address()) return join(joiner, hesitation);
    const Member self = view->member(rank);
    restarts_.push_back({self, moved, {}, joiner.address()});
    joiner.start(self, std::move(view), settings_);
    note(joiner, "joined");
  };
  // An earlier attempt may have worked, and its answer been lost.
  if (known.state(rank).address == joiner.address()) return sponsor.call({Op::kView}, joined);

  Process& old = processes_[Process::index_at(known.state(rank).address)];
  if (old.running() && known.is_up(rank)) return give_up(joiner);
  Join request{known.member(rank), known.next_incarnation(rank), joiner.address(), joiner.site(),
               joiner.index()};
  request.exited = joiner.has_exited(request.replaces, old.address(), {});
  const Restart noted{
      {rank, request.incarnation}, joiner.site() != old.site(), {}, joiner.address()};
  const Call claim{.op = Op::kJoin, .value = encode_value(request)};
  request.confirmed = true;
  sponsor.call(claim, [=, this, &joiner, &sponsor](const std::optional<Outcome>& outcome) {
    if (joiner.dead()) return;
    if (!outcome || outcome->status != Status::kOk) return join(joiner, hesitation);
    restarts_.push_back(noted);
    const auto confirm = [=, &sponsor] {
      sponsor.call({.op = Op::kJoin, .value = encode_value(request)}, joined);
    };
    hesitation == Span{} ? confirm() : agenda_.after(hesitation, confirm);
  });
}

const View& Cluster::surviving_view() const {
  const View* latest = nullptr;
  for (const Process& process : processes_) {
    // A process that knows itself replaced has no say in a recovery.
    if (!process.live() || process.peer().replaced()) continue;
    if (latest == nullptr || process.peer().view().epoch() > latest->epoch()) {
      latest = &process.peer().view();
    }
  }
  return latest != nullptr ? *latest : *view_;
}

void Cluster::forget_lost_views() {
  view_ = View::from_image(surviving_view().image(), layout_);
  for (Observer* observer : observers_) observer->on_views_lost();
}

void Cluster::note(const Process& process, std::string_view text) {
  for (Observer* observer : observers_) observer->on_note(process, text);
}

void Cluster::announce(std::string_view fault) {
  for (Observer* observer : observers_) observer->on_fault(fault);
}

void Cluster::on_view(const Process& process) {
  const View& view = process.peer().view();
  if (view.epoch() > view_->epoch()) {
    view_ = View::from_image(view.image(), layout_);
    for (RangeId range; range.value < layout_->size(); range = range.next()) {
      if (view.lost_before(range) != kWholeLog) note_lost(range);
    }
  }
  for (Observer* observer : observers_) observer->on_view(process);
}

}  // namespace holdfast::sim
