#include "peer/block_arrivals.h"

#include "wire/late_answer.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kMostCarriedBytes = uint64_t{32} << 20;

BlockReceiver::Priority priority_of(const Carrier& carrier, Time deadline) {
  using enum BlockReceiver::Priority;
  if (const auto* page = std::get_if<CopyPage>(&carrier))
    return page->is_urgent ? kUrgentCopy : kCopy;
  if (std::holds_alternative<Request>(carrier)) return kNew;
  return deadline == kNever ? kUrgent : kUnderWay;  // The log waits for one with no deadline.
}

}  // namespace

BlockArrivals::BlockArrivals(const Context& context, BlockReceiver& receiver,
                             const BlockSender& sender, Gathers& gathers, Ranges& ranges,
                             Replier& replier, Origin& origin, Dispatch dispatch, OnReply on_reply)
    : context_(context),
      receiver_(receiver),
      sender_(sender),
      gathers_(gathers),
      ranges_(ranges),
      replier_(replier),
      origin_(origin),
      dispatch_(std::move(dispatch)),
      on_reply_(std::move(on_reply)) {
  receiver.set_room_to_keep([this] { return room_to_keep(); });
}

// KeptBlocks adds the least that caches may have.
uint64_t BlockArrivals::room_to_keep() {
  kept_.set(receiver_.kept_bytes());
  return left_of(kept_.limit(), MemoryAccount::kLeastCachedBytes);
}

// A hop only passes a write's value on.
bool BlockArrivals::is_write_here(const Carrier& carrier) const {
  const auto* request = std::get_if<Request>(&carrier);
  return request != nullptr ? request->target == context_.self.rank
                            : std::holds_alternative<Stage>(carrier);
}

// A wait may time out at any moment of the transfer. That is no error, and no sign of overload.
Time BlockArrivals::deadline_of_answer(uint64_t number) const {
  return std::max(origin_.deadline_of(number),
                  origin_.is_lasting_wait(number) ? context_.now + kCallDeadline : Time::min());
}

void BlockArrivals::gather_answer(Reply&& reply) {
  const uint64_t number = reply.path.number;
  const std::optional<Head> head = head_in(reply.outcome.value);
  if (!head || context_.now >= origin_.deadline_of(number) || gatherings_.contains(number)) return;
  origin_.on_offered(number);
  gatherings_[number] = {std::move(reply), gathers_.begin(*head, Gather::Purpose::kReader,
                                                          deadline_of_answer(number))};
  gatherings_[number].gather->watch([=, this](const auto& part) { origin_.on_part(number, part); });
}

// After a failure the call is sent again at once, for the primary to gather. A keeper that denies
// having its fragment only shows that the key was overwritten.
Reply BlockArrivals::ending_of(Gathering&& gathering) const {
  auto& [reply, gather] = gathering;
  const uint32_t size = gather->head().size;
  if (gather->state() == Gather::State::kWhole) {
    reply.outcome.value = gather->block();
  } else if (gather->state() == Gather::State::kTooLate &&
             !origin_.is_lasting_wait(reply.path.number)) {
    reply.outcome = late_answer(size);
  } else {
    if (gather->denied().size() == 0) context_.keepers_missed_at = context_.now;
    reply.verdict = Verdict::kOversize;
    reply.outcome = {.number = size};
  }
  return std::move(reply);
}

Time BlockArrivals::tick() {
  if (kept_.bytes() > 0 && context_.now >= count_kept_at_) {
    count_kept_at_ = context_.now + kSetbackPause;
    kept_.set(receiver_.kept_bytes());
  }
  std::vector<Reply> ended;
  for (auto each = gatherings_.begin(); each != gatherings_.end();) {
    const bool has_ended = each->second.gather->state() != Gather::State::kUnderWay;
    if (has_ended) ended.push_back(ending_of(std::move(each->second)));
    const bool is_over = has_ended || origin_.deadline_of(each->first) == Time::min();
    each = is_over ? gatherings_.erase(each) : std::next(each);
  }
  for (Reply& reply : ended) on_reply_(std::move(reply));
  return kNever;
}

void BlockArrivals::pull_answer(Reply&& reply) {
  const BlockHandle block = *std::exchange(reply.block, {});
  const uint64_t number = reply.path.number;
  const bool is_lasting = origin_.is_lasting_wait(number);
  const Time deadline = deadline_of_answer(number);
  const auto on_arrival = [=, this, reply = std::move(reply)](const Value& value, Arrival how) {
    if (how == Arrival::kBegun) return;
    Reply whole = reply;
    if (how == Arrival::kWhole) {
      whole.outcome.value = value;
    } else if (how == Arrival::kTooLate && !is_lasting) {
      whole.outcome = late_answer(block.size);
      context_.detours.late = block.source;
    } else {
      // Another reader's failure is no reason to pause before asking again.
      whole.verdict = block.is_referral() ? Verdict::kOversize : Verdict::kRefused;
      whole.outcome = {.number = block.size};
    }
    on_reply_(std::move(whole));
  };
  if (!context_.view->is_current(block.source) ||
      (block.is_referral() && !context_.view->is_up(block.source))) {
    return on_arrival({}, Arrival::kLost);
  }
  const auto on_progress = [=, this](const Value& value, uint32_t received) {
    origin_.on_part(number, {block.size, value.digest(), 0, value, received});
  };
  origin_.on_offered(number);
  receiver_.fetch(block,
                  {.deadline = deadline,
                   .may_resume = true,
                   .is_wanted = [=, this] { return context_.now < origin_.deadline_of(number); },
                   .on_arrival = on_arrival,
                   .on_progress = on_progress});
}

// Once the reader has the offer, the sender of blocks tells it of any loss.
void BlockArrivals::pull_for_reader(Reply&& reply) {
  const BlockHandle block = *std::exchange(reply.block, {});
  const auto is_passed_on = std::make_shared<bool>(false);
  // Two hops could each be full of blocks for the other, so none waits for room for good.
  const auto is_wanted = [=, this, until = context_.now + kPromisedBound] {
    return *is_passed_on ? sender_.is_awaited(block.block) : context_.now < until;
  };
  const auto on_arrival = [this, reply = std::move(reply), block, is_passed_on](const Value& value,
                                                                                Arrival how) {
    if (std::exchange(*is_passed_on, true)) return;
    Reply onward = reply;
    if (how == Arrival::kBegun) {
      replier_.offer_back(onward, value);
      carried_[block.block] = block.size;
    } else {
      onward = {reply.path, Verdict::kRefused};
    }
    on_reply_(std::move(onward));
  };
  receiver_.fetch(block, {.is_wanted = is_wanted,
                          .has_room = [=, this] { return may_carry(block); },
                          .on_arrival = on_arrival});
}

// A block stays here until its reader, which may be slow, has all of it. Any size fits alone.
bool BlockArrivals::may_carry(const BlockHandle& block) {
  absl::erase_if(carried_, [&](const auto& each) { return !sender_.is_awaited(each.first); });
  uint64_t bytes = block.size;
  for (const auto& [id, size] : carried_) bytes += id == block.block ? 0 : size;
  return bytes == block.size || bytes <= kMostCarriedBytes;
}

void BlockArrivals::pull_carried(Member from, Epoch epoch, Offer&& offer) {
  if (payload_of(offer.carrier) == nullptr || offer.handle.source != from) return;
  if (!context_.view->is_current(from)) return;  // Nothing is sent to a replaced process.
  const Time deadline = offer.time_left.from(context_.now);
  const BlockRoom::Ticket room = ask_for_room(offer);
  const auto carrier = std::make_shared<const Carrier>(std::move(offer.carrier));
  const std::function<void()> pull = [=, this, handle = offer.handle] {
    fetch_carried(from, epoch, handle, carrier, deadline, room);
  };
  const auto* request = std::get_if<Request>(carrier.get());
  if (request == nullptr || !ranges_.leave_at_origin(*request, offer.handle, pull)) pull();
}

void BlockArrivals::fetch_carried(Member from, Epoch epoch, const BlockHandle& handle,
                                  const std::shared_ptr<const Carrier>& carrier, Time deadline,
                                  const BlockRoom::Ticket& room) {
  const auto on_arrival = [=, this](const Value& value, Arrival how) {
    Carrier filled = *carrier;
    *payload_of(filled) = value;
    if (auto* stage = std::get_if<Stage>(&filled))
      stage->time_left = TimeLeft::until(deadline, context_.now);
    on_carried(from, epoch, std::move(filled), how);
  };
  const auto is_wanted = [=, this] {
    return !(room && room->is_recalled) && ranges_.wants(*carrier);
  };
  std::function<bool()> has_room;
  if (room) has_room = [room] { return room->is_granted; };
  receiver_.fetch(handle, {.priority = priority_of(*carrier, deadline),
                           .deadline = deadline,
                           .is_write = is_write_here(*carrier),
                           .is_wanted = is_wanted,
                           .has_room = std::move(has_room),
                           .on_arrival = on_arrival,
                           .on_slow = [=, this] { report_arriving(*carrier); }});
}

// Without this word the primary would take the link that the value comes over for cut.
void BlockArrivals::report_arriving(const Carrier& carrier) const {
  const auto* stage = std::get_if<Stage>(&carrier);
  if (stage == nullptr || stage->term.range.value >= context_.layout().size()) return;
  const std::optional<Member> primary = context_.view->primary(stage->term.range);
  if (!primary || *primary == context_.self) return;
  context_.send(*primary, Staged{stage->term, stage->id, StageResult::kArriving});
}

// A staged value has its room from the primary, and a learner has made room for its whole copy.
BlockRoom::Ticket BlockArrivals::ask_for_room(Offer& offer) {
  auto* request = std::get_if<Request>(&offer.carrier);
  if (request == nullptr)
    return std::make_shared<BlockRoom::Place>(BlockRoom::Place{.is_granted = true});
  BlockRoom::Ticket ticket = ranges_.ask_for_room(*request, offer.handle.size);
  request->room = ticket;
  return ticket;
}

void BlockArrivals::on_carried(Member from, Epoch epoch, Carrier&& carrier, Arrival arrival) {
  if (arrival == Arrival::kWhole) {
    return std::visit(
        [&](auto& message) {
          dispatch_(from, {epoch, std::move(message)});
        },
        carrier);
  }
  if (epoch.era != context_.view->epoch().era) return;
  const bool is_lost = arrival == Arrival::kLost;
  if (arrival == Arrival::kBegun) return ranges_.on_filling(carrier);
  ranges_.on_missed(carrier, is_lost);
  auto* request = std::get_if<Request>(&carrier);
  if (request == nullptr || request->path.origin.rank.value >= context_.layout().size()) return;
  if (is_lost) return replier_.pass_back({std::move(request->path), Verdict::kRefused});
  request->cancel();
  dispatch_(from, {epoch, std::move(*request)});
}

}  // namespace holdfast::core
