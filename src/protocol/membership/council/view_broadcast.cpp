#include "protocol/membership/council/view_broadcast.h"

#include <stdexcept>

#include "protocol/flow/timing.h"
#include "protocol/membership/view/announcements.h"
#include "protocol/membership/view/spokesmen.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kBroadcastStep = milliseconds(8);
constexpr Duration kLongestBroadcast = milliseconds(100);
constexpr Duration kFetchRetry = milliseconds(25);
constexpr Duration kSlowestFetchRetry = milliseconds(400);
constexpr uint32_t kMaxFetches = 12;
constexpr Duration kInformGap = milliseconds(20);
constexpr size_t kMaxInformed = 1024;

// The ranks whose standing or departure `change` may alter.
void for_each_rank_moved(const Change& change, absl::FunctionRef<void(Rank)> visit) {
  for (const auto* members : {&change.silent, &change.dead, &change.resumed, &change.exited}) {
    std::ranges::for_each(*members, visit, &Member::rank);
  }
  for (const Join& join : change.joins) visit(join.replaces.rank);
  for (const Leave& leave : change.leaves) visit(leave.member.rank);
  for (const Drain& drain : change.drains)
    std::ranges::for_each(drain.members, visit, &Member::rank);
  for (const Recovery& recovery : change.recoveries) std::ranges::for_each(recovery.dead, visit);
}

}  // namespace

void ViewBroadcast::decide(const Change& change) {
  const Epoch epoch = context_.view->epoch_after(change);
  context_.count("view_decided");
  to_relay_ = Decided{epoch, change, 0};
  advance({&change, 1});
}

void ViewBroadcast::on_decided(Member from, const Decided& decided) {
  const Epoch epoch = context_.view->epoch();
  if (context_.view->has_abandoned(decided.epoch)) return;
  if (decided.epoch <= epoch) return relay(decided);
  relay_later(decided);
  if (decided.epoch == context_.view->epoch_after(decided.change))
    return advance({&decided.change, 1});
  context_.count("view_gap");
  want(from, decided.epoch);
}

// A change is relayed only after this rank has applied it, as the new view knows more about which
// contacts are dead. If several arrive during a fetch, only the latest is relayed: whoever gets it
// fetches the rest.
void ViewBroadcast::relay_later(const Decided& decided) {
  const bool within_node = decided.within_node || (to_relay_ && to_relay_->within_node);
  const uint32_t level = to_relay_ ? std::min(to_relay_->level, decided.level) : decided.level;
  if (!to_relay_ || to_relay_->epoch < decided.epoch) to_relay_ = decided;
  to_relay_->level = level;
  to_relay_->within_node = within_node;
}

void ViewBroadcast::relay(const Decided& decided) {
  const View& view = *context_.view;
  const auto speaks = [&](Rank rank) { return is_spokesman(view, rank); };
  router_.spread(decided.level, speaks, [&](Rank contact, uint32_t level) {
    context_.send(contact, Decided{decided.epoch, decided.change, level});
  });
  if (!decided.within_node && !speaks(context_.self.rank)) return;
  for (const Rank listener : listeners_of(view, context_.self.rank)) {
    context_.send(listener, Decided{decided.epoch, decided.change, Router::kLastLevel, true});
  }
}

bool ViewBroadcast::on_update(Member from, ViewUpdate&& update) {
  const Epoch mine = context_.view->epoch();
  if (update.epoch <= mine) return false;
  const size_t missing = update.epoch.value - mine.value;
  if (update.epoch.era == mine.era && missing <= update.changes.size()) {
    context_.count("view_fetched");
    advance(std::span(update.changes).last(missing));
  } else if (update.page && update.page->epoch == update.epoch) {
    on_page(from, *update.page);
  }
  return context_.view->epoch() > mine;
}

void ViewBroadcast::on_page(Member from, const ImagePage& page) {
  if (!reader_.add(from, page)) return;
  if (!reader_.is_whole()) {
    const Address& own = context_.view->state(context_.self.rank).address;
    send_at(from, page.address, FetchPage{page.epoch, reader_.offset(), own});
    fetches_ = 0;
    fetch_at_ = context_.now + kSlowestFetchRetry + slack_for(2, context_.slack());
  } else if (std::optional<ViewImage> image = reader_.take()) {
    adopt(std::move(*image));
  } else {
    context_.count("bad_view_image");
  }
}

void ViewBroadcast::on_fetch(Member from, const FetchPage& fetch) {
  std::optional<ImagePage> page = images_.page(fetch.epoch, fetch.offset);
  if (!page) return;
  context_.count("view_page_sent");
  send_at(from, fetch.address, ViewUpdate{fetch.epoch, {}, std::move(page)});
}

void ViewBroadcast::advance(std::span<const Change> changes) {
  std::map<Rank, RankState> before;
  bool reset = false;
  const auto note = [&](Rank rank) {
    if (rank.value < context_.layout().size()) before.try_emplace(rank, context_.view->state(rank));
  };
  for (const Change& change : changes) {
    for_each_rank_moved(change, note);
    reset = reset || std::ranges::any_of(change.recoveries, &Recovery::reset_lost);
    const bool own = change.author == context_.self;
    const Outage outage = own ? outage_of(*context_.view) : Outage{};
    view_ = View::advance(std::move(view_), change);
    const std::string line = own ? describe_change(change, outage, *context_.view) : "";
    if (!line.empty()) context_.host.log(line);
  }
  publish(before, reset);
}

void ViewBroadcast::adopt(ViewImage&& image) {
  ViewPtr view;
  try {
    view = View::from_image(std::move(image), context_.view->shared_layout());
  } catch (const std::invalid_argument&) {
    return context_.count("bad_view_image");
  }
  if (view->has_abandoned(context_.view->epoch())) {
    // What this rank holds may come from generations that the new era gives out again.
    context_.count("stranded_by_recovery");
    stranded_ = true;
    return on_view_({}, false);
  }
  context_.count("view_image_adopted");
  std::map<Rank, RankState> before;
  for (uint32_t index = 0; index < context_.layout().size(); ++index) {
    const RankState& state = context_.view->state({index});
    if (state != view->state({index})) before.emplace(Rank{index}, state);
  }
  view_ = std::move(view);
  publish(before, true);
}

void ViewBroadcast::publish(const std::map<Rank, RankState>& before, bool reset) {
  const View& view = *context_.view;
  ViewNews news{.reset = reset};
  bool standings_changed = false;
  for (const auto& [rank, old] : before) {
    const RankState& state = view.state(rank);
    standings_changed = standings_changed || state.departure != old.departure;
    if (state.since == old.since) continue;
    standings_changed = true;
    const bool was_up = old.standing == Standing::kUp;
    if (state.incarnation != old.incarnation || (was_up && !view.is_up(rank))) {
      news.down.push_back(rank);
    }
    if (view.is_up(rank)) news.up.push_back(rank);
  }
  for (const Rank rank : news.down) {
    if (!view.is_up(rank)) router_.on_down(rank);
  }
  for (const Rank rank : news.up) router_.on_up(rank);

  if (view.has_abandoned(wanted_)) wanted_ = view.epoch();
  if (to_relay_ && view.has_abandoned(to_relay_->epoch)) to_relay_.reset();
  reader_.stop();
  fetches_ = 0;
  fetch_at_ = view.epoch() < wanted_ ? context_.now : kNever;
  // The view goes out before this rank's own messages in it, which would make others fetch it.
  if (to_relay_ && to_relay_->epoch <= view.epoch()) relay(*std::exchange(to_relay_, std::nullopt));
  on_view_(news, standings_changed);
}

void ViewBroadcast::want(Member source, Epoch epoch) {
  if (epoch >= wanted_ && (epoch > wanted_ || context_.view->is_current(source))) source_ = source;
  wanted_ = std::max(wanted_, epoch);
  if (fetch_at_ != kNever) return;
  // The broadcast of the next view is probably on its way, and a fetch would only race it.
  const Duration wait =
      std::min(kBroadcastStep * router_.hops() + context_.slack(), kLongestBroadcast);
  fetch_at_ = context_.now + (epoch == context_.view->epoch().next() ? wait : Duration::zero());
}

void ViewBroadcast::fetch_from_stranger(Member source, const Address& address) {
  context_.count("view_fetched_from_stranger");
  send_at(source, address, FetchView{});
}

void ViewBroadcast::send_at(Member to, const Address& address, MembershipMessage&& message) {
  const View& view = *context_.view;
  if (view.is_current(to) && view.state(to.rank).address == address) {
    return context_.send(to, std::move(message));
  }
  ++context_.stats.messages_sent;
  context_.host.send(to, address, {context_.view->epoch(), std::move(message)});
}

void ViewBroadcast::inform(Member peer, Epoch its_epoch) {
  const Time now = context_.now;
  if (its_epoch >= context_.view->epoch()) return;
  if (informed_.size() == kMaxInformed) informed_.clear();
  const auto [entry, fresh] = informed_.try_emplace(peer, now);
  if (!fresh && now < entry->second + kInformGap + slack_for(2, context_.slack())) return;
  entry->second = now;
  context_.send(peer, Nudge{});
}

void ViewBroadcast::update(Member peer, const Address& address, Epoch its_epoch) {
  const View& view = *context_.view;
  if (its_epoch >= view.epoch() || peer == context_.self) return;
  ViewUpdate update{its_epoch};
  if (std::optional<std::vector<Change>> changes = view.changes_since(its_epoch)) {
    size_t bytes = 0;
    for (Change& change : *changes) {
      bytes += encoded_size(change);
      if (bytes > kViewPageBytes && !update.changes.empty()) break;
      update.changes.push_back(std::move(change));
      update.epoch = update.epoch.next();
    }
  } else {
    update.page = images_.first_page(its_epoch);
    update.epoch = update.page->epoch;
  }
  send_at(peer, address, std::move(update));
}

Time ViewBroadcast::tick() { return std::min(images_.tick(), fetch()); }

Time ViewBroadcast::fetch() {
  if (context_.now < fetch_at_) return fetch_at_;
  reader_.stop();
  if (fetches_ == kMaxFetches) {
    // The next message that shows a newer view starts this again.
    wanted_ = context_.view->epoch();
    fetches_ = 0;
    return fetch_at_ = kNever;
  }
  if (fetches_ % 2 == 0 && context_.view->is_current(source_)) {
    context_.send(source_, FetchView{});
  } else if (std::vector<Rank> neighbours = router_.neighbours(); !neighbours.empty()) {
    const auto is_linked = [&](Rank rank) { return context_.is_linked(rank); };
    if (std::ranges::any_of(neighbours, is_linked))
      std::erase_if(neighbours, std::not_fn(is_linked));
    context_.send(neighbours[context_.random() % neighbours.size()], FetchView{});
  }
  return fetch_at_ = context_.now + doubled(kFetchRetry, fetches_++, kSlowestFetchRetry) +
                     slack_for(2, context_.slack());
}

}  // namespace holdfast::core
