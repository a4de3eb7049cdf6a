#include "testing/sim/checks/invariants.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "protocol/replication/replica.h"
#include "testing/harness/checker/checker.h"
#include "testing/sim/checks/players.h"
#include "testing/sim/describe.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

// `first` is where the view says that the peer's part of the log begins.
bool holds(const Peer& peer, RangeId range, Sequence first, const std::string& key, Version version,
           bool erasable) {
  const Replica* replica = peer.replica(range);
  if (replica == nullptr) return erasable;
  const std::optional<Row> row = replica->table.find(key);
  if (replica->knows(key, first) && (row ? row->version() >= version : erasable)) return true;
  return std::ranges::any_of(replica->tail(), [&](const Entry& entry) {
    bool changes_key = false;
    for_each_key(entry, [&](const std::string& each) { changes_key |= each == key; });
    return changes_key && entry.result.version == version;
  });
}

using Contents = std::map<std::string, std::pair<Version, uint32_t>>;

Contents contents_of(const Table* table) {
  Contents contents;
  if (table == nullptr) return contents;
  table->walk(0, [&](uint64_t /*position*/, const Row& row) {
    // Blocks may be rewritten at any time. FragmentRules checks that no head is out of date.
    const std::optional<Head> head = row.head();
    contents[std::string(row.key())] = {row.version(),
                                        head ? head->checksum : row.value().checksum()};
    return true;
  });
  return contents;
}

using TailEntries = std::set<std::tuple<Member, RangeId, WriteId>>;

TailEntries entries_in_tails(Cluster& cluster) {
  TailEntries entries;
  for (const Process& process : cluster.processes()) {
    if (!process.live() || !cluster.view().is_up(process.member())) continue;
    for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
      const Replica* replica = process.peer().replica(id);
      // A former primary that only keeps its cut hears of no commit.
      if (replica == nullptr ||
          (!cluster.view().range(id).lists(process.member()) && !replica->cuts.is_idle())) {
        continue;
      }
      for (const Entry& entry : replica->tail()) entries.emplace(process.member(), id, entry.id);
    }
  }
  return entries;
}

// A rewrite may be under way in a job that is otherwise at rest, but it must commit.
void check_tails_commit(Cluster& cluster) {
  TailEntries left = entries_in_tails(cluster);
  for (const Instant limit = cluster.now() + 5s; !left.empty();) {
    if (cluster.now() >= limit) throw Violation("bounded memory", "a rewrite stays in a tail");
    cluster.agenda().run_for(50ms);
    const TailEntries now = entries_in_tails(cluster);
    std::erase_if(left, [&](const auto& each) { return !now.contains(each); });
  }
}

}  // namespace

void ViewAgreement::on_view(const Process& process) {
  ViewImage image = process.peer().view().image();
  const uint64_t digest = hash_of(encode(image));
  if (digests_.try_emplace(image.epoch, digest).first->second == digest) return;
  throw Violation("view agreement", fmt::format("rank {} holds another view {} than others did",
                                                describe(process.member()), image.epoch.value));
}

void ListRules::on_call(const Process& /*at*/, const Call& call, const Outcome* outcome) {
  recovered_ = recovered_ || call.op == Op::kRecover;
  const bool is_users_write = is_write(call.op) && call.op < Op::kRestore;
  if (!is_users_write || outcome == nullptr || outcome->status != Status::kOk) return;
  const RangeId range = cluster_.layout().range_of(call.key);
  const auto found = is_short_.find({range, generation_of(outcome->version)});
  if (found == is_short_.end() || !found->second) return;
  throw Violation("floor", fmt::format("{} was acknowledged below it, in range {}", describe(call),
                                       range.value));
}

void ListRules::on_views_lost() {
  last_ = cluster_.shared_view();
  is_short_.clear();
}

// Counted here, and not by View, so that a mistake there cannot hide itself.
Floor ListRules::spanned_by(const Members& members, const View& view) const {
  std::set<std::string> nodes;
  std::set<std::string> domains;
  for (const Member member : members) {
    // A process that has been replaced since the last view seen here is taken to be well placed.
    Site site{describe(member), describe(member)};
    if (view.is_current(member)) {
      site = cluster_.processes()[Process::index_at(view.state(member.rank).address)].site();
    }
    if (cluster_.layout().on_one_host()) site.node = describe(member);
    nodes.insert(site.node);
    domains.insert(site.domain.empty() ? site.node : site.domain);
  }
  return {static_cast<uint32_t>(nodes.size()), static_cast<uint32_t>(domains.size())};
}

Floor ListRules::floor_in(const View& view) const {
  const Layout& launch = cluster_.layout();
  if (recovered_) return view.floor();
  return {std::min(3U, launch.node_count()), std::min(2U, launch.domain_count())};
}

// What the ranks span that the job has yet to let go.
Floor ListRules::left_in(const View& view) const {
  Members left;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.state(rank).departure < Departure::kConfirmed) left.push_back(view.member(rank));
  }
  return spanned_by(left, view);
}

// Only a rank that has to go may leave the job less than its floor.
void ListRules::check_leavers(const View& view) const {
  const Floor floor = lower_of(floor_in(view), left_in(*last_));
  if (view.epoch() != last_->epoch().next() || lower_of(left_in(view), floor) == floor) return;
  std::optional<Member> in_good_order;
  for (const Process& process : cluster_.processes()) {
    const Member who = process.member();
    if (last_->is_current(who) && !view.is_current(who)) return;  // It may have moved.
    if (!view.is_current(who) || !last_->state(who.rank).counts_for_floor() ||
        view.state(who.rank).counts_for_floor()) {
      continue;
    }
    if (process.must_go() || view.state(who.rank).drained) return;
    in_good_order = who;
  }
  if (!in_good_order) return;
  throw Violation("floor", fmt::format("view {} lets {} go, though the floor needs it",
                                       view.epoch().value, describe(*in_good_order)));
}

// A thin list has rules of its own, unless the job too is below its floor.
void ListRules::note_short_lists(const View& view) {
  const Floor floor = floor_in(view);
  const bool is_job_short = lower_of(left_in(view), floor) != floor;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    const RangeState& range = view.range(id);
    const bool is_short =
        (!range.thin || is_job_short) && lower_of(spanned_by(range.list(), view), floor) != floor;
    is_short_.try_emplace({id, range.generation}, true).first->second &= is_short;
  }
}

// Whether `who` was listed only to keep the log of a thin range, for copies that have all ended or
// are listed again.
bool ListRules::keeps_needless_log(RangeId id, Member who) const {
  const View& view = cluster_.view();
  const RangeState& before = last_->range(id);
  const RangeState& now = view.range(id);
  const auto has_rows = [&](Sequence first) { return !before.thin || first <= before.thin_after; };
  const auto is_left_out = [&](Member member, Sequence first) {
    return has_rows(first) && !now.lists(member) && !view.is_gone(member) &&
           !(now.waived && view.is_dead(member)) && cluster_.find(member) != nullptr;
  };
  return !has_rows(before.first_of(who)) &&
         now.first_among([&](Member each) { return now.lists(each); }) < before.first_of(who) &&
         std::ranges::none_of(
             before.list(),
             [&](Member each) { return is_left_out(each, before.first_of(each)); }) &&
         std::ranges::none_of(before.reserves, [&](const Reserve& each) {
           return is_left_out(each.member, each.first);
         });
}

void ListRules::on_view(const Process& /*process*/) {
  const View& view = cluster_.view();
  if (view.epoch() == last_->epoch()) return;
  // Generations go back to those of the view that a new era follows.
  if (view.has_abandoned(last_->epoch())) return on_views_lost();
  const Layout& layout = view.layout();
  check_leavers(view);
  note_short_lists(view);
  const Floor floor = lower_of(lower_of(floor_in(view), floor_in(*last_)),
                               lower_of(left_in(view), left_in(*last_)));
  const Floor risen{view.floor().nodes > last_->floor().nodes ? view.floor().nodes : 0,
                    view.floor().domains > last_->floor().domains ? view.floor().domains : 0};
  for (RangeId id; id.value < layout.size(); id = id.next()) {
    const RangeState& now = view.range(id);
    const RangeState& before = last_->range(id);
    const auto fail = [&](std::string_view property) {
      throw Violation(property, fmt::format("view {} takes range {} from {} in generation {} to {}",
                                            view.epoch().value, id.value, describe(before),
                                            before.generation.value, describe(now)));
    };
    const bool lost_only_the_dead = std::ranges::all_of(before.list(), [&](Member who) {
      return view.is_dead(who) || now.lists(who) || keeps_needless_log(id, who);
    });
    const auto is_below = [&](Floor least) {
      return lower_of(spanned_by(now.list(), view), least) != least;
    };
    const bool has_same_members = std::ranges::is_permutation(now.list(), before.list());
    if (!has_same_members && !(now.thin && lost_only_the_dead) && is_below(floor)) {
      fail("floor");
    }
    if (risen != Floor{} && view.serves(id) && is_below(risen)) fail("risen floor");
    const bool same = now.holders == before.holders && now.fillers == before.fillers &&
                      view.primary(id) == last_->primary(id);
    if (now.generation < before.generation || (now.generation == before.generation && !same)) {
      fail("generation");
    }
  }
  last_ = cluster_.shared_view();
}

void ProcessRules::on_call(const Process& /*at*/, const Call& call, const Outcome* /*outcome*/) {
  if (call.op != Op::kRecover) return;
  const Recovery recovery = decode_value<Recovery>(call.value).value_or(Recovery{});
  declared_dead_.insert(recovery.dead.begin(), recovery.dead.end());
}

void ProcessRules::on_view(const Process& /*process*/) {
  const ViewPtr before = std::exchange(last_, cluster_.shared_view());
  const View& view = *last_;
  for (const Process& process : cluster_.processes()) {
    if (!process.live()) continue;
    const Member member = process.member();
    if (view.epoch() == before->epoch().next() && !before->is_gone(member) &&
        !view.is_current(member)) {
      check_replacement(process, *before, view);
    }
    const bool may_be_gone = declared_dead_.contains(member.rank) || !view.is_current(member) ||
                             view.state(member.rank).departure == Departure::kReleased;
    if (may_be_gone || !view.is_dead(member)) continue;
    for (const RangeId id : view.ranges_of(member)) {
      if (!view.is_lost(id)) continue;
      throw Violation("lost", fmt::format("view {} calls range {} lost while its holder {} runs",
                                          view.epoch().value, id.value, describe(member)));
    }
  }
}

void ProcessRules::check_replacement(const Process& old, const View& before,
                                     const View& view) const {
  const auto fail = [&](std::string_view why) {
    throw Violation("join",
                    fmt::format("{} was replaced though it {}", describe(old.member()), why));
  };
  if (before.is_up(old.member())) fail("was up");
  for (const RangeId id : before.ranges_of(old.member())) {
    const auto is_up = [&](Member who) { return before.is_up(who) || view.is_up(who); };
    const auto is_up_or_old = [&](Member who) { return is_up(who) || who == old.member(); };
    const Sequence left = before.range(id).first_among(is_up);
    if (left == kNoLog || left > before.range(id).first_among(is_up_or_old))
      fail("may hold a last copy");
  }
}

void Durability::on_call(const Process& /*at*/, const Call& call, const Outcome* outcome) {
  if (call.op == Op::kRecover && outcome != nullptr && outcome->status == Status::kOk) {
    out_of_date_ = false;
    // An answer from a rank that is now dead may have been on its way when the user gave these up.
    for (const RangeId range : std::set(given_up_)) on_old_values(range);
    given_up_.clear();
    for (const auto& [key, written] : keys_) check(key, written);
  } else if (call.op == Op::kErase || call.op == Op::kEraseIf) {
    Written& written = keys_[call.key];
    if (outcome == nullptr) {
      ++written.open_erases;
    } else if (outcome->status != Status::kUnknown && written.open_erases > 0) {
      --written.open_erases;
      if (outcome->status == Status::kOk)
        written.erased = std::max(written.erased, outcome->version);
    }
  } else if (names_key(call.op) && outcome != nullptr && outcome->status == Status::kOk) {
    // What a read has returned must last as surely as what a write was told.
    Written& written = keys_[call.key];
    written.acknowledged = std::max(written.acknowledged, outcome->version);
    check(call.key, written);
  }
}

void Durability::on_send(const Process& from, Member /*to*/, const Envelope& envelope) {
  const auto* append = std::get_if<Append>(&envelope.message);
  if (append == nullptr) return;
  if (append->lineup) check_lineup(cluster_, from, *append);
  Sequence place = append->first;
  for (const Entry& entry : append->entries) {
    for_each_key(entry, [&](const std::string& key) {
      Written& written = keys_[key];
      if (is_rewrite(entry.id)) {
        written.last_rewrite = std::max(written.last_rewrite, place);
      } else {
        written.places[entry.result.version] = place;
      }
      if (!stores(entry.effect)) written.erased = std::max(written.erased, entry.result.version);
    });
    ++place;
  }
}

void Durability::on_view(const Process& /*process*/) {
  if (std::exchange(checked_, cluster_.view().epoch()) == cluster_.view().epoch()) return;
  note_lone_holders();
  for (const auto& [key, written] : keys_) check(key, written);
}

void Durability::note_lone_holders() {
  for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
    const Members holders = cluster_.view().range(id).list();
    const auto is_up = [&](Member who) { return cluster_.view().is_up(who); };
    if (cluster_.view().serves(id) && std::ranges::count_if(holders, is_up) == 1)
      ran_alone_.insert(id);
  }
}

void Durability::check(const std::string& key, const Written& written) {
  const RangeId range = cluster_.layout().range_of(key);
  const RangeState& state = cluster_.view().range(range);
  if (out_of_date_ || generation_of(written.acknowledged) < state.born) return;
  const bool may_be_absent = written.erased > written.acknowledged ||
                             (written.open_erases > 0 && ran_alone_.contains(range));
  const auto has_it = [&](Member who, Sequence first) {
    const Process* process = cluster_.find(who);
    return process == nullptr ||
           holds(process->peer(), range, first, key, written.acknowledged, may_be_absent);
  };
  const auto require = [&](Member who, Sequence first) {
    if (has_it(who, first)) return;
    throw Violation("durability",
                    fmt::format("{} is listed for range {} in view {} but lacks {} of \"{}\"",
                                describe(who), range.value, cluster_.view().epoch().value,
                                describe(Outcome{.version = written.acknowledged}), key));
  };
  if (is_in_doubt(cluster_, range) || state.excuses_the_gone) return;
  for (const Member player : players_of(cluster_, range)) require(player, kWholeLog);
  for (const Member holder : state.holders) {
    if (!has_it(holder, kWholeLog)) check_bench(cluster_, range, holder);
  }
  const auto found = written.places.find(written.acknowledged);
  if (found == written.places.end()) return;
  const Sequence place = found->second;
  for (const auto& [who, first] : state.fillers) {
    if (first <= place) require(who, first);
  }
  // A copy that was given up may have left a reserve without a key that was written again.
  if (std::next(found) != written.places.end()) return;
  for (const auto& [who, first, last] : state.reserves) {
    if (first <= place && std::max(place, written.last_rewrite) <= last) require(who, first);
  }
}

void Durability::on_old_values(RangeId range) {
  given_up_.insert(range);
  for (auto& [key, written] : keys_) {
    if (cluster_.layout().range_of(key) == range) written.acknowledged = 0;
  }
}

void FreshVersions::on_call(const Process& /*at*/, const Call& call, const Outcome* outcome) {
  const bool stores = call.op == Op::kPut || call.op == Op::kPutIf || call.op == Op::kAdd;
  if (!stores || outcome == nullptr || outcome->status != Status::kOk) return;
  if (given_.emplace(call.key, outcome->version).second) return;
  throw Violation("versions",
                  fmt::format("\"{}\" was given {} twice", call.key, describe(*outcome)));
}

Invariants::Invariants(Cluster& cluster)
    : lists_(cluster),
      processes_(cluster),
      copies_(cluster),
      durability_(cluster),
      way_out_(cluster),
      fragments_(cluster) {
  cluster.watch(agreement_);
  cluster.watch(lists_);
  cluster.watch(processes_);
  cluster.watch(copies_);
  cluster.watch(durability_);
  cluster.watch(versions_);
  cluster.watch(way_out_);
  if (cluster.view().codes_blocks()) cluster.watch(fragments_);
}

void check_history(const harness::History& history) {
  const harness::Verdict verdict =
      harness::check(history, {.call = std::chrono::hours(24), .recovery = Duration::max()});
  if (verdict.ok()) return;
  const harness::Violation& first = verdict.examples.front();
  throw Violation(fmt::format("history, {}", harness::name_of(first.flaw)),
                  fmt::format("\"{}\": {}", first.key, first.explanation));
}

void check_copies_agree(Cluster& cluster) {
  for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
    if (!cluster.view().serves(id)) continue;
    std::optional<Contents> first;
    for (const Member holder : cluster.view().range(id).holders) {
      const Process* process = cluster.find(holder);
      if (process == nullptr) continue;
      const Contents contents = contents_of(process->peer().table(id));
      if (!first) first = contents;
      if (contents == *first) continue;
      throw Violation("copies agree", fmt::format("{} differs from the primary of range {}",
                                                  describe(holder), id.value));
    }
  }
}

void check_nothing_lingers(Cluster& cluster, RangeId just_written) {
  const View& view = cluster.view();
  for (const Process& process : cluster.processes()) {
    if (!process.live() || !view.is_up(process.member())) continue;
    for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
      const Replica* replica = process.peer().replica(id);
      if (replica == nullptr) continue;
      const auto fail = [&](std::string_view what) {
        throw Violation("bounded memory", fmt::format("{} keeps {} of range {}",
                                                      describe(process.member()), what, id.value));
      };
      // A former primary keeps its cut, in case the asker is still there.
      if (!contains(view.range(id).holders, process.member())) {
        if (replica->cuts.is_idle()) fail("a spare copy");
        continue;
      }
      if (!std::ranges::all_of(replica->tail(), is_rewrite, &Entry::id))
        fail("an uncommitted tail");
      if (id == just_written && replica->records.size() > cluster.layout().size()) {
        fail("released results");
      }
    }
  }
  check_tails_commit(cluster);
}

}  // namespace holdfast::sim
