#include "protocol/peer/peer.h"

#include <deque>

#include "protocol/membership/view/rosters.h"
#include "protocol/peer/block_arrivals.h"
#include "protocol/peer/block_downloads.h"
#include "protocol/peer/link_checks.h"
#include "protocol/peer/origin.h"
#include "protocol/peer/relay.h"
#include "protocol/peer/surveyor.h"
#include "protocol/peer/walker.h"
#include "protocol/replication/ranges.h"
#include "protocol/replication/rank_transfer_host.h"
#include "protocol/storage/board.h"
#include "protocol/transfer/block_receiver.h"
#include "wire/codec.h"
#include "wire/guest_names.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxParked = size_t{1} << 16;
// A view that takes longer than this to arrive finds the senders already trying again.
constexpr Duration kParkedLife = std::chrono::seconds(1);

// Tests of speed do not count, as their pace follows this count.
uint32_t packets_of(const Message& message) {
  const auto* control = std::get_if<MembershipMessage>(&message);
  if (control != nullptr && std::holds_alternative<SpeedProbe>(*control)) return 0;
  const auto* transfer = std::get_if<TransferMessage>(&message);
  const auto* piece = transfer != nullptr ? std::get_if<Piece>(transfer) : nullptr;
  return 1 + (piece != nullptr ? piece->bytes.size() / kPacketBytes : 0);
}

bool crosses_eras(const Message& message) {
  return std::holds_alternative<MembershipMessage>(message) ||
         std::holds_alternative<Forwarded>(message) || std::holds_alternative<LinkProbe>(message);
}

}  // namespace

class Peer::Parts final : private RouterHost {
 public:
  Parts(Member self, ViewPtr view, const Settings& settings, Host& host, Time now, uint64_t seed)
      : context{self, settings, host, std::move(view), now, std::minstd_rand(seed)},
        router(context.layout(), self.rank, settings.link_budget, *this, settings.spare_links),
        membership(context, router, [this](const ViewNews& news) { on_view(news); }),
        transfer_host(context),
        sender(transfer_host),
        receiver(transfer_host, sender, context.ranks_per_node(), context.lateness, seed),
        replier(context, sender),
        coding(context, sender, receiver),
        ranges(context, membership, replier, sender, coding, context.congestion),
        origin_(context, router, sender, seed),
        relay_(context, router, replier, sender, origin_) {
    context.need_for_keeper = [this](Member keeper) { return coding.polls.need_for(keeper); };
    context.is_vital = [this](NodeId node) { return coding.polls.is_vital(node); };
    origin_.keeps_cut = [this](RangeId id, std::string_view name) {
      return ranges.keeps_cut(id, name);
    };
    context.can_go_round = [this](Member who) { return can_go_round(*context.view, who); };
    context.on_stalled_by = std::bind_front(&Membership::on_stalled_by, &membership);
    origin_.ballot_in = [this](RangeId id) { return ranges.ballot_in(id); };
    post_era();
  }

  void submit(CallId id, Call&& call, Time began) {
    switch (call.op) {
      case Op::kJoin:
      case Op::kRecover:
      case Op::kDrain:
      case Op::kLoaded:
      case Op::kSaved:
      case Op::kAwait:
      case Op::kStop:
      case Op::kSeal:
      case Op::kThinExit:
      case Op::kClose:
      case Op::kLeave:
        return membership.on_call(id, std::move(call));
      case Op::kView:
        return context.host.complete(id, {.value = encode_value(context.view->image())});
      case Op::kLocate:
        return locate(id, call.key, began);
      default:
        origin_.submit(id, std::move(call), began);
    }
  }

  [[nodiscard]] bool has_open_writes() const { return origin_.has_open_writes(); }
  [[nodiscard]] Intake intake() const { return origin_.intake(); }
  [[nodiscard]] const BlockUploads& uploads() const { return origin_.uploads(); }
  void cancel(CallId id) { origin_.cancel(id); }

  void receive(Member from, Envelope&& envelope) {
    if (!is_rank(from.rank)) return;
    membership.on_heard(from, envelope.epoch, packets_of(envelope.message));
    origin_.own_silence().on_heard(context.now);
    take(from, std::move(envelope));
  }

  void link_lost(Member peer, LinkLoss loss) {
    if (context.view->is_current(peer)) router.on_link_lost(peer.rank);
    membership.on_link_lost(peer, loss);
    // A full queue is reported again and again, and each time the same pieces would queue up anew.
    if (loss != LinkLoss::kSmallQueueFull) {
      link_checks_.on_link_lost(peer);
      repeat_pieces(peer);
    }
    repeat_messages(peer);
  }

  Time flush() {
    membership.on_wake(due_);
    Time next = kNever;
    bool has_new_leader = ranges.take_news();
    do {
      if (has_new_leader) take_parked();
      deliver_own();
      view_changed_ = false;
      next =
          std::min({link_checks_.tick(), router.tick(), coding.tick(), arrivals_.tick(),
                    downloads_.tick(), relay_.tick(), origin_.tick(), walker_.tick(),
                    context.stranded ? kNever : ranges.flush(), sender.tick(), surveyor_.tick()});
      context.has_open_writes = origin_.has_open_writes();
      // Last, since the ranges may have just asked it for something.
      next = std::min(next, membership.tick());
      has_new_leader = ranges.take_news();
    } while (view_changed_ || has_new_leader || coding.has_news() || link_checks_.has_news() ||
             has_own_messages());
    while (!parked_.empty() && context.now >= parked_.front().expires) parked_.pop_front();
    return due_ = parked_.empty() ? next : std::min(next, parked_.front().expires);
  }

  [[nodiscard]] Stats stats() const {
    Stats stats = context.stats;
    stats.memory_budget = context.settings.memory_budget;
    stats.epoch = context.view->epoch();
    stats.events.assign(context.events.begin(), context.events.end());
    stats.saves = context.host.save_stats();
    ranges.add_to(stats);
    origin_.add_to(stats);
    return stats;
  }

  Context context;
  Router router;
  Membership membership;
  RankTransferHost transfer_host;
  BlockSender sender;
  BlockReceiver receiver;
  Replier replier;
  Coding coding;
  Ranges ranges;

 private:
  // A message from a view that this rank has yet to get, or for a range that it is about to lead.
  struct Parked {
    Member from;
    Envelope envelope;
    Time expires;
  };

  [[nodiscard]] Time now() const override { return context.now; }
  [[nodiscard]] bool is_up(Rank rank) const override { return context.view->is_up(rank); }
  [[nodiscard]] bool is_linked(Rank rank) const override { return context.is_linked(rank); }
  void send_routing(Rank to, RoutingMessage message) override {
    context.send(to, std::move(message));
  }

  [[nodiscard]] bool is_rank(Rank rank) const { return rank.value < context.layout().size(); }

  void repeat_pieces(Member peer) {
    sender.on_link_lost(peer);
    receiver.on_link_lost(peer);
  }
  void repeat_messages(Member peer) {
    ranges.on_link_lost(peer);
    relay_.on_link_lost(peer);
    replier.on_link_lost(peer);
    origin_.on_link_lost(peer);
  }

  // A stranded rank answers no round, so its board shows an era that no rank has.
  void post_era() {
    Board* board = context.host.own_board();
    if (board != nullptr)
      board->post(context.stranded ? Era{UINT32_MAX} : context.view->epoch().era);
  }

  void on_view(const ViewNews& news) {
    post_era();
    view_changed_ = true;
    context.precedence.on_view(context.now);
    link_checks_.on_view(news);
    const auto is_down = [&](Member peer) {
      return std::ranges::count(news.down, peer.rank) > 0 || !context.view->is_current(peer);
    };
    sender.on_down(is_down);
    ranges.on_view(news);
    receiver.on_down(is_down);
    origin_.on_view(news);
    relay_.on_view(news);
    take_parked();
  }

  void take_parked() {
    for (Parked& parked : std::exchange(parked_, {})) {
      dispatch(parked.from, std::move(parked.envelope));
    }
  }

  [[nodiscard]] bool has_own_messages() {
    return !origin_.own.empty() || !ranges.requeued().empty() || !origin_.own_walks.empty() ||
           !replier.own.empty();
  }

  void deliver_own() {
    for (CodingMessage& message : coding.take_own()) ranges.on(context.self, std::move(message));
    while (has_own_messages()) {
      for (Walk& walk : origin_.own_walks) walker_.visit(std::move(walk));
      origin_.own_walks.clear();
      for (Request& request : std::exchange(origin_.own, {})) serve(std::move(request));
      for (Request& request : std::exchange(ranges.requeued(), {})) serve(std::move(request));
      for (Reply& reply : std::exchange(replier.own, {})) handle({}, {}, std::move(reply));
    }
  }

  void park(Member from, Epoch epoch, Message&& message) {
    context.count("message_parked");
    if (parked_.size() >= kMaxParked) return;
    parked_.push_back({from, {epoch, std::move(message)}, context.now + kParkedLife});
  }

  void take(Member from, Envelope&& envelope) {
    if (auto* request = std::get_if<Request>(&envelope.message)) {
      request->note_arrival(context.now);
    }
    dispatch(from, std::move(envelope));
  }

  void dispatch(Member from, Envelope&& envelope) {
    const View& view = *context.view;
    if (envelope.epoch.era != view.epoch().era || context.stranded) [[unlikely]] {
      // Generations and incarnations mean nothing between views of which one may be abandoned.
      if (!crosses_eras(envelope.message)) {
        if (context.stranded || view.has_abandoned(envelope.epoch)) return;
        if (envelope.epoch > view.epoch()) {
          return park(from, envelope.epoch, std::move(envelope.message));
        }
      }
    }
    std::visit([&](auto& message) { handle(from, envelope.epoch, std::move(message)); },
               envelope.message);
  }

  void handle(Member from, Epoch /*epoch*/, LinkProbe&& probe) {
    link_checks_.on(from, from, std::move(probe));
  }
  // The flush that follows reads the boards.
  static void handle(Member /*from*/, Epoch /*epoch*/, TurnHasCome&& /*news*/) {}
  void handle(Member hop, Epoch /*epoch*/, Forwarded&& forwarded) {
    const Member from = forwarded.from;
    if (!is_rank(from.rank) || !is_rank(forwarded.to.rank)) return;
    if (forwarded.to != context.self) return link_checks_.pass_on(hop, std::move(forwarded));
    membership.on_heard_by_hop(from, forwarded.epoch);
    if (auto* probe = std::get_if<LinkProbe>(&forwarded.message)) {
      link_checks_.on(from, hop, std::move(*probe));
    } else if (const auto* taken = std::get_if<DetourTaken>(&forwarded.message)) {
      link_checks_.on(from, hop, *taken);
    } else if (const auto* ask = std::get_if<DialBack>(&forwarded.message)) {
      link_checks_.on(from, *ask);
    } else if (auto message = repacked<Message>(std::move(forwarded.message))) {
      Detours::Link& link = context.detours.note(from, context.now);
      link.heard = context.now;
      if (way_round(*message) == WayRound::kComplaint) link.carries_rounds = true;
      take(from, {forwarded.epoch, std::move(*message)});
    }
  }
  void handle(Member from, Epoch epoch, MembershipMessage&& message) {
    membership.on_message(from, epoch, std::move(message));
  }
  void handle(Member from, Epoch /*epoch*/, RoutingMessage&& message) {
    router.on_message(from.rank, message);
  }
  void handle(Member from, Epoch epoch, Reply&& reply) {
    if (!is_rank(reply.path.origin.rank)) return;
    const bool is_own = reply.path.origin == context.self && reply.path.hops.empty();
    if (reply.block && (is_own || (reply.is_carried && reply.block->source != context.self))) {
      const Member source = reply.block->source;
      if (!is_rank(source.rank)) return;
      if (source.incarnation > context.view->state(source.rank).incarnation) {
        return park(from, epoch, std::move(reply));
      }
      if (is_own) return downloads_.pull(std::move(reply));
      return arrivals_.pull_for_reader(std::move(reply));
    }
    if (is_own && reply.outcome.value.is_head()) return downloads_.gather(std::move(reply));
    if (reply.outcome.value.is_refused()) {
      context.count("answer_without_memory");
      reply.outcome = {Status::kUnavailable};
    }
    if (is_own && Surveyor::has_asked(reply.path.number)) return surveyor_.on(reply);
    relay_.on(std::move(reply));
  }

  // A keeper frees nothing on the word of a view that it lacks, so a recovery learns of that view.
  void handle(Member from, Epoch epoch, CodingMessage&& message) {
    if (is_stranger(from) ||
        (epoch > context.view->epoch() && std::holds_alternative<Drop>(message))) {
      return park(from, epoch, std::move(message));
    }
    ranges.on(from, std::move(message));
  }

  void handle(Member from, Epoch epoch, TransferMessage&& message) {
    if (from.incarnation > context.view->state(from.rank).incarnation) {
      park(from, epoch, std::move(message));
    } else if (coding.take(from, message)) {
      return;
    } else if (auto* offer = std::get_if<Offer>(&message)) {
      if (auto* request = std::get_if<Request>(&offer->carrier)) {
        // The primary of a later view could not pass the value on while it arrives.
        if (epoch > context.view->epoch() ||
            (request->target == context.self.rank && ranges.is_too_early(*request))) {
          return park(from, epoch, std::move(message));
        }
        request->note_arrival(context.now);
      }
      arrivals_.pull_carried(from, epoch, std::move(*offer));
    } else if (const auto* pull = std::get_if<Pull>(&message)) {
      sender.on(from, *pull);
      if (pull->bytes == 0) receiver.review(pull->block);
    } else if (const auto* piece = std::get_if<Piece>(&message)) {
      receiver.on(from, *piece);
    } else if (const auto* ready = std::get_if<Ready>(&message)) {
      receiver.on(from, *ready);
    } else {
      sender.on(from, std::get<Release>(message));
    }
  }

  void handle(Member from, Epoch epoch, Request&& request) {
    const Member origin = request.path.origin;
    if (!is_rank(request.target) || !is_rank(Rank{request.range.value}) || !is_rank(origin.rank)) {
      return;
    }
    const View& view = *context.view;
    const bool is_target = request.target == context.self.rank;
    if (request.op == Op::kGet && router.hops() > 1 &&
        crowds_.note_read(request.key, is_target, context.now) &&
        request.path.sharing == Sharing::kAllowed) {
      request.path.sharing = Sharing::kCrowded;
    }
    if (origin.incarnation > view.state(origin.rank).incarnation ||
        (is_target && request.generation > view.range(request.range).generation)) {
      park(from, epoch, std::move(request));
    } else if (is_target) {
      serve(std::move(request));
    } else {
      relay_.forward(std::move(request));
    }
  }

  void handle(Member from, Epoch epoch, Walk&& walk) {
    const Member origin = walk.origin;
    if (!is_rank(walk.entry) || !is_rank(Rank{walk.term.range.value}) || !is_rank(origin.rank)) {
      return;
    }
    const View& view = *context.view;
    if (origin.incarnation > view.state(origin.rank).incarnation ||
        walk.term.generation > view.range(walk.term.range).generation) {
      return park(from, epoch, std::move(walk));
    }
    if (from == origin && walk.entry == context.self.rank) {
      walk.is_crowded = crowds_.note_read(walk.key, /*is_primary=*/false, context.now);
    }
    const Layout& layout = view.layout();
    const bool is_handed_back =
        walk.answer && layout.node_of(from.rank) == layout.node_of(context.self.rank);
    walker_.visit(std::move(walk), is_handed_back);
  }

  // A range forgets a rank's writes when it sees one from the rank's next process. It must not do
  // so on the word of a view that a recovery may yet abandon.
  [[nodiscard]] bool is_stranger(Member writer) const {
    if (writer.rank == kRewriter) return false;
    const Rank rank = rank_behind(writer.rank, context.layout().size());
    return is_rank(rank) && writer.incarnation > context.view->state(rank).incarnation;
  }
  [[nodiscard]] bool names_stranger(const Append& append) const {
    return std::ranges::any_of(append.entries,
                               [&](const Entry& entry) { return is_stranger(entry.id.origin); });
  }
  [[nodiscard]] bool names_stranger(const CopyPage& page) const {
    return std::ranges::any_of(page.records,
                               [&](const OriginImage& each) { return is_stranger(each.origin); });
  }
  static bool names_stranger(const auto& /*message*/) { return false; }

  // A round that another follower has passed on must also pass every check as the primary's own.
  void handle(Member from, Epoch epoch, Append&& append) {
    if (const std::optional<Chain>& chain = append.chain; chain && chain->primary != from) {
      const auto [primary, began_in] = std::pair(chain->primary, chain->epoch);
      if (is_rank(primary.rank)) dispatch(primary, {began_in, std::move(append)});
    } else {
      handle<Append>(from, epoch, std::move(append));
    }
  }

  void handle(Member from, Epoch epoch, LineupMessage&& message) {
    std::visit([&](auto& each) { handle(from, epoch, std::move(each)); }, message);
  }

  // Between a primary and a follower. Only the range's current generation is heard.
  template <class RangeMessage>
  void handle(Member from, Epoch epoch, RangeMessage message) {
    if (!is_rank(Rank{message.term.range.value})) return;
    const Generation current = context.view->range(message.term.range).generation;
    if (message.term.generation > current ||
        (epoch > context.view->epoch() && names_stranger(message))) {
      park(from, epoch, std::move(message));
    } else if (message.term.generation == current) {
      const std::optional<Member> leader = context.view->leader(message.term);
      // A write has only one value, so it does not matter who passes that on.
      const bool is_from_anyone = OneOf<RangeMessage, Stage, Doubting, SignOfLife>;
      if (!leader || message.term.ballot > kLastBallot ||
          (!is_from_anyone && leader != from && leader != context.self)) {
        return context.count("false_primary_refused");
      }
      ranges.on(from, std::move(message));
    } else {
      context.count("old_generation_refused");
      membership.inform(from, epoch);
    }
  }

  void serve(Request&& request) {
    replier.note_epoch(request.epoch);
    if (ranges.is_too_early(request)) {
      park(context.self, context.view->epoch(), std::move(request));
    } else if (request.op == Op::kStats) {
      replier.answer(std::move(request.path), {.value = encode_value(stats())});
    } else if (request.op == Op::kSurvey) {
      surveyor_.on(std::move(request));
    } else if (request.op == Op::kGuest) {
      const bool has_vanished = context.host.has_guest_vanished(request.argument);
      replier.answer(std::move(request.path), {.number = has_vanished ? 1 : 0});
    } else if (request.op == Op::kLocate) {
      Location location = decode_value<Location>(request.value).value_or(Location{});
      location.head = ranges.head_of(location.key);
      location.route = {request.path.origin.rank};
      std::ranges::copy(request.path.hops, std::back_inserter(location.route));
      if (location.route.back() != context.self.rank) location.route.push_back(context.self.rank);
      replier.answer(std::move(request.path), {.value = encode_value(location)});
    } else if (request.op <= Op::kSnapshot) {
      if (names_key(request.op) && !request.is_upload()) ++context.stats.served;
      ranges.on(std::move(request));
    }
  }

  // Looks the range up, and then sends a request to its primary to see which way it goes.
  void locate(CallId id, const std::string& key, Time began) {
    const RangeId range = context.layout().range_of(key);
    router.lookup(context.layout().id_of(range), [=, this](const auto& closest) {
      const RangeState& state = context.view->range(range);
      const Location location{range, state.generation, {state.holders.begin(), state.holders.end()},
                              {},    closest,          key};
      const Rank target = context.view->primary(range).value_or(context.self).rank;
      origin_.submit(
          id, {.op = Op::kLocate, .value = encode_value(location), .target = target.value}, began);
    });
  }

  LinkChecks link_checks_{context, router, [this](Member peer) {
                            repeat_pieces(peer);
                            repeat_messages(peer);
                          }};
  Origin origin_;
  Relay relay_;
  Surveyor surveyor_{context, router, replier, [this] { return stats(); }};
  Walker walker_{context, ranges, replier};
  CrowdGauge crowds_;
  BlockArrivals arrivals_{
      context,
      receiver,
      sender,
      ranges,
      replier,
      [this](Member from, Envelope&& envelope) { dispatch(from, std::move(envelope)); },
      [this](Reply&& reply) { handle({}, {}, std::move(reply)); }};
  BlockDownloads downloads_{context, receiver, coding, origin_,
                            [this](Reply&& reply) { handle({}, {}, std::move(reply)); }};
  std::deque<Parked> parked_;
  Time due_ = kNever;
  bool view_changed_ = false;
};

Peer::Peer(Member self, ViewPtr view, const Settings& settings, Host& host, Time now, uint64_t seed)
    : parts_(std::make_unique<Parts>(self, std::move(view), settings, host, now, seed)) {}
Peer::~Peer() = default;

void Peer::set_time(Time now) {
  Context& context = parts_->context;
  context.now = now;
  context.least_round_trip = context.host.least_round_trip();
}
void Peer::submit(CallId id, Call&& call, Duration waited) {
  parts_->submit(id, std::move(call), parts_->context.now - waited);
}
void Peer::cancel(CallId id) { parts_->cancel(id); }
void Peer::receive(Member from, Envelope&& envelope) { parts_->receive(from, std::move(envelope)); }
Value Peer::room_for(Member from, const Piece& piece) const {
  return parts_->receiver.room_for(from, piece);
}
void Peer::link_lost(Member peer, LinkLoss loss) { parts_->link_lost(peer, loss); }
Time Peer::flush() { return parts_->flush(); }

bool Peer::replaced() const { return parts_->context.replaced(); }
bool Peer::job_ended() const { return parts_->context.job_ended(); }
std::vector<Rank> Peer::dead_to_declare() const { return parts_->membership.dead_to_declare(); }
bool Peer::is_in_doubt() const { return parts_->membership.is_in_doubt(); }
void Peer::admit(const GuestLife& life) { parts_->membership.admit(life); }

void Peer::report(std::vector<ThinState> thin) { parts_->membership.report(std::move(thin)); }
void Peer::test_reach() { parts_->membership.test_reach(); }

bool Peer::hears_nobody() { return parts_->membership.hears_nobody(); }
Duration Peer::slack() const { return parts_->context.slack(); }
Time Peer::awake() const { return parts_->context.awake(); }
bool Peer::has_exited(Member who) const { return parts_->context.has_exited(who); }
const View& Peer::view() const { return *parts_->context.view; }
const ViewPtr& Peer::shared_view() const { return parts_->context.view; }
bool Peer::has_open_writes() const { return parts_->has_open_writes(); }
Intake Peer::intake() const { return parts_->intake(); }
Value Peer::value_of_failed_put(std::string_view key) const {
  return parts_->uploads().value_of_failed_put(key);
}
Stats Peer::stats() const { return parts_->stats(); }
MemoryAccount& Peer::memory() const { return parts_->context.memory; }
std::vector<Rank> Peer::neighbours() const { return parts_->router.neighbours(); }
const Keeper& Peer::keeper() const { return parts_->coding.keeper; }
const WholeBlocks& Peer::whole_blocks() const { return parts_->coding.whole_blocks; }
const Replica* Peer::replica(RangeId range) const { return parts_->ranges.replica(range); }
std::optional<Lineup> Peer::lineup_of(RangeId range) const {
  return parts_->ranges.lineup_of(range);
}
const Table* Peer::table(RangeId range) const {
  const Replica* found = replica(range);
  return found != nullptr ? &found->table : nullptr;
}

}  // namespace holdfast::core
