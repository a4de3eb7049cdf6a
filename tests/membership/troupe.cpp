#include "troupe.h"

#include <gtest/gtest.h>

#include "joins.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kStep = 1ms;  // Also the time that a message takes.

}  // namespace

Troupe::Actor::Actor(Troupe& troupe, Member self, ViewPtr view)
    : context{self,        troupe.settings_,
              *this,       std::move(view),
              troupe.now_, std::minstd_rand(self.rank.value + 1)},
      router(context.layout(), self.rank, context.settings.link_budget, *this),
      membership(context, router,
                 [this](const ViewNews&) { troupe_.check_agreement(context.view); }),
      troupe_(troupe) {}

void Troupe::Actor::send(Member to, const Address& /*address*/, Envelope&& envelope) {
  links.insert(to);
  troupe_.in_flight_.push_back({context.self, to, std::move(envelope)});
}

void Troupe::Actor::complete(CallId call, Outcome&& outcome) {
  EXPECT_TRUE(troupe_.outcomes.emplace(call, std::move(outcome)).second);
  if (exits_on_outcome) troupe_.set({context.self.rank}, State::kKilled);
}

void Troupe::Actor::step() {
  if (state == State::kFrozen) clock_behind_ += kStep;
  if (state != State::kRunning) return;
  context.now = troupe_.now_ - clock_behind_;
  if (!inbox.empty() || context.now >= due_) ++wake_ups;
  for (Letter& letter : std::exchange(inbox, {})) {
    links.insert(letter.from);
    membership.on_heard(letter.from, letter.envelope.epoch);
    if (auto* message = std::get_if<MembershipMessage>(&letter.envelope.message)) {
      membership.on_message(letter.from, letter.envelope.epoch, std::move(*message));
    } else {
      router.on_message(letter.from.rank, std::get<RoutingMessage>(letter.envelope.message));
    }
  }
  for (const auto& [peer, loss] : std::exchange(losses, {})) {
    router.on_link_lost(peer.rank);
    membership.on_link_lost(peer, loss);
  }
  membership.on_wake(due_ == Time::min() ? kNever : due_);
  due_ = std::min({router.tick(), membership.tick()});
}

Troupe::Troupe(std::vector<Site> sites, uint32_t links, SavePlan plan)
    : settings_{.link_budget = links} {
  auto layout = std::make_shared<Layout>(std::move(sites), 0);
  latest_ = View::launch(layout, std::vector<Address>(layout->size()), {1}, false, {}, {},
                         std::move(plan));
  for (uint32_t index = 0; index < layout->size(); ++index) {
    const Member who{{index}};
    actors_[who] = std::make_unique<Actor>(*this, who, latest_);
  }
}

void Troupe::check_agreement(const ViewPtr& view) {
  const ViewPtr& first = views_.try_emplace(view->epoch(), view).first->second;
  if (first != view) {
    EXPECT_TRUE(encode(first->image()) == encode(view->image()))
        << "two views have epoch " << view->epoch().value;
  }
  if (view->epoch() <= latest_->epoch()) return;
  latest_ = view;
  ever_suspended.insert(view->suspended().begin(), view->suspended().end());
}

void Troupe::deliver(Letter&& letter) {
  const auto found = actors_.find(letter.to);
  if (found == actors_.end()) return;
  Actor& receiver = *found->second;
  if (receiver.state == State::kKilled) {
    actors_.at(letter.from)->losses.emplace_back(letter.to, LinkLoss::kRefused);
  } else if (receiver.state != State::kSilent) {
    receiver.inbox.push_back(std::move(letter));
  }
}

void Troupe::run(Duration duration) {
  run_until([] { return false; }, duration);
}

Duration Troupe::run_until(const std::function<bool()>& done, Duration limit) {
  const Time began = now_;
  while (now_ - began < limit && !done()) {
    now_ += kStep;
    for (Letter& letter : std::exchange(in_flight_, {})) {
      const Fate chosen = fate ? fate(letter) : Fate::kDeliver;
      if (chosen == Fate::kDeliver) {
        deliver(std::move(letter));
      } else if (chosen == Fate::kHold) {
        held_.push_back(std::move(letter));
      } else if (chosen == Fate::kReject) {
        actors_.at(letter.from)->losses.emplace_back(letter.to, LinkLoss::kRefused);
      }
    }
    for (auto& entry : actors_) entry.second->step();
  }
  return now_ - began;
}

void Troupe::set(const std::vector<Rank>& ranks, State state) {
  for (const Rank rank : ranks) {
    Actor& target = actor(rank);
    target.state = state;
    if (state != State::kKilled) continue;
    for (const Member peer : target.links) {
      if (!actors_.contains(peer)) continue;
      actors_[peer]->losses.emplace_back(target.context.self, LinkLoss::kBroken);
    }
  }
}

void Troupe::stagger() {
  set(ranks_where([](Rank) { return true; }), State::kFrozen);
  for (uint32_t moment = 0; moment < 100; ++moment) {
    set(ranks_where([&](Rank rank) { return rank.value * 37 % 100 == moment; }), State::kRunning);
    run(1ms);
  }
}

void Troupe::treat(const Letters& which, Fate chosen) {
  fate = [=](const Letter& letter) { return which(letter) ? chosen : Fate::kDeliver; };
}

void Troupe::cut_off(Rank rank) {
  drop([rank](const Letter& letter) { return letter.to.rank == rank || letter.from.rank == rank; });
}

void Troupe::release_held() {
  for (Letter& letter : std::exchange(held_, {})) deliver(std::move(letter));
}

CallId Troupe::call(Rank rank, Call call) {
  actor(rank).membership.on_call(++last_call_, std::move(call));
  return last_call_;
}

Outcome Troupe::await(CallId id) {
  run_until([&] { return outcomes.contains(id); });
  return outcomes.at(id);
}

CallId Troupe::ask(Rank sponsor, const Join& join) {
  return call(sponsor, {.op = Op::kJoin, .value = encode_value(join)});
}

Status Troupe::restart(Rank rank, Rank sponsor) {
  const bool exited = actor(rank).state == State::kKilled && one_machine;
  if (!exited) run_until([&] { return !actor(sponsor).context.view->is_up(rank); }, 2s);
  Join claim = claim_on(view(), view().member(rank), last_call_ + 1);
  claim.exited = exited;
  Outcome outcome = await(ask(sponsor, claim));
  if (outcome.status == Status::kOk) outcome = await(ask(sponsor, confirmed(claim)));
  if (outcome.status == Status::kOk) {
    ViewPtr joined = View::from_image(decode_value<ViewImage>(outcome.value).value());
    const Member self = joined->member(rank);
    actors_[self] = std::make_unique<Actor>(*this, self, std::move(joined));
  }
  return outcome.status;
}

std::vector<Rank> Troupe::ranks_where(const std::function<bool(Rank)>& wanted) const {
  std::vector<Rank> ranks;
  for (uint32_t index = 0; index < layout().size(); ++index) {
    if (wanted({index})) ranks.push_back({index});
  }
  return ranks;
}

std::vector<Rank> Troupe::node_of(Rank rank) const {
  return layout().ranks_of(layout().node_of(rank));
}

std::vector<Rank> Troupe::domain_of(Rank rank) const {
  return ranks_where(
      [&](Rank each) { return layout().domain_of(each) == layout().domain_of(rank); });
}

bool Troupe::all_agree_on(std::vector<Rank> ranks) const {
  std::ranges::sort(ranks);
  return view().suspended() == ranks && std::ranges::all_of(actors_, [&](const auto& entry) {
           const Actor& each = *entry.second;
           return each.state != State::kRunning || !view().is_up(entry.first) ||
                  each.context.view->epoch() == view().epoch();
         });
}

uint64_t Troupe::count(std::string_view event) const {
  uint64_t total = 0;
  for (const auto& entry : actors_) {
    const auto& events = entry.second->context.events;
    if (const auto found = events.find(event); found != events.end()) total += found->second;
  }
  return total;
}

Outcome recover(Troupe& job, Rank through, const Recovery& recovery) {
  return job.await(job.call(through, {.op = Op::kRecover, .value = encode_value(recovery)}));
}

}  // namespace holdfast::core
