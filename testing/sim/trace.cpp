#include "testing/sim/trace.h"

#include <fmt/format.h>

#include "testing/sim/describe.h"

namespace holdfast::sim {

Trace::Trace(Cluster& cluster, TraceFilter filter, std::ostream& out)
    : cluster_(cluster), filter_(std::move(filter)), out_(out) {
  const Layout& layout = cluster.layout();
  if (!filter_.key.empty()) filter_.range = layout.range_of(filter_.key).value;
  for (uint32_t rank = 0; rank < layout.size(); ++rank) {
    print("world", fmt::format("rank {} is on node {} in domain {}", rank,
                               layout.node_of({rank}).value, layout.domain_of(Rank{rank}).value));
  }
  print_changes(cluster.view());
  cluster.watch(*this);
}

void Trace::print(std::string_view who, std::string_view text) {
  out_ << fmt::format("{:11.6f} {:>5} {}\n", seconds_of(cluster_.now()), who, text);
}

bool Trace::shows(Rank rank) const { return !filter_.rank || *filter_.rank == rank.value; }

bool Trace::shows_now() const {
  const double now = seconds_of(cluster_.now());
  return now >= filter_.from_seconds && now <= filter_.to_seconds;
}

void Trace::print_message(const Process& at, std::string_view arrow, Member other,
                          const Envelope& envelope) {
  if (!shows_now() || !shows(at.rank())) return;
  if (!filter_.heartbeats && kind_of(envelope.message) == "Heartbeat") return;
  const std::string text = describe(envelope.message);
  // A reply names no range, so under that filter the call's own line stands for it.
  if (filter_.range && text.find(fmt::format("range=#{} ", *filter_.range)) == std::string::npos) {
    return;
  }
  print(describe(at.member()),
        fmt::format("{} {} e{} {}", arrow, describe(other), describe(envelope.epoch), text));
}

void Trace::on_send(const Process& from, Member to, const Envelope& envelope) {
  print_message(from, "->", to, envelope);
}

void Trace::on_receive(const Process& at, Member from, const Envelope& envelope) {
  print_message(at, "<-", from, envelope);
}

void Trace::on_call(const Process& at, const Call& call, const Outcome* outcome) {
  if (!shows_now() || !shows(at.rank())) return;
  const uint32_t range =
      call.op == Op::kScan ? call.target : cluster_.layout().range_of(call.key).value;
  if (filter_.range && *filter_.range != range) return;
  print(describe(at.member()),
        outcome == nullptr ? fmt::format("calls {} in range {}", describe(call), range)
                           : fmt::format("returns {} for {}", describe(*outcome), describe(call)));
}

void Trace::on_view(const Process& process) {
  const View& view = process.peer().view();
  if (view.epoch() > shown_->epoch) print_changes(view);
  on_note(process, fmt::format("holds view {}", describe(view.epoch())));
}

void Trace::print_changes(const View& view) {
  const std::string who = fmt::format("e{}", describe(view.epoch()));
  ViewImage image = view.image();
  for (uint32_t index = 0; index < image.ranks.size(); ++index) {
    const RankState& state = image.ranks[index];
    if (!shown_ || shown_->ranks[index] == state) continue;
    constexpr std::array kStandings = {"up", "silent", "dead"};
    print(who, fmt::format("rank {} on {} is {}{}", describe(view.member({index})),
                           view.layout().site_of({index}).node,
                           kStandings.at(static_cast<size_t>(state.standing)),
                           view.is_leaving({index}) ? " and leaving"
                           : state.finished         ? " and finished"
                                                    : ""));
  }
  for (uint32_t index = 0; index < image.ranges.size(); ++index) {
    const RangeState& range = image.ranges[index];
    if (shown_ && shown_->ranges[index] == range) continue;
    if (filter_.range && *filter_.range != index) continue;
    print(who, fmt::format("range {} generation {} holders {}{}", index, range.generation.value,
                           describe(range), view.serves({index}) ? "" : " unavailable"));
  }
  if (!shown_ || shown_->council != image.council || shown_->floor != image.floor) {
    print(who, fmt::format("council {}, floor of {} nodes in {} domains",
                           describe(Members(image.council.begin(), image.council.end())),
                           image.floor.nodes, image.floor.domains));
  }
  shown_ = std::move(image);
}

void Trace::on_note(const Process& process, std::string_view text) {
  if (shows_now() && shows(process.rank())) print(describe(process.member()), text);
}

void Trace::on_fault(std::string_view text) { print("world", text); }

}  // namespace holdfast::sim
