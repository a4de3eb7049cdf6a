#include "protocol/peer/block_arrivals.h"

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
                             const BlockSender& sender, Ranges& ranges, Replier& replier,
                             Dispatch dispatch, OnReply on_reply)
    : context_(context),
      receiver_(receiver),
      sender_(sender),
      ranges_(ranges),
      replier_(replier),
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

Time BlockArrivals::tick() {
  if (kept_.bytes() > 0 && context_.now >= count_kept_at_) {
    count_kept_at_ = context_.now + kSetbackPause;
    kept_.set(receiver_.kept_bytes());
  }
  return kNever;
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
  if (request != nullptr && ranges_.renew(*request, from, pull)) {
    return context_.send(from, Release{offer.handle.block, offer.handle.series, 1});
  }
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
                           .on_slow = [=, this] { report_arriving(from, *carrier); }});
}

// Without this word the primary would take the link that the value comes over for cut.
void BlockArrivals::report_arriving(Member from, const Carrier& carrier) const {
  const auto* stage = std::get_if<Stage>(&carrier);
  if (stage == nullptr || stage->term.range.value >= context_.layout().size()) return;
  const std::optional<Member> primary = context_.view->primary(stage->term.range);
  if (!primary || *primary == context_.self) return;
  const bool goes_round = from != *primary && context_.detours.leads_to(from);
  context_.send(*primary,
                Staged{stage->term, stage->id,
                       goes_round ? StageResult::kArrivingByDetour : StageResult::kArriving});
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
