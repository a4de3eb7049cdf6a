// How the origin sends uploads and their commits. BlockUploads decides when.
#include "protocol/peer/origin.h"

namespace holdfast::core {
namespace {

// From the origin to the primary and back, and the primary's round.
constexpr int kRoundTripsOfCommit = 2;

}  // namespace

Intake Origin::intake() const {
  Intake intake = gate_.intake();
  intake.turns_blocks_away = uploads_.line().is_overloaded();
  intake.has_waiting_block = uploads_.line().is_backed_up();
  return intake;
}

void Origin::await_upload(uint64_t number, Pending&& pending) {
  pending.state = State::kUploading;
  pending.upload = uploads_.add(
      pending.call,
      {number, pending.range, pending.began - pending.waited_before, pending.deadline});
  note_number(number, pending);
  unsent_.emplace(number, std::move(pending));
}

uint64_t Origin::begin_transfer(BlockUploads::Id id, const Call& put, RangeId range, Time since,
                                Time until) {
  const uint64_t number = draw_number();
  Pending pending{0, {put.op, put.key, put.value, put.argument}, range, since, until};
  pending.upload = id;
  pending.transfer = number;
  pending.is_transfer = true;
  start(number, std::move(pending), {});
  return number;
}

void Origin::renew_transfer(uint64_t transfer, Time until) {
  Pending& pending = sent_.at(transfer);
  pending.deadline = until;
  due_at_ = std::min(due_at_, until);
  send(transfer, pending);
}

// The primary would drop the upload by itself, but may need its room sooner. So it is told once.
void Origin::end_transfer(uint64_t transfer, bool was_committed) {
  Pending& pending = sent_.at(transfer);
  if (!was_committed) {
    context_.count("upload_dropped");
    withdraw_transfer(pending);
    pending.call = {.op = Op::kSettle};
    if (!context_.closed()) send(transfer, pending);
  }
  finish(transfer, {});
}

// The value of a complete upload may be in this rank's own table by now, and on offer to readers.
void Origin::withdraw_transfer(Pending& pending) {
  if (pending.is_block() && pending.state != State::kStreaming)
    blocks_.withdraw(pending.call.value);
  pending.has_left.reset();
}

void Origin::on_uploaded(Pending& pending) {
  if (!pending.is_transfer) return;
  pending.state = State::kStreaming;
  pending.retry_at = kNever;
  uploads_.on_uploaded(pending.upload);
}

// A commit passes the gate, as its upload has waited in the node's line.
bool Origin::commit(uint64_t number, uint64_t transfer) {
  Pending& pending = unsent_.at(number);
  const Duration way = context_.slack() + 2 * context_.lateness.when_busy(context_.now);
  const Duration needs = std::min({kMostQueueDelay + slack_for(kRoundTripsOfCommit, way),
                                   2 * kWayBack, (pending.deadline - pending.began) / 2});
  if (context_.now + needs > give_up_at(pending)) return false;
  pending.transfer = transfer;
  start(draw_number(), std::move(unsent_.extract(number).mapped()), {});
  return true;
}

}  // namespace holdfast::core
