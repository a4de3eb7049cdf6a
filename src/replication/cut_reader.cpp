#include "replication/cut_reader.h"

#include "replication/reads.h"

namespace holdfast::core {

void CutReader::on(Request&& request) {
  Outcome outcome = read_page(services_, replica_, request);
  std::optional<Page> page = decode_value<Page>(outcome.value);
  if (!page) return services_.replier.answer(std::move(request.path), std::move(outcome));
  request.expires = std::min(request.expires, services_.context.now + kCallDeadline);
  Read read{std::move(request), std::move(*page), outcome.version};
  for (const Item& item : read.page.items) {
    if (!item.value.is_head()) continue;
    const std::optional<Head> head = head_in(item.value);
    if (!head) return services_.replier.answer(std::move(read.request.path), {Status::kConflict});
    read.gathers.push_back(
        services_.coding.gathers.begin(*head, Gather::Purpose::kPrimary, read.request.expires));
  }
  if (!try_to_answer(read)) reads_.push_back(std::move(read));
}

bool CutReader::try_to_answer(Read& read) {
  const auto answer = [&](Outcome outcome) {
    services_.replier.answer(std::move(read.request.path), std::move(outcome));
    return true;
  };
  bool is_whole = true;
  for (const auto& gather : read.gathers) {
    // Only the primary can rebuild a block or call it lost, so a new cut must be taken there.
    if (gather->state() == Gather::State::kFailed) return answer({Status::kConflict});
    is_whole = is_whole && gather->state() == Gather::State::kWhole;
  }
  if (!is_whole) {
    return services_.context.now >= read.request.expires && answer({Status::kUnavailable});
  }
  auto gather = read.gathers.begin();
  for (Item& item : read.page.items) {
    if (item.value.is_head()) item.value = (*gather++)->block();
    if (item.value.is_refused()) return answer({Status::kUnavailable});
  }
  services_.context.count("cut_read_by_former_primary");
  return answer(outcome_with(read.page, read.cut));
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
