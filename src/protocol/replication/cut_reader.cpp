#include "protocol/replication/cut_reader.h"

#include "protocol/replication/reads.h"

namespace holdfast::core {

void CutReader::on(Request&& request) {
  if (request.op == Op::kExport) services_.context.count("cut_read_by_former_primary");
  Outcome outcome =
      (request.op == Op::kExport ? read_page : read_block)(services_, replica_, request);
  const std::optional<Head> head = head_in(outcome.value);
  if (!head) {
    if (outcome.value.is_head()) outcome = {Status::kConflict};
    return services_.replier.answer(std::move(request.path), std::move(outcome));
  }
  request.expires = std::min(request.expires, services_.context.now + kCallDeadline);
  auto gather = services_.coding.gathers.begin(*head, Gather::Purpose::kPrimary, request.expires);
  Read read{std::move(request), outcome.version, std::move(gather)};
  if (!try_to_answer(read)) reads_.push_back(std::move(read));
}

bool CutReader::try_to_answer(Read& read) {
  const auto answer = [&](Outcome outcome) {
    services_.replier.answer(std::move(read.request.path), std::move(outcome));
    return true;
  };
  const Gather& gather = *read.gather;
  // Only the primary can rebuild a block or call it lost, so a new cut must be taken there.
  if (gather.state() == Gather::State::kFailed) return answer({Status::kConflict});
  if (gather.state() != Gather::State::kWhole) {
    return services_.context.now >= read.request.expires && answer({Status::kUnavailable});
  }
  if (gather.block().is_refused()) return answer({Status::kUnavailable});
  return answer({.version = read.cut, .value = gather.block()});
}

Time CutReader::tick() {
  reads_.remove_if([&](Read& read) { return try_to_answer(read); });
  Time next = kNever;
  for (const Read& read : reads_) next = std::min(next, read.request.expires);
  if (replica_.cuts.is_idle()) return next;
  const Context& context = services_.context;
  if (context.memory.holds_too_much()) replica_.cuts.give_way(context.now, services_.cuts_read_at);
  return std::min(next, replica_.cuts.tick(context.now, services_.spare_memory().critical));
}

}  // namespace holdfast::core
