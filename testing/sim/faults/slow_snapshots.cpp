#include "testing/sim/faults/slow_snapshots.h"

#include <fmt/format.h>

#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"
#include "wire/cut_terms.h"
#include "wire/listed_block.h"

namespace holdfast::sim {

SlowSnapshots::SlowSnapshots(Cluster& cluster, Span time_per_page, Duration patience)
    : cluster_(cluster), time_per_page_(time_per_page), patience_(patience) {
  for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
    cluster.agenda().after(1ms, [this, id] { begin({id, 1}); });
  }
}

// The cut's owner reads it, as a real writer does, and the primary makes the other calls. Any
// failure ends the cut.
void SlowSnapshots::ask(const Save& save, Call call, std::function<void(const Outcome&)> then) {
  const std::optional<Member> asker =
      is_export(call.op) ? save.owner : cluster_.view().primary(save.range);
  Process* process = asker ? cluster_.find(*asker) : nullptr;
  if (process == nullptr || is_stopped_) return release(save);
  call.key = "/slow";
  call.target = save.range.value;
  process->call(std::move(call),
                [this, save, then = std::move(then)](std::optional<Outcome> outcome) {
                  outcome && outcome->status == Status::kOk ? then(*outcome) : release(save);
                });
}

void SlowSnapshots::begin(const Save& save) {
  const Call cut{.op = Op::kCut,
                 .value = encode_value(CutTerms{kCutHold, patience_}),
                 .argument = save.attempt};
  ask(save, cut, [this, save](const Outcome& taken) {
    Save own = save;
    own.owner = decode_value<Member>(taken.value).value();
    own.cut = taken.version;
    note_rows(own);
    ask(own, {.op = Op::kCheckCut, .value = encode_value(mark_of(taken)), .argument = own.attempt},
        [this, own](const Outcome&) { read(own, 0, ""); });
  });
}

void SlowSnapshots::note_rows(Save& save) const {
  const Process* owner = cluster_.find(save.owner);
  const core::Replica* replica = owner != nullptr ? owner->peer().replica(save.range) : nullptr;
  if (replica == nullptr) return;
  const View& view = owner->peer().view();
  const Version end = view.version_at(view.range(save.range).generation, replica->committed());
  if (generation_of(end) != generation_of(save.cut) ||
      (save.cut - end) % core::kVersionsPerBallot != 0) {
    return;
  }
  save.unread = std::make_shared<std::map<std::string, Version>>();
  replica->table.walk(core::Cursor(), [&](uint64_t, const core::Row& row) {
    return save.unread->emplace(row.key(), row.version()).second;
  });
}

void SlowSnapshots::check(const Save& save, const Page& page) {
  const auto fail = [&](std::string_view fault, std::string_view key, Version version) {
    throw Violation("one instant", fmt::format("the cut of range {} {} version {} of {:?}",
                                               save.range.value, fault, version, key));
  };
  for (const Item& item : page.items) {
    const auto row = save.unread->extract(std::string(item.key));
    if (!row || row.mapped() != item.version) fail("should not have", item.key, item.version);
  }
  if (!page.last || save.unread->empty()) return;
  fail("lacks", save.unread->begin()->first, save.unread->begin()->second);
}

void SlowSnapshots::read(const Save& save, uint64_t position, const std::string& key) {
  const Call next{.op = Op::kExport, .value = Value::copy_of(key), .argument = position};
  cluster_.agenda().after(time_per_page_, [this, save, next] {
    ask(save, next, [this, save](const Outcome& outcome) {
      std::optional<Page> page = decode_value<Page>(outcome.value);
      if (!page || outcome.version != save.cut) return release(save);
      if (save.unread) check(save, *page);
      read_blocks(save, std::make_shared<const Page>(*std::move(page)), 0, 0);
    });
  });
}

void SlowSnapshots::read_blocks(const Save& save, const std::shared_ptr<const Page>& page,
                                size_t next, size_t bytes) {
  constexpr size_t kBytesOfPage = size_t{1} << 20;
  while (next < page->items.size() && !listed_block_in(page->items[next].value)) ++next;
  if (next == page->items.size()) {
    if (!page->last) return read(save, page->next, page->next_key);
    ++saved_;
    return release(save);
  }
  const Call call{.op = Op::kExportBlock, .value = Value::copy_of(page->items[next].key)};
  const bool waits = bytes >= kBytesOfPage;
  cluster_.agenda().after(waits ? time_per_page_ : Span{}, [=, this] {
    ask(save, call, [=, this](const Outcome& block) {
      if (block.version != save.cut) return release(save);
      read_blocks(save, page, next + 1, (waits ? 0 : bytes) + block.value.size());
    });
  });
}

// Checking an attempt that was never made drops the earlier ones.
void SlowSnapshots::release(const Save& save) {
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
