#include "protocol/replication/block_census.h"

#include "protocol/coding/policy.h"
#include "protocol/replication/reserve_needs.h"

namespace holdfast::core {
namespace {

constexpr int kHeadsCountedAtOnce = 256;
constexpr Duration kCountStepPause = std::chrono::microseconds(200);
// With these, counting again and again takes a few percent of a core at most.
constexpr Duration kRestInTrouble = milliseconds(100);
constexpr Duration kRestAfterWrites = seconds(2);
constexpr Duration kRestPerHeadCounted = std::chrono::microseconds(100);

}  // namespace

void BlockCensus::on(Member from, const NeedQuery& query) {
  if (query.is_for_dispute) {
    if (!last_ || last_->epoch < query.since) return;
    const bool is_vital = last_->vital.contains(query.keeper);
    return services_.coding.send(
        from, NeedAnswer{query, is_vital ? KeeperNeed::kForReads : KeeperNeed::kNone});
  }
  const auto [entry, is_new] = questions_.try_emplace({from, query.keeper});
  if (!is_new && entry->second.query.since >= query.since) return;
  entry->second = {query, services_.context.view->serves(range_) ? pipeline_.want_round() : 0};
}

bool BlockCensus::is_current() const {
  return last_ && last_->epoch == services_.context.view->epoch() &&
         last_->denials == stripes_.denials();
}

Time BlockCensus::next_count_at() const {
  if (!last_ || !is_current()) return rested_at_;
  if (last_->blocks.thin + last_->blocks.unsafe + last_->lost.size() > 0)
    return rested_at_ + kRestInTrouble;
  const bool may_have_changed = last_->committed != replica_.committed() &&
                                last_->blocks.fewest_spare != BlockStats{}.fewest_spare;
  return may_have_changed ? std::max(rested_at_, first_commit_at_) + kRestAfterWrites : kNever;
}

void BlockCensus::on_commit(const Entry& entry) {
  if (last_ && last_->committed == replica_.committed()) first_commit_at_ = services_.context.now;
  const std::optional<Head> head = head_in(entry.value);
  for (std::optional<Count>* each : {&last_, &under_way_}) {
    if (!each->has_value()) continue;
    Count& count = **each;
    // A rewrite keeps the key's version, so an erase by a name that outlasted it would succeed.
    if (!count.lost.empty()) {
      for_each_key(entry, [&](const std::string& key) { count.lost.erase(key); });
    }
    if (head && stripes_.is_lost(*head)) {
      count.lost[entry.key] = entry.result.version;
    } else if (head) {
      note_spare_rows(*head, count.blocks);
      if (stripes_.level_of(*head) == Level::kThin) ++count.blocks.thin;
    }
  }
}

void BlockCensus::note_spare_rows(const Head& head, BlockStats& blocks) const {
  const uint32_t present = stripes_.rows_within_reach(head).size();
  blocks.fewest_spare = std::min(blocks.fewest_spare, present - std::min(present, head.data_rows));
}

void BlockCensus::begin() {
  Count& fresh = under_way_.emplace(Count{services_.context.view->epoch(), stripes_.denials()});
  fresh.committed = replica_.committed();
  for (const Entry& entry : replica_.tail()) {
    if (const std::optional<Head> head = head_in(entry.value)) {
      count(*head, {entry.key, entry.result.version}, fresh);
    }
  }
}

void BlockCensus::count(const Head& head, Fingerprint row, Count& count) const {
  const Level level = stripes_.level_of(head);
  if (level < Level::kThin && stripes_.is_lost(head)) {
    count.lost[std::move(row.key)] = row.version;
    return;
  }
  note_spare_rows(head, count.blocks);
  if (level == Level::kThin) ++count.blocks.thin;
  if (level >= Level::kThin) return;
  ++count.blocks.unsafe;
  const View& view = *services_.context.view;
  const RowSet present = stripes_.rows_within_reach(head);
  const RowSet confirmed = stripes_.confirmed(head);
  const bool is_within_reach = stripes_.is_within_reach(head);
  const bool needs_leavers = rows_that_count(view, head, confirmed).size() < head.data_rows;
  if (!is_within_reach) ++count.blocks.out_of_reach;
  for (const Head::Fragment& fragment : head.rows) {
    KeeperNeed need = is_within_reach ? KeeperNeed::kForSafety : KeeperNeed::kForReads;
    if (is_within_reach && needs_leavers &&
        rows_that_outstay(view, head, confirmed, fragment.keeper).size() < head.data_rows) {
      need = KeeperNeed::kUnlessLeaversStay;
    }
    KeeperNeed& most = count.needs[fragment.keeper];
    most = std::max(most, need);
  }
  for (uint32_t each = 0; each < head.rows.size(); ++each) {
    if (confirmed.has(each) && present.size() < head.data_rows + (present.has(each) ? 1 : 0)) {
      count.vital.insert(head.rows[each].keeper);
    }
  }
}

bool BlockCensus::count_some(Count& so_far) const {
  const HeadIndex::Keys& keys = replica_.table.heads().keys();
  auto next = keys.lower_bound(so_far.next);
  for (int done = 0; next != keys.end() && done < kHeadsCountedAtOnce; ++next, ++done) {
    if (std::optional<Stripes::Stored> stored = stripes_.find(next->first)) {
      count(stored->head, {std::move(stored->key), stored->version}, so_far);
    }
  }
  if (next != keys.end()) so_far.next = next->first;
  return next == keys.end();
}

bool BlockCensus::lacks_heads() const {
  return services_.own_first(range_) != kWholeLog && !services_.missing_keys_are_lost(range_);
}

void BlockCensus::reply(Member to, const NeedQuery& query, KeeperNeed need) const {
  if (lacks_heads() && need < KeeperNeed::kForReads)
    return ask_reserves(services_, query, {to, services_.own_first(range_)});
  services_.coding.send(to, NeedAnswer{query, need});
}

std::optional<KeeperNeed> BlockCensus::answer_to(Member from, const Question& question) const {
  const NeedQuery& query = question.query;
  if (!last_ || last_->epoch < query.since) return std::nullopt;
  // The fill is under way, and will bring the other heads.
  if (lacks_heads() && services_.context.view->serves(range_)) return KeeperNeed::kUnknown;
  // Until a round, a follower's tail may have a head that this rank has never seen. A restart does
  // without that round, as the range may be unable to serve until the restart has joined.
  if (!services_.context.view->serves(range_)) {
    if (from == query.keeper) return KeeperNeed::kUnknown;
  } else if (pipeline_.confirmed() < question.round ||
             replica_.committed() < pipeline_.inherited()) {
    return std::nullopt;
  }
  const auto found = last_->needs.find(query.keeper);
  return found == last_->needs.end() ? KeeperNeed::kNone : found->second;
}

Time BlockCensus::tick() {
  const Context& context = services_.context;
  if (!context.view->codes_blocks()) return kNever;
  if (!under_way_ && context.now >= next_count_at()) begin();
  if (under_way_ && count_some(*under_way_)) {
    last_ = std::exchange(under_way_, std::nullopt);
    rested_at_ = context.now + kRestPerHeadCounted * std::ssize(replica_.table.heads().keys());
  }
  std::erase_if(questions_, [&](const auto& each) {
    const Member from = each.first.first;
    const std::optional<KeeperNeed> need = answer_to(from, each.second);
    if (need) reply(from, each.second.query, *need);
    return need.has_value();
  });
  if (under_way_) return context.now + kCountStepPause;
  return next_count_at();
}

void BlockCensus::add_to(BlockStats& stats) const {
  const HeadIndex& heads = replica_.table.heads();
  stats.add({.coded = heads.keys().size(),
             .coded_bytes = heads.coded_bytes(),
             .uncounted = is_current() ? 0 : heads.keys().size()});
  if (!last_) return;
  BlockStats counted = last_->blocks;
  counted.lost = last_->lost.size();
  for (const auto& each : last_->lost) {
    if (counted.lost_keys.size() == BlockStats::kMostLostKeys) break;
    counted.lost_keys.emplace_back(each);
  }
  counted.counted_ranges = lacks_heads() ? 0 : 1;
  counted.counted_in = last_->epoch;
  stats.add(counted);
}

}  // namespace holdfast::core
