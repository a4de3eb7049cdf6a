#include "testing/sim/checks/fragments.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/coding/keeper.h"
#include "protocol/coding/policy.h"
#include "protocol/coding/whole_blocks.h"
#include "protocol/kademlia/odds.h"
#include "protocol/replication/replica.h"
#include "testing/sim/checks/players.h"
#include "testing/sim/describe.h"

namespace holdfast::sim {
namespace {

bool has_fragment(const Process& process, const Head& head, uint32_t row) {
  return process.peer().keeper().find({head.name, static_cast<uint8_t>(row)}) != nullptr;
}

RowSet rows_kept(Cluster& cluster, const Head& head) {
  return head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    const Process* process = cluster.find(keeper);
    return process != nullptr && !cluster.view().is_gone(keeper) &&
           has_fragment(*process, head, row);
  });
}

// Counted here, and not by level_of, so that a mistake there cannot hide itself.
bool outlives_any_fault(const Layout& layout, const Head& head, RowSet rows) {
  std::vector<uint32_t> by_node(layout.node_count() + 1);
  std::vector<uint32_t> by_domain(layout.domain_count());
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    if (!rows.has(row)) continue;
    ++by_node[layout.node_of(head.rows[row].keeper.rank).value];
    ++by_domain[layout.domain_of(head.rows[row].keeper.rank).value];
  }
  std::ranges::sort(by_node, std::greater{});
  const bool has_domains = std::min(layout.domain_count(), layout.at_launch().domain_count()) > 1;
  return rows.size() >= head.data_rows + std::max(by_node[0] + by_node[1],
                                                  has_domains ? std::ranges::max(by_domain) : 0);
}

// As if every crew had a block with so few spare rows, on any of its keepers.
bool is_within_odds(const Layout& layout, const Head& head, RowSet rows) {
  const auto crew = static_cast<uint32_t>(layout.crew_of({head.rows[0].keeper.rank.value}).size());
  const uint32_t nodes = layout.node_count();
  return rows.size() >= head.data_rows &&
         chance_of_hits(nodes, std::min({crew, nodes, uint32_t{kMostRows}}),
                        rows.size() - head.data_rows + 1) *
                 layout.crew_seats() / crew <=
             kMostChanceOfBlockLoss;
}

std::string describe_block(const std::string& key, const Head& head) {
  return fmt::format("\"{}\" (stripe {}/{}, {}+{})", key, describe(head.name.maker),
                     head.name.serial, head.data_rows, head.code().parity);
}

// The stripe that each key would have once the tail was applied, and its head as a value.
void add_latest(const Replica& replica, Sequence first,
                std::map<StripeName, std::pair<std::string, Head>>& heads) {
  std::map<std::string, const Entry*> written;
  for (const Entry& entry : replica.tail()) {
    for_each_key(entry, [&](const std::string& key) { written[key] = &entry; });
  }
  for (const auto& [key, entry] : written) {
    if (const auto head = head_in(entry->value)) heads.try_emplace(head->name, entry->key, *head);
  }
  for (const auto& [name, key] : replica.table.heads().keys()) {
    if (heads.contains(name) || written.contains(key) || !replica.knows(key, first)) continue;
    const std::optional<Row> row = replica.table.find(key);
    if (const auto head = row ? row->head() : std::nullopt) heads.try_emplace(name, key, *head);
  }
}

HeadsByKey all_latest_heads(Cluster& cluster) {
  HeadsByKey heads;
  for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
    heads.merge(latest_heads(cluster, id));
  }
  return heads;
}

std::string find_readable_block_unless(Cluster& cluster,
                                       bool (*is_enough)(const Layout&, const Head&, RowSet)) {
  for (const auto& [key, head] : all_latest_heads(cluster)) {
    const RowSet kept = rows_kept(cluster, head);
    if (kept.size() >= head.data_rows && !is_enough(cluster.view().layout(), head, kept)) {
      return fmt::format("{} has only rows {:b}", describe_block(key, head), kept.bits);
    }
  }
  return {};
}

// A rank that had gathered it for a rewrite has its last copy.
bool is_kept_whole(Cluster& cluster, StripeName name) {
  return std::ranges::any_of(cluster.processes(), [&](const Process& each) {
    return each.live() && cluster.find(each.member()) == &each &&
           each.peer().whole_blocks().find(name) != nullptr;
  });
}

bool is_put(Op op) { return op == Op::kPut || op == Op::kPutIf; }

}  // namespace

HeadsByKey latest_heads(Cluster& cluster, RangeId range) {
  if (!cluster.view().codes_blocks()) return {};
  const RangeState& state = cluster.view().range(range);
  std::map<StripeName, std::pair<std::string, Head>> by_name;
  for (const Member member : state.roster.exists() ? players_of(cluster, range) : state.list()) {
    const Process* process = cluster.find(member);
    // One that has yet to hear of a reset still has the rows from before it.
    if (process == nullptr || process->peer().view().range(range).born != state.born) continue;
    if (const Replica* replica = process->peer().replica(range)) {
      add_latest(*replica, state.roster.exists() ? kWholeLog : state.first_of(member), by_name);
    }
  }
  HeadsByKey heads;
  for (auto& [name, entry] : by_name) heads.insert(std::move(entry));
  return heads;
}

bool is_readable(Cluster& cluster, const Head& head, absl::FunctionRef<bool(Member)> survivors) {
  const RowSet kept = rows_kept(cluster, head);
  const auto is_left = [&](uint32_t row) {
    return kept.has(row) && survivors(head.rows[row].keeper);
  };
  return head.rows_where(is_left).size() >= head.data_rows;
}

bool is_readable(Cluster& cluster, const Head& head) {
  return rows_kept(cluster, head).size() >= head.data_rows;
}

bool keeps_all_blocks(Cluster& cluster, absl::FunctionRef<bool(Member)> survivors) {
  return std::ranges::all_of(all_latest_heads(cluster), [&](const auto& each) {
    return is_readable(cluster, each.second, survivors) || !is_readable(cluster, each.second);
  });
}

std::set<std::string> lost_blocks(Cluster& cluster, RangeId range) {
  std::set<std::string> keys;
  for (const auto& [key, head] : latest_heads(cluster, range)) {
    if (!is_readable(cluster, head) && !is_kept_whole(cluster, head.name)) keys.insert(key);
  }
  return keys;
}

bool has_lost_committed_block(Cluster& cluster, RangeId range,
                              const std::set<StripeName>& ignored) {
  const std::optional<Member> primary = cluster.view().primary(range);
  const Process* process = primary ? cluster.find(*primary) : nullptr;
  const Replica* replica = process != nullptr ? process->peer().replica(range) : nullptr;
  if (replica == nullptr) return false;
  const Sequence first = cluster.view().range(range).first_of(process->member());
  return std::ranges::any_of(replica->table.heads().keys(), [&](const auto& each) {
    const std::optional<Row> row = replica->table.find(each.second);
    const std::optional<Head> head = row ? row->head() : std::nullopt;
    return head && !ignored.contains(head->name) && replica->knows(each.second, first) &&
           !is_readable(cluster, *head);
  });
}

double worst_chance_of_loss(Cluster& cluster, RangeId range) {
  double worst = 0;
  for (const auto& [key, head] : latest_heads(cluster, range)) {
    const RowSet kept = rows_kept(cluster, head);
    if (kept.size() < head.data_rows) continue;
    if (!outlives_any_fault(cluster.view().layout(), head, kept)) return 1;
    worst = std::max(worst, chance_of_hits(cluster.layout().node_count(), kept.size(),
                                           kept.size() - head.data_rows + 1));
  }
  return worst;
}

std::string find_unsafe_block(Cluster& cluster) {
  return find_readable_block_unless(cluster, outlives_any_fault);
}

std::string find_block_outside_odds(Cluster& cluster) {
  const std::string unsafe = find_unsafe_block(cluster);
  return unsafe.empty() ? find_readable_block_unless(cluster, is_within_odds) : unsafe;
}

bool needs_leaver(Cluster& cluster, RangeId range, Member leaver) {
  return std::ranges::any_of(latest_heads(cluster, range), [&](const auto& each) {
    const Head& head = each.second;
    const RowSet kept = rows_kept(cluster, head);
    const RowSet staying = head.rows_where([&](uint32_t row) {
      return kept.has(row) && !cluster.view().is_leaving(head.rows[row].keeper.rank);
    });
    return std::ranges::count(head.rows, leaver, &Head::Fragment::keeper) > 0 &&
           !outlives_any_fault(cluster.view().layout(), head, staying);
  });
}

std::string find_leaked_fragment(Cluster& cluster) {
  std::set<StripeName> named;
  for (const auto& [key, head] : all_latest_heads(cluster)) named.insert(head.name);
  for (const Process& process : cluster.processes()) {
    if (!process.live() || cluster.find(process.member()) != &process) continue;
    for (const auto& [name, fragment] : process.peer().keeper().fragments()) {
      if (named.contains(name)) continue;
      return fmt::format("{} keeps stripe {}/{} of range {}", describe(process.member()),
                         describe(name.maker), name.serial, fragment.range.value);
    }
  }
  return {};
}

void FragmentRules::on_drop(const Drop& drop, Epoch epoch) {
  bool has_news = false;
  for (const StripeName& name : drop.names) {
    if (!dropped_.insert(name).second) continue;
    has_news = true;
    if (is_in_doubt(cluster_, drop.range)) dropped_in_doubt_.insert(name);
  }
  if (has_news && epoch <= cluster_.view().epoch()) check_range(drop.range);
}

void FragmentRules::on_send(const Process& from, Member to, const Envelope& envelope) {
  if (cluster_.view().has_abandoned(envelope.epoch)) return;
  const Message& message = envelope.message;
  if (const auto* drop = std::get_if<Drop>(std::get_if<CodingMessage>(&message))) {
    on_drop(*drop, envelope.epoch);
  } else if (const auto* answer = std::get_if<NeedAnswer>(std::get_if<CodingMessage>(&message))) {
    on_need_answer(to, *answer);
  } else if (const auto* request = std::get_if<Request>(&message)) {
    if (request->is_commit() && is_put(request->op)) {
      puts_[{request->path.origin, request->path.number}] = request->key;
    }
  } else if (const auto* append = std::get_if<Append>(&message)) {
    for (const Entry& entry : append->entries) check_ordered(from, entry);
  } else if (const auto* reply = std::get_if<Reply>(&message)) {
    for (RangeId id; reply->outcome.is_lost && id.value < cluster_.layout().size();
         id = id.next()) {
      check_range(id);
    }
    const auto put = puts_.find({reply->path.origin, reply->path.number});
    // A hop passes an answer on in a view of its own, which may be later.
    if (put != puts_.end() && reply->verdict == Verdict::kAnswered &&
        reply->outcome.status == Status::kOk && reply->outcome.epoch == envelope.epoch) {
      check_answer(from, put->second, reply->outcome.version);
    }
  }
}

void FragmentRules::on_call(const Process& /*at*/, const Call& call, const Outcome* outcome) {
  if (outcome != nullptr && names_key(call.op)) check_range(cluster_.layout().range_of(call.key));
}

void FragmentRules::on_view(const Process& /*process*/) {
  if (last_ == cluster_.shared_view()) return;
  const ViewPtr before = std::exchange(last_, cluster_.shared_view());
  if (last_->has_abandoned(before->epoch())) return on_views_lost();
  for (const Process& process : cluster_.processes()) {
    const Member member = process.member();
    if (!process.live() || before->is_gone(member)) continue;
    if (!last_->is_current(member) || last_->state(member.rank).departure == Departure::kReleased) {
      check_removal(process, last_->is_current(member) && last_->state(member.rank).drained &&
                                 !last_->state(member.rank).finished);
    }
  }
  for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) check_range(id);
}

void FragmentRules::on_way_out(const Process& process) {
  if (!cluster_.ended() && !process.peer().view().is_gone(process.member())) {
    check_removal(process, /*must_stay_safe=*/true);
  }
}

// Only keepers that had those views may have obeyed their Drops. The survivors' heads are current
// again, and a lost one must be noted now: the turn that installs the next view may overwrite it.
void FragmentRules::on_views_lost() {
  last_ = cluster_.shared_view();
  dropped_.clear();
  resting_on_leavers_.clear();
  handed_over_.clear();
  removed_.clear();
  for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) check_range(id);
}

// A benched holder may have heads that the players had replaced, and so had rightly dropped.
void FragmentRules::on_old_values(RangeId range) {
  const Members players = players_of(cluster_, range);
  for (const Member holder : cluster_.view().range(range).list()) {
    if (std::ranges::count(players, holder) > 0) continue;
    const Process* process = cluster_.find(holder);
    const Replica* replica = process != nullptr ? process->peer().replica(range) : nullptr;
    if (replica == nullptr) continue;
    std::map<StripeName, std::pair<std::string, Head>> heads;
    add_latest(*replica, kWholeLog, heads);
    for (const auto& [name, entry] : heads) {
      if (dropped_.contains(name) && !dropped_in_doubt_.contains(name)) in_doubt_.insert(name);
    }
  }
}

void FragmentRules::check_range(RangeId range) {
  // Gets read the committed value, even while a write that replaces it waits in the tail.
  // A stripe that was dropped too early excuses nothing.
  if (has_lost_committed_block(cluster_, range, dropped_)) cluster_.note_lost(range);
  for (const auto& [key, head] : latest_heads(cluster_, range)) {
    const RowSet kept = rows_kept(cluster_, head);
    if (kept.size() < head.data_rows) cluster_.note_lost(range);
    // If all that knew of a bench are dead, this may be an old head of the benched.
    if (dropped_.contains(head.name) && !dropped_in_doubt_.contains(head.name) &&
        is_in_doubt(cluster_, range)) {
      in_doubt_.insert(head.name);
    }
    if (in_doubt_.contains(head.name)) continue;
    if (dropped_.contains(head.name)) {
      throw Violation("fragments", describe_block(key, head) + " is current, and was dropped");
    }
    for (uint32_t row = 0; row < head.rows.size(); ++row) {
      if (kept.has(row) || !head.sure.has(row)) continue;
      const Process* keeper = cluster_.find(head.rows[row].keeper);
      if (keeper == nullptr || has_fragment(*keeper, head, row)) continue;
      throw Violation("fragments", fmt::format("{} lacks its row of {}", describe(keeper->member()),
                                               describe_block(key, head)));
    }
  }
}

// A head is judged when its maker first sends it, by the rows that had been confirmed.
void FragmentRules::check_ordered(const Process& primary, const Entry& entry) {
  const std::optional<Head> head = head_in(entry.value);
  if (!head || head->name.maker != primary.member() || !ordered_.insert(head->name).second) return;
  const View& view = primary.peer().view();
  const Layout& layout = view.layout();
  const RangeId range = layout.range_of(entry.key);
  // A move since the ordering may have changed what those rows survive.
  if (!layout.moves().empty()) return;
  const auto improves = [&] {
    const Table* table = primary.peer().table(range);
    const std::optional<Row> row = table != nullptr ? table->find(entry.key) : std::nullopt;
    const std::optional<Head> old = row ? row->head() : std::nullopt;
    if (!old) return false;
    const RowSet left = rows_that_count(view, *old, old->sure);
    return !outlives_any_fault(layout, *old, left) ||
           left.size() + head->data_rows < head->sure.size() + old->data_rows;
  };
  if (outlives_any_fault(layout, *head, head->sure) &&
      (is_within_odds(layout, *head, head->sure) ||
       (is_rewrite(entry.id) ? improves() : view.restoring()))) {
    return;
  }
  throw Violation("thin head", fmt::format("{} is ordered with rows {:b}",
                                           describe_block(entry.key, *head), head->sure.bits));
}

// A primary cannot know of a death that its view lacks.
void FragmentRules::check_answer(const Process& primary, const std::string& key, Version version) {
  const View& view = primary.peer().view();
  const RangeId range = view.layout().range_of(key);
  if (view.primary(range) != primary.member()) return;  // A hop, whose table may lag.
  const Table* table = primary.peer().table(range);
  const std::optional<Row> row = table != nullptr ? table->find(key) : std::nullopt;
  const std::optional<Head> found = row && row->version() == version ? row->head() : std::nullopt;
  if (!found) return;
  const Head& head = *found;
  // A later primary may have replaced the stripe, and dropped its own fragment without a message.
  // Until then, check_range has demanded the rows that the head is sure of.
  const auto is_this = [&](const auto& each) { return each.second.name == head.name; };
  const bool is_replaced = cluster_.view().primary(range) != primary.member() &&
                           std::ranges::none_of(latest_heads(cluster_, range), is_this);
  const RowSet counted = head.rows_where([&](uint32_t each) {
    const Member keeper = head.rows[each].keeper;
    const Process* process = cluster_.find(keeper, view);
    const bool may_go = view.is_leaving(keeper.rank) && let_go_.contains({range, keeper});
    return view.is_up(keeper) && !may_go &&
           (process == nullptr || dropped_.contains(head.name) ||
            (is_replaced && head.sure.has(each)) || has_fragment(*process, head, each));
  });
  const RowSet staying = head.rows_where([&](uint32_t each) {
    return counted.has(each) && !view.is_leaving(head.rows[each].keeper.rank);
  });
  if (outlives_any_fault(view.layout(), head, staying)) return;
  // Leavers make up for no failure, and check_let_go holds the range to those that it has counted.
  const RowSet failed = head.rows_where([&](uint32_t each) {
    const Member keeper = head.rows[each].keeper;
    const bool has_left =
        view.is_current(keeper) && view.is_leaving(keeper.rank) && view.is_dead(keeper);
    return !view.is_up(keeper) && !has_left;
  });
  if (failed.size() == 0 && outlives_any_fault(view.layout(), head, counted)) {
    resting_on_leavers_[head.name] = counted;
    return;
  }
  throw Violation("unsafe put", fmt::format("{} is acknowledged with rows {:b}",
                                            describe_block(key, head), counted.bits));
}

void FragmentRules::on_need_answer(Member to, const NeedAnswer& answer) {
  if (answer.need != KeeperNeed::kNone || answer.query.is_for_dispute) return;
  let_go_.emplace(answer.query.term.range, answer.query.keeper);
  if (to == answer.query.keeper) check_let_go(answer.query.term.range, to);
}

void FragmentRules::check_let_go(RangeId range, Member leaver) {
  for (const auto& entry : latest_heads(cluster_, range)) {
    const Head& head = entry.second;
    const auto counted = resting_on_leavers_.find(head.name);
    if (counted == resting_on_leavers_.end()) continue;
    const RowSet kept = rows_kept(cluster_, head);
    const RowSet left = head.rows_where([&](uint32_t row) {
      const Member keeper = head.rows[row].keeper;
      return keeper != leaver &&
             (counted->second.has(row) || (kept.has(row) && !let_go_.contains({range, keeper})));
    });
    if (std::exchange(counted->second, left) == left || kept.size() < head.data_rows ||
        outlives_any_fault(cluster_.view().layout(), head, left)) {
      continue;
    }
    throw Violation("unsafe put", fmt::format("{} is let go, though {} was acknowledged on it",
                                              describe(leaver), describe_block(entry.first, head)));
  }
}

// Crashes are left out of the count, as they may have come after the primary gave its word.
void FragmentRules::check_removal(const Process& process, bool must_stay_safe) {
  if (!removed_.insert(process.member()).second) return;
  if (must_stay_safe) handed_over_.insert(process.member());
  for (const auto& entry : all_latest_heads(cluster_)) {
    const Head& head = entry.second;
    const auto own = process.peer().keeper().fragments().find(head.name);
    if (own == process.peer().keeper().fragments().end() || own->second.row == kRenouncedRow) {
      continue;
    }
    RowSet kept = rows_kept(cluster_, head);
    kept.add(own->second.row);
    const auto without = [&](const std::set<Member>& absent) {
      return head.rows_where([&](uint32_t row) { return !absent.contains(head.rows[row].keeper); });
    };
    if (kept.size() < head.data_rows ||
        (without(removed_).size() >= head.data_rows &&
         (!must_stay_safe || outlives_any_fault(cluster_.layout(), head, without(handed_over_)) ||
          !cluster_.view().layout().moves().empty()))) {
      continue;
    }
    throw Violation("needed keeper",
                    fmt::format("{} is out, though {} needs it", describe(process.member()),
                                describe_block(entry.first, head)));
  }
}

}  // namespace holdfast::sim
