#include "protocol/replication/ranges.h"

#include "protocol/replication/reserve_needs.h"

namespace holdfast::core {
namespace {

constexpr Duration kFreeingPause = std::chrono::microseconds(100);

Term term_of(const Carrier& carrier) {
  if (const auto* request = std::get_if<Request>(&carrier))
    return {request->range, request->generation};
  const auto* stage = std::get_if<Stage>(&carrier);
  return stage != nullptr ? stage->term : std::get<CopyPage>(carrier).term;
}

}  // namespace

Ranges::Ranges(const Context& context, Membership& membership, Replier& replier,
               BlockSender& blocks, Coding& coding, Congestion& congestion)
    : repair_{Window(context.ranks_per_node(), /*crossings=*/2, context.lateness, context.now,
                     std::make_shared<BaseDelays>(context.least_round_trip))},
      services_{context,
                membership,
                replier,
                blocks,
                coding,
                congestion,
                repair_,
                [this] { return memory_bytes(); },
                [this] { return freeing_bytes(); },
                [this] { return largest_value(); }} {
  repair_.last_exit.on_view(*context.view, context.now);
  context.memory.set_data([this] {
    const uint64_t live = memory_bytes();
    return MemoryAccount::Data{services_.obtainable(services_.context.settings.memory_budget, live),
                               live};
  });
  coding.set_room([this](bool with_repair_room) {
    return with_repair_room ? services_.room_for_repair() : services_.room_beside_live().later;
  });
  add_listed();
}

// A rank is listed without having been a learner only where a range starts empty.
void Ranges::add_listed() {
  for (const RangeId id : services_.context.view->ranges_of(services_.context.self)) {
    if (find(id) == nullptr) add(id);
  }
}

Range& Ranges::add(RangeId id) {
  ++services_.ranges_kept;
  return *ranges_.emplace_back(std::make_unique<Range>(services_, id));
}

Range* Ranges::find(RangeId id) const {
  const auto found = std::ranges::find(ranges_, id, &Range::id);
  return found == ranges_.end() ? nullptr : found->get();
}

void Ranges::on_view(const ViewNews& news) {
  repair_.last_exit.on_view(*services_.context.view, services_.context.now);
  services_.coding.on_view();
  services_.lineups.on_view(*services_.context.view);
  for (const auto& range : ranges_) range->on_view();
  if (news.reset) add_listed();
}

Primary* Ranges::primary_for(const Request& request) const {
  const Range* range = find(request.range);
  Primary* primary = range != nullptr ? range->primary() : nullptr;
  // Until the snapshot is loaded, "not found" could be wrong, and an erase could be undone.
  const bool early = services_.context.view->restoring() && request.op != Op::kRestore &&
                     request.op != Op::kSettle;
  if (primary == nullptr || early) return nullptr;
  if (primary->pipeline().is_deputy() && !request.is_small_call()) return nullptr;
  // Its origin sends it again once it has the view, which a refusal brings.
  if (request.hedge != Hedge::kNone && request.generation != range->term().generation)
    return nullptr;
  const View& view = *services_.context.view;
  if (!primary->serves()) {
    return is_of_snapshot(request.op) && view.is_saved_unserved(request.range) ? primary : nullptr;
  }
  if (view.range(request.range).answers_only_saves && !is_of_snapshot(request.op)) return nullptr;
  if (!is_write(request.op) || request.op == Op::kSettle) return primary;
  if (view.is_sealed()) return nullptr;  // The job's last snapshot would lack the write.
  // A restarted rank joins the list in a moment. Otherwise the write is refused in the log.
  if (view.is_below_floor(request.range) && primary->repair().may_reach_floor()) return nullptr;
  const bool is_erase = request.op == Op::kErase || request.op == Op::kEraseIf;
  return !is_erase && view.awaits_reserve(request.range) ? nullptr : primary;
}

bool Ranges::keeps_cut(RangeId id, std::string_view name) const {
  const Range* range = find(id);
  return range != nullptr && range->primary() == nullptr && range->replica().cuts.has(name);
}

void Ranges::ask_writer(Request&& request) {
  if (Range* range = find(request.range)) range->cuts().keep(request.key, services_.context.now);
  services_.replier.answer(std::move(request.path),
                           services_.context.host.snapshot(request.range, request.key));
}

// The request passes the primary, which must keep the fragments that the cut may need.
void Ranges::refer_to_owner(Request&& request, Member owner) {
  const Context& context = services_.context;
  if (owner.rank.value >= context.layout().size() || context.view->is_dead(owner) ||
      !find(request.range)->cuts().await(request.key, request.argument, context.now)) {
    return services_.replier.answer(std::move(request.path), {Status::kConflict});
  }
  context.count("cut_awaited");
  if (!context.view->is_up(owner)) {
    return services_.replier.answer(std::move(request.path), {Status::kTimeout});
  }
  request.target = owner.rank;
  request.path.hops.push_back(context.self.rank);
  request.note_departure(context.now);
  context.send(owner, std::move(request));
}

bool Ranges::is_too_early(const Request& request) const {
  const Range* range = find(request.range);
  const bool is_of_own_cut =
      request.op == Op::kSnapshot
          ? decode_value<Member>(request.value) == services_.context.self
          : request.op == Op::kExport && keeps_cut(request.range, request.key);
  return range != nullptr && request.op <= Op::kSnapshot && !is_of_own_cut &&
         range->is_too_early(request);
}

uint32_t Ranges::ballot_in(RangeId id) const {
  const Range* range = find(id);
  return range != nullptr ? range->term().ballot : 0;
}

void Ranges::on(Member from, AskVote ask) {
  const Context& context = services_.context;
  Range* range = find(ask.term.range);
  if (range != nullptr && context.view->range(ask.term.range).lists(context.self)) {
    return range->on(from, std::move(ask));
  }
  context.send(from, range != nullptr ? range->vote_in(ask.term)
                                      : Vote{ask.term, lineup_of(ask.term.range)});
}

void Ranges::on(Member from, const LineupNote& note) {
  services_.lineups.note(note.term.range, note.lineup);
  services_.context.send(from, Noted{note.term, note.lineup.serial});
}

void Ranges::on(Request&& request) {
  if (Range* range = find(request.range); range != nullptr && range->passes_on(request)) return;
  Primary* primary = primary_for(request);
  const std::optional<Member> owner =
      request.op == Op::kSnapshot ? decode_value<Member>(request.value) : std::nullopt;
  if (request.value.is_head()) {
    services_.replier.answer(std::move(request.path), {Status::kInvalid});
  } else if (owner == services_.context.self) {
    ask_writer(std::move(request));
  } else if (is_export(request.op) && keeps_cut(request.range, request.key)) {
    find(request.range)->read_own_cut(std::move(request));
  } else if (primary == nullptr) {
    services_.context.count("request_refused");
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
  } else if (request.op == Op::kSnapshot) {
    owner ? refer_to_owner(std::move(request), *owner) : ask_writer(std::move(request));
  } else {
    primary->on(std::move(request));
  }
}

bool Ranges::leave_at_origin(const Request& request, const BlockHandle& offer,
                             const std::function<void()>& pull) {
  const ReturnPath& path = request.path;
  if (path.coder == Coder::kPrimary || !path.hops.empty() || offer.source != path.origin ||
      request.target != services_.context.self.rank || !is_write(request.op) ||
      services_.coding.has_part_of(offer)) {
    return false;
  }
  services_.replier.note_epoch(request.epoch);
  Primary* primary = primary_for(request);
  return primary != nullptr && primary->leave_at_origin(request, offer, pull);
}

bool Ranges::renew(const Request& upload, Member source, const std::function<void()>& pull) {
  if (!upload.is_upload() || upload.target != services_.context.self.rank) return false;
  Primary* primary = primary_for(upload);
  return primary != nullptr && primary->renew(upload, source, pull);
}

void Ranges::on(Member from, CodingMessage&& message) {
  if (const auto* query = std::get_if<NeedQuery>(&message); query != nullptr && query->relay) {
    if (const Range* range = find_current(query->term))
      answer_as_reserve(services_, range->replica(), *query, *query->relay);
    return;
  }
  const auto deliver = [&](auto& each) {
    if constexpr (requires { services_.coding.on(from, std::move(each)); }) {
      services_.coding.on(from, std::move(each));
    } else if (const Range* range = find_current(each.term);
               range != nullptr && range->primary() != nullptr) {
      range->primary()->on(from, std::move(each));
    }
  };
  std::visit(deliver, message);
}

std::optional<Outcome> Ranges::answer_walk(RangeId id, std::string_view key) {
  const Range* range = find(id);
  Primary* primary = range != nullptr ? range->primary() : nullptr;
  const bool answers = primary != nullptr && primary->serves() &&
                       !services_.context.view->range(id).answers_only_saves;
  return answers ? primary->publisher().answer(key) : std::nullopt;
}

Range* Ranges::find_current(Term term) const {
  Range* range = find(term.range);
  const bool is_current =
      range != nullptr && services_.context.view->range(term.range).generation == term.generation;
  return is_current ? range : nullptr;
}

bool Ranges::wants(const Carrier& carrier) const {
  const Term term = term_of(carrier);
  const View& view = *services_.context.view;
  if (term.range.value >= view.layout().size()) return false;
  const Range* range = find(term.range);
  if (const auto* request = std::get_if<Request>(&carrier)) {
    // The cancellation that takes its place is answered with the write's result.
    return range == nullptr || request->target != services_.context.self.rank ||
           range->replica().records.find(request->write_id()) == nullptr;
  }
  const Generation current = view.range(term.range).generation;
  if (term.generation != current) return term.generation > current;
  const auto* stage = std::get_if<Stage>(&carrier);
  return range != nullptr && (stage == nullptr || range->wants(*stage));
}

BlockRoom::Ticket Ranges::ask_for_room(const Request& request, uint64_t bytes) {
  if (request.path.origin.rank.value >= services_.context.layout().size()) return nullptr;
  Range* range = request.target == services_.context.self.rank ? find(request.range) : nullptr;
  return range != nullptr ? range->ask_for_room(request, bytes) : nullptr;
}

void Ranges::on_filling(Carrier& carrier) {
  // Also by a follower that has yet to get the view.
  if (auto* stage = std::get_if<Stage>(&carrier)) return pass_on(services_, std::move(*stage));
  auto* request = std::get_if<Request>(&carrier);
  const Range* range = request != nullptr ? find(request->range) : nullptr;
  Primary* primary = range != nullptr ? range->primary() : nullptr;
  if (primary != nullptr && primary->serves() && request->target == services_.context.self.rank &&
      request->path.origin.rank.value < services_.context.layout().size() &&
      !services_.context.view->is_sealed() &&
      !services_.context.view->awaits_reserve(request->range)) {
    primary->on_filling(std::move(*request));
  }
}

void Ranges::on_missed(const Carrier& carrier, bool is_lost) {
  const Term term = term_of(carrier);
  if (const auto* request = std::get_if<Request>(&carrier)) {
    const Range* range = find(term.range);
    if (range != nullptr && range->primary() != nullptr) range->primary()->on_missed(*request);
  } else if (Range* range = find_current(term)) {
    range->on_missed(std::get_if<Stage>(&carrier), is_lost);
  }
}

void Ranges::on_link_lost(Member peer) {
  services_.coding.on_link_lost(peer);
  for (const auto& range : ranges_) range->on_link_lost(peer);
}

Time Ranges::flush() {
  std::vector<Table>& discarded = repair_.discarded;
  for (const auto& range : ranges_) {
    if (range->is_useless()) discarded.push_back(range->take_table());
  }
  services_.ranges_kept -=
      std::erase_if(ranges_, [](const auto& range) { return range->is_useless(); });
  while (!discarded.empty() && !discarded.back().free_some()) discarded.pop_back();
  Time next = discarded.empty() ? kNever : services_.context.now + kFreeingPause;
  for (const auto& range : ranges_) next = std::min(next, range->flush());
  services_.last_chain.is_leaving = false;
  update_charges();
  return std::min(next, key_indexes_.tend(ranges_));
}

void Ranges::update_charges() {
  uint64_t bytes = 0;
  for (const auto& range : ranges_) {
    bytes += range->replica().cuts.memory_bytes() + range->replica().kept_bytes();
  }
  for (const Table& table : repair_.discarded) bytes += table.memory_bytes();
  held_.set(bytes);
  MemoryAccount::Charge& replaced = services_.replaced_values;
  if (replaced.bytes() > 0) replaced.set(services_.blocks.replaced_bytes());
}

const Replica* Ranges::replica(RangeId id) const {
  const Range* range = find(id);
  return range != nullptr ? &range->replica() : nullptr;
}

std::optional<Head> Ranges::head_of(std::string_view key) const {
  const Range* range = find(services_.context.layout().range_of(key));
  if (range == nullptr || range->primary() == nullptr) return std::nullopt;
  const std::optional<Row> row = range->replica().table.find(key);
  std::optional<Head> head = row ? row->head() : std::nullopt;
  if (head) head->sure = range->primary()->stripes().confirmed(*head);
  return head;
}

uint64_t Ranges::memory_bytes() const {
  uint64_t bytes = services_.coding.keeper.memory_bytes();
  for (const auto& range : ranges_) bytes += range->replica().memory_bytes();
  return bytes;
}

uint64_t Ranges::freeing_bytes() const {
  uint64_t bytes = 0;
  for (const auto& range : ranges_) bytes += range->freeing_bytes();
  return bytes;
}

uint64_t Ranges::largest_value() const {
  uint64_t bytes = 0;
  for (const auto& range : ranges_) bytes = std::max(bytes, range->replica().largest_value());
  return bytes;
}

void Ranges::add_to(Stats& stats) const {
  const Keeper& keeper = services_.coding.keeper;
  stats.blocks = {.fragments = keeper.fragments().size(), .fragment_bytes = keeper.memory_bytes()};
  stats.live_bytes = memory_bytes();
  stats.memory_bytes = stats.live_bytes + services_.context.memory.bytes(MemoryAccount::Use::kHeld);
  stats.memory_budget = std::min(
      stats.memory_budget,
      std::max(stats.memory_bytes, services_.obtainable(stats.memory_budget, stats.live_bytes)));
  for (const auto& range : ranges_) {
    const Table& table = range->replica().table;
    stats.records += range->replica().records.size() + range->replica().tail().size();
    stats.keys += table.size();
    stats.data_bytes += table.data_bytes();
    if (services_.context.view->primary(range->id()) == services_.context.self) {
      stats.primary_keys += table.size();
      stats.primary_bytes += table.whole_bytes();
    }
    if (const Primary* primary = range->primary()) {
      const auto benched = static_cast<uint32_t>(std::ranges::count_if(
          services_.context.view->range(range->id()).holders, [&](Member who) {
            return !contains(primary->pipeline().lineups().newest().players, who);
          }));
      stats.benched_copies += benched;
      stats.most_benched = std::max(stats.most_benched, benched);
      PrefixRoom::add_to(stats, services_.context, table);
      if (primary->pipeline().is_deputy()) continue;
      primary->census().add_to(stats.blocks);
      stats.learners += primary->repair().learners();
      stats.ranges_without_room += primary->repair().lacks_room() ? 1 : 0;
    }
  }
}

}  // namespace holdfast::core
