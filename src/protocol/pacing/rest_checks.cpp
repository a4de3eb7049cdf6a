#include "protocol/pacing/rest_checks.h"

namespace holdfast::core {
namespace {

// No call has such a number. The bits below name the range, and whether its writes are meant.
constexpr uint64_t kCheckBit = uint64_t{1} << 63;

}  // namespace

// A check is a read of no key. As a wait, it also brings the rest that the followers ask for.
void RestChecks::send(std::vector<Request>& own) {
  const View& view = *context_.view;
  for (const auto& [range, is_write, bytes] : context_.precedence.take_checks()) {
    const std::optional<Member> primary = view.primary(range);
    if (!primary) continue;
    context_.count("rest_checked");
    Request request{.path = {context_.self, kCheckBit | uint64_t{range.value} << 1 | is_write},
                    .target = primary->rank,
                    .range = range,
                    .generation = view.range(range).generation,
                    .op = is_write ? Op::kWait : Op::kGet,
                    .expires = context_.now + kRestCheckPeriod,
                    .began = context_.now};
    request.path.sharing = Sharing::kAlone;
    request.note_departure(context_.now);
    if (*primary == context_.self) {
      own.push_back(std::move(request));
    } else {
      context_.send(router_.first_hop(primary->rank, 0), std::move(request));
    }
  }
}

bool RestChecks::on(const Reply& reply) {
  const uint64_t number = reply.path.number;
  if ((number & kCheckBit) == 0) return false;
  if (reply.verdict == Verdict::kAnswered) {
    const RangeId range{static_cast<uint32_t>(number >> 1)};
    context_.precedence.on_reply({range, (number & 1) != 0}, milliseconds(reply.path.rest_ms),
                                 context_.now);
  }
  return true;
}

}  // namespace holdfast::core
