#include "sim/faults/slow_snapshots.h"

#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::sim {

SlowSnapshots::SlowSnapshots(Cluster& cluster, Span time_per_page, Duration patience)
    : cluster_(cluster), time_per_page_(time_per_page), patience_(patience) {
  for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
    cluster.agenda().after(1ms, [this, id] { begin({id, 1}); });
  }
}

// The range's primary asks, as a real writer does. Any failure ends the cut.
void SlowSnapshots::ask(Save save, Call call, std::function<void(const Outcome&)> then) {
  const std::optional<Member> primary = cluster_.view().primary(save.range);
  Process* process = primary ? cluster_.find(*primary) : nullptr;
  if (process == nullptr || is_stopped_) return release(save);
  call.key = "/slow";
  call.target = save.range.value;
  process->call(std::move(call),
                [this, save, then = std::move(then)](std::optional<Outcome> outcome) {
                  outcome && outcome->status == Status::kOk ? then(*outcome) : release(save);
                });
}

void SlowSnapshots::begin(Save save) {
  const Call cut{.op = Op::kCut,
                 .value = encode_value(CutTerms{kCutHold, patience_}),
                 .argument = save.attempt};
  ask(save, cut, [this, save](const Outcome&) {
    ask(save, {.op = Op::kCheckCut, .argument = save.attempt},
        [this, save](const Outcome&) { read(save, 0, ""); });
  });
}

void SlowSnapshots::read(Save save, uint64_t position, const std::string& key) {
  const Call next{.op = Op::kExport, .value = Value::copy_of(key), .argument = position};
  cluster_.agenda().after(time_per_page_, [this, save, next] {
    ask(save, next, [this, save](const Outcome& outcome) {
      const std::optional<Page> page = decode_value<Page>(outcome.value);
      if (page && !page->last) return read(save, page->next, page->next_key);
      if (page) ++saved_;
      release(save);
    });
  });
}

// Checking an attempt that was never made drops the earlier ones.
void SlowSnapshots::release(Save save) {
  const std::optional<Member> primary = cluster_.view().primary(save.range);
  if (Process* process = primary ? cluster_.find(*primary) : nullptr) {
    process->call({.op = Op::kCheckCut,
                   .key = "/slow",
                   .argument = save.attempt + 1,
                   .target = save.range.value},
                  [](const std::optional<Outcome>&) {});
  }
  if (is_stopped_) return;
  cluster_.agenda().after(kHeartbeatPeriod, [this, save] {
    begin({save.range, save.attempt + 2});
  });
}

}  // namespace holdfast::sim
