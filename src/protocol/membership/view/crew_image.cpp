#include "protocol/membership/view/crew_image.h"

#include "base/checksum.h"
#include "protocol/kademlia/codes.h"
#include "protocol/membership/view/thin_ranks.h"
#include "wire/codec.h"

namespace holdfast::core {

namespace {

// Without proof of its exit, a thin rank is dead only because its storers were.
void note_if_stranded(CrewImage& crew, const View& view, const ThinState& state) {
  const bool is_with_node = state.standing != reported_state(view, state.member.rank).standing;
  if (!is_with_node && (state.standing != Standing::kDead || state.has_exited)) return;
  const uint32_t node = crew.numbering.node_of(state.member.rank);
  if (crew.strandings.empty() || crew.strandings.back().node != node)
    crew.strandings.push_back({node});
  Stranding& stranding = crew.strandings.back();
  stranding.since =
      std::max(stranding.since, is_with_node ? view.state(state.host.rank).since : state.since);
  stranding.is_silent |= state.standing == Standing::kSilent;
}

void add_thin_ranks(CrewImage& crew, const View& view) {
  crew.numbering = view.numbering();
  for (const ThinEnds& ends : view.thin_ends()) {
    if (ends.finished != 0) crew.thin_ends.push_back({ends.group, ends.finished, ends.left});
  }
  for (const ThinState& state : thin_exceptions(view)) {
    const Member who = state.member;
    note_if_stranded(crew, view, state);
    if (state.is_down()) crew.down.push_back(who.rank);
    if (state.standing == Standing::kDead && !state.finished) crew.dead.push_back(who.rank);
    if (state.has_exited) crew.gone.push_back(who.rank);
    if (state.finished) crew.finished.push_back(who.rank);
    if (who.incarnation != Incarnation{}) crew.restarted.push_back(who);
    if (state.standing == Standing::kSilent) crew.silent.push_back(who);
    if (state.has_left) crew.leaving.push_back(who);
  }
}

}  // namespace

CrewImage crew_image_of(const View& view) {
  CrewImage crew{.epoch = view.epoch(),
                 .resets = {view.ranges(), view.block_resets(), view.plan().source},
                 .reset_ranges = all_reset_ranges(view.ranges(), view.plan().source),
                 .size = view.layout().size(),
                 .copies = view.layout().copies(),
                 .domains = view.layout().domain_count(),
                 .ended_well = view.ended_well()};
  for (Rank rank; rank.value < crew.size; rank = rank.next()) {
    const RankState& state = view.state(rank);
    if (state.is_down()) crew.down.push_back(rank);
    if (view.is_dead(view.member(rank)) && !state.finished) crew.dead.push_back(rank);
    if (view.is_gone(view.member(rank))) crew.gone.push_back(rank);
    if (state.finished) crew.finished.push_back(rank);
    if (state.drained) crew.ended_well.push_back(view.member(rank));
    if (state.incarnation != Incarnation{}) crew.restarted.push_back(view.member(rank));
    if (state.standing == Standing::kSilent) crew.silent.push_back(view.member(rank));
    if (view.is_leaving(rank)) crew.leaving.push_back(view.member(rank));
  }
  add_thin_ranks(crew, view);
  return crew;
}

std::vector<Rank> all_down_in(const CrewImage& crew) {
  std::vector<Rank> down = crew.down;
  for (const ThinEnds& ends : crew.thin_ends) {
    for (uint64_t rest = ends.left; rest != 0; rest &= rest - 1) {
      const Rank rank{ends.group * ThinEnds::kRanks + std::countr_zero(rest)};
      if (!std::ranges::binary_search(crew.down, rank) &&
          !std::ranges::binary_search(crew.restarted, rank, {}, &Member::rank)) {
        down.push_back(rank);
      }
    }
  }
  return down;
}

std::vector<Stretch> stretches_of(const Layout& layout) {
  std::vector<Stretch> stretches;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const Stretch own{rank, layout.node_of(rank), layout.domain_of(rank)};
    if (stretches.empty() || stretches.back().node != own.node ||
        stretches.back().domain != own.domain) {
      stretches.push_back(own);
    }
  }
  return stretches;
}

CodesInUse codes_in_use(const Layout& layout, const std::vector<Rank>& down) {
  const auto is_up = [&](Rank rank) { return !std::ranges::binary_search(down, rank); };
  CodesInUse codes;
  for (const RangeId range : layout.distinct_crews()) {
    const auto choice = choose_code(layout, range, is_up);
    const auto code = choice ? std::optional(choice->code) : std::nullopt;
    if (std::ranges::count(codes, code) == 0) codes.push_back(code);
  }
  return codes;
}

void CrewAnswers::read(const View& view) {
  const SavePlan& plan = view.plan();
  CrewNews news{.crew = crew_image_of(view),
                .codes = {std::nullopt},
                .launch = plan.lineage.launch,
                .series = plan.series.directory,
                .turn = plan.owner ? plan.owner->turn : ""};
  if (view.codes_blocks()) news.codes = codes_in_use(view.layout(), news.crew.down);
  std::vector<Stretch> stretches = stretches_of(view.layout());
  news.digests.stretches = hash_of(encode(stretches));
  news.digests.whole = hash_of(encode(news));
  without_stretches_ = encode_value(news);
  news.stretches = std::move(stretches);
  whole_ = encode_value(news);
  digests_ = news.digests;
  epoch_ = view.epoch();
}

Value CrewAnswers::answer(const View& view, const Value& question) {
  if (epoch_ != view.epoch()) read(view);
  const CrewDigests has = decode_value<CrewDigests>(question).value_or(CrewDigests{});
  if (has.whole == digests_.whole) return {};
  return has.stretches == digests_.stretches ? without_stretches_ : whole_;
}

}  // namespace holdfast::core
