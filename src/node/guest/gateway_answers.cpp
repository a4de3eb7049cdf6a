// How a gateway passes an outcome and its value back to a guest.
#include <algorithm>

#include "node/guest/gateway.h"

namespace holdfast::core {

void Gateway::on_outcome(const ClientPtr& guest, const Made& made, OfferedParts* parts,
                         Outcome&& outcome) {
  const uint64_t number = made.number;
  if (made.waits && guest->waits.erase(number) == 0) return;
  if (parts != nullptr && finish_parts(guest, number, *parts, outcome)) return;
  // A scan asks for many pages at once, so its guest must have counted each at about its size.
  if (const Value& page = outcome.value;
      made.op == Op::kScan && page.large() && page.size() > 2 * made.reserved) {
    return answer(guest, GuestOutcome{.number = number, .withheld_bytes = page.size()});
  }
  if ((made.op == Op::kGet || made.op == Op::kWait || made.op == Op::kScan) &&
      outcome.value.size() > 0) {
    return pass_value(guest, {number, std::move(outcome)}, made.reserved);
  }
  const Status status = outcome.status;
  // So that the link does not keep it for a repeat.
  if (status == Status::kOk && made.block.is_block()) made.block.note_stored();
  const bool is_stopped =
      made.is_repeated && guest->writes.erase(number) == 0 && status == Status::kUnknown;
  // The cause comes first, or the guest would take this for an outage.
  if (status == Status::kUnknown && job_ended_()) answer(guest, EndNotice{});
  answer(guest,
         GuestOutcome{.number = number, .outcome = std::move(outcome), .is_stopped = is_stopped});
}

bool Gateway::has_room_for(const Client& guest, uint64_t bytes, uint64_t reserved) const {
  return bytes <= reserved || (waiting_.empty() && guest.moving_bytes < kGuestAllowance &&
                               room_.admits(guest.sharer, bytes, machine_.room()));
}

void Gateway::pass_part(const ClientPtr& guest, uint64_t number, OfferedParts& parts,
                        const AnswerPart& part, uint64_t reserved) {
  if (!parts.has_begun()) {
    if (!OfferedParts::is_worth_offering(part) ||
        !has_room_for(*guest, part.whole_size, reserved)) {
      return;
    }
    if (part.whole_size > reserved) hold(*guest, number, part.whole_size - reserved);
  }
  note_transfers(guest);
  if (const std::optional<BlockHandle> handle = parts.advance(guest->link, part)) {
    answer(guest, GuestPart{number, part.whole_size, part.offset, *handle});
  }
}

// Returns whether the parts make up the outcome's value, and so the call has been answered.
bool Gateway::finish_parts(const ClientPtr& guest, uint64_t number, OfferedParts& parts,
                           Outcome& outcome) {
  if (!parts.has_begun()) return false;
  release(*guest, number);
  if (!parts.finish(guest->link, outcome.value)) return false;
  const Value value = std::exchange(outcome.value, {});
  hold(*guest, number, value.size());
  answer(guest,
         GuestOutcome{.number = number, .outcome = outcome, .digest_of_parts = value.digest()});
  return true;
}

// A read can be made again, so a value that there is no room for is not kept.
void Gateway::pass_value(const ClientPtr& guest, GuestOutcome&& reply, uint64_t reserved) {
  Value value = std::move(reply.outcome.value);
  guest->unread_bytes = std::min<uint64_t>(guest->unread_bytes, guest->connection->queued_bytes());
  const bool is_expected = !value.large() || (value.size() <= reserved && !value.is_block());
  if (is_expected && guest->unread_bytes < kGuestAllowance) {
    guest->unread_bytes += value.size();
    reply.outcome.value = std::move(value);
  } else if (value.large() && has_room_for(*guest, value.size(), reserved)) {
    hold(*guest, reply.number, value.size());
    reply.value = guest->link.offer(value);
    note_transfers(guest);
  } else {
    reply.withheld_bytes = value.size();
  }
  answer(guest, std::move(reply));
}

void Gateway::answer(const ClientPtr& guest, const Packet& packet) {
  if (is_out_() || !guest->connection->send(packet)) dismiss(guest);
}

}  // namespace holdfast::core
