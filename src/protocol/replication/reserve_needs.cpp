#include "protocol/replication/reserve_needs.h"

namespace holdfast::core {
namespace {

// A reserve gets no inventories, so only the fragments that the head is sure of count.
bool may_need_for_reads(const View& view, const Head& head, Member keeper) {
  const RowSet left =
      head.rows_where([&](uint32_t row) { return !view.is_gone(head.rows[row].keeper); });
  const RowSet within_reach = head.rows_where(
      [&](uint32_t row) { return head.sure.has(row) && view.is_up(head.rows[row].keeper); });
  return within_reach.size() < head.data_rows && left.size() >= head.data_rows &&
         std::ranges::count(head.rows, keeper, &Head::Fragment::keeper) > 0;
}

}  // namespace

void ask_reserves(const Services& services, NeedQuery query, NeedRelay relay) {
  const View& view = *services.context.view;
  // Reserves do not judge safety, so they never say that a keeper is of no use.
  if (relay.first <= view.lost_before(query.term.range))
    return services.coding.send(relay.asker, NeedAnswer{query, KeeperNeed::kForSafety});
  for (const Reserve& reserve : view.range(query.term.range).reserves) {
    if (!reserve.extends(relay.first) || !view.is_up(reserve.member)) continue;
    query.relay = NeedRelay{relay.asker, reserve.first};
    return services.coding.send(reserve.member, query);
  }
  services.coding.send(relay.asker, NeedAnswer{query, KeeperNeed::kUnknown});
}

// A reserve has applied its whole part of the log, so its tail does not matter.
void answer_as_reserve(const Services& services, const Replica& replica, const NeedQuery& query,
                       NeedRelay relay) {
  const View& view = *services.context.view;
  if (view.epoch() < query.since || !view.is_current(relay.asker)) return;
  for (const auto& [name, key] : replica.table.heads().keys()) {
    const std::optional<Row> row = replica.table.find(key);
    const std::optional<Head> head = row ? row->head() : std::nullopt;
    if (head && may_need_for_reads(view, *head, query.keeper))
      return services.coding.send(relay.asker, NeedAnswer{query, KeeperNeed::kForReads});
  }
  ask_reserves(services, query, relay);
}

}  // namespace holdfast::core
