#include "protocol/replication/coded_reads.h"

#include "protocol/membership/membership.h"
#include "wire/late_answer.h"

namespace holdfast::core {
namespace {

// A gather at the primary costs one more crossing of the network, which two readers do not repay.
constexpr uint32_t kReadsOfColdBlock = 2;
// The reads of a broadcast follow each other at least this closely.
constexpr Duration kGapInBroadcast = milliseconds(50);
constexpr size_t kMostCodedReads = size_t{1} << 16;

}  // namespace

// A block is hot if several read it at about the same time. But readers that gather a large one for
// themselves share many links, where its primary has one. So that takes several on one node, which
// can share a copy, or far more than it has data rows, or a broadcast.
//
// Only the second of those keeps a repeat at a primary that is short of processors. A few readers
// that it has failed would otherwise keep the block hot by their own tries, and all wait for it.
bool CodedReads::is_hot_after_read(const Head& head, const ReturnPath& path, bool is_here) {
  const Time now = services_.context.now;
  const bool is_repeat = path.coder == Coder::kOriginAgain;
  const bool is_counted = is_here || !is_repeat;
  if (now >= forget_readers_at_) {
    std::erase_if(reads_, [&](const auto& each) { return each.second.bytes.at(now) == 0; });
    forget_readers_at_ = now + kHalfLife;
  }
  const auto reads_by = [&](std::optional<NodeId> node) {
    RecentBytes& read = reads_[{head.name, node}].bytes;
    read.add(is_counted ? head.size : 0, now);
    return (read.at(now) + head.size / 2) / head.size;
  };
  const uint64_t of_node = reads_by(services_.context.layout().node_of(path.origin.rank));
  const uint64_t of_all = reads_by(std::nullopt);
  const uint64_t sources = head.fragment_bytes() > kMostLoggedBytes ? head.data_rows : 1;
  Reads& all = reads_[{head.name, std::nullopt}];
  if (now > all.last + kGapInBroadcast) all.in_a_row = 0;
  if (is_counted) {
    all.last = now;
    ++all.in_a_row;
  }
  if (of_all > sources * kReadsOfColdBlock) return true;
  if (is_repeat && services_.context.lateness.is_short_of_processors(now)) return false;
  const bool is_broadcast =
      all.in_a_row > kReadsOfColdBlock && !services_.coding.incoming_line.is_overloaded();
  return is_broadcast || of_node > kReadsOfColdBlock;
}

void CodedReads::say_unreadable(ReturnPath path, const std::optional<Head>& head) {
  services_.context.count("read_of_lost_block");
  services_.replier.answer(std::move(path), {.status = Status::kUnavailable,
                                             .is_lost = !head || stripes_.is_lost(*head)});
}

void CodedReads::answer(Read&& read, Outcome outcome) {
  const Context& context = services_.context;
  ReturnPath& path = read.path;
  const std::optional<Head> head = head_in(outcome.value);
  const bool is_only_here = head && stripes_.last_copy_of(*head) != nullptr;
  if (!head || (!is_only_here && stripes_.lacks_fragments(*head))) {
    return say_unreadable(std::move(path), head);
  }
  if (path.sharing == Sharing::kMerged) {
    return services_.replier.pass_back(
        {std::move(path), Verdict::kOversize, {.number = head->size}});
  }
  const bool is_repeat = path.coder == Coder::kOriginAgain;
  Gathers& gathers = services_.coding.gathers;
  const bool is_here = gathers.has(head->name);
  const bool is_hot = is_hot_after_read(*head, path, is_here);
  const bool is_better_here =
      is_only_here || (is_hot && (is_here || (!is_repeat && gathers.has_room_for(head->size))));
  if (path.coder == Coder::kPrimary || path.origin == context.self || is_better_here ||
      !services_.coding.suits(path.origin, head->fragment_bytes())) {
    return gather(std::move(read), head, is_hot);
  }
  context.count("gather_by_reader");
  stripes_.lend(*head);
  path.credit = 0;  // A head is welcome whatever size the reader expected.
  services_.replier.answer(std::move(path), std::move(outcome));
}

void CodedReads::gather(Read&& read, const std::optional<Head>& head, bool is_hot) {
  const Time now = services_.context.now;
  if (pending_.size() >= kMostCodedReads) {
    return services_.replier.pass_back({std::move(read.path), Verdict::kRefused});
  }
  if (const Value* last_copy = head ? stripes_.last_copy_of(*head) : nullptr) {
    return read.finish(std::move(read.path), *last_copy);
  }
  if (!head || stripes_.lacks_fragments(*head)) return say_unreadable(std::move(read.path), head);
  Pending pending{std::move(read)};
  // An origin that has longer asks again by then, and its next attempt shares the gather.
  const Time latest = now + 2 * kCallDeadline;
  pending.ends_call = pending.expires < latest;
  pending.expires = std::min(pending.expires, latest) - kSetbackPause;
  pending.complain_at = now + kHoldUp;
  pending.gather =
      services_.coding.gathers.begin(*head, Gather::Purpose::kPrimary, pending.expires, is_hot);
  pending.hold = stripes_.hold(*head);
  if (try_to_finish(pending)) return;
  services_.context.count("gather_by_primary");
  // The origin and the hops must not take the gather's time for a queue in the network.
  services_.replier.pass_back({pending.path, Verdict::kHeld});
  pending_.push_back(std::move(pending));
}

// Only the next attempt can be told that a block is lost, as that needs a later round.
bool CodedReads::try_to_finish(Pending& pending) {
  using enum Gather::State;
  const Gather& gather = *pending.gather;
  const Gather::State state = gather.state();
  const bool is_late =
      state == kTooLate || (state == kUnderWay && services_.context.now >= pending.expires);
  if (is_late || state == kFailed) {
    stripes_.on_denied(gather.head(), gather.denied());
    if (is_late && pending.ends_call) {
      services_.replier.answer(std::move(pending.path), late_answer(gather.head().size));
    } else {
      services_.replier.pass_back({std::move(pending.path), Verdict::kRefused});
    }
    return true;
  }
  if (state == kUnderWay) return false;
  if (gather.block().is_refused()) {
    services_.replier.answer(std::move(pending.path), {Status::kUnavailable});
  } else {
    pending.finish(std::move(pending.path), gather.block());
  }
  return true;
}

// A keeper that blocks a read is treated as a follower that blocks a write: if the link to it is
// cut, one of its ends is suspended.
void CodedReads::complain_if_blocked(Pending& pending) {
  const Time now = services_.context.now;
  if (now < pending.complain_at) return;
  pending.complain_at = now + kHoldUp;
  for (const Member keeper : pending.gather->unreached_keepers()) {
    services_.membership.complain(keeper);
  }
}

void CodedReads::refuse_all() {
  for (Pending& pending : std::exchange(pending_, {})) {
    services_.replier.pass_back({std::move(pending.path), Verdict::kRefused});
  }
}

Time CodedReads::tick() {
  Time next = kNever;
  pending_.remove_if([&](Pending& pending) {
    if (try_to_finish(pending)) return true;
    complain_if_blocked(pending);
    next = std::min({next, pending.expires, pending.complain_at});
    return false;
  });
  return next;
}

}  // namespace holdfast::core
