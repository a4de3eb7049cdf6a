#include "testing/harness/chaos/worker/observer.h"

#include <algorithm>
#include <set>
#include <thread>

#include "client/api/boundary.h"
#include "protocol/membership/view/view.h"
#include "testing/harness/chaos/timeline.h"
#include "testing/harness/history/entry_file.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

constexpr Duration kViewInterval = 10ms;
constexpr Duration kScanInterval = 1s;
constexpr int kMostTries = 5;

template <class Answer>
Answer ask(Store& store, core::Op question) {
  // A process that is starved or stopped while it asks runs out of time.
  for (int tries = 0; tries < kMostTries; ++tries) {
    const core::Outcome outcome =
        core::endpoint_of(store.raw())
            .run({.op = question, .target = store.raw()->session->member().value().rank.value});
    if (auto answer = core::decode_value<Answer>(outcome.value)) return std::move(*answer);
  }
  throw std::runtime_error("a rank did not answer a question about itself");
}

ViewNote note_of(const core::View& view, const std::vector<core::Rank>& suspended_before) {
  const core::Layout& layout = view.layout();
  ViewNote note{.epoch = view.epoch(), .fewest_copies = UINT32_MAX, .fewest_domains = UINT32_MAX};
  for (core::RangeId range; range.value < layout.size(); range = range.next()) {
    uint32_t copies = 0;
    std::set<core::DomainId> domains;
    for (const core::Member holder : view.range(range).holders) {
      if (!view.is_up(holder)) continue;
      ++copies;
      domains.insert(layout.domain_of(holder.rank));
    }
    note.copies += std::min(copies, layout.copies());
    note.fewest_copies = std::min(note.fewest_copies, copies);
    note.fewest_domains = std::min(note.fewest_domains, static_cast<uint32_t>(domains.size()));
    note.short_ranges += copies < layout.copies() ? 1 : 0;
    note.unavailable_ranges += view.serves_all(range) ? 0 : 1;
  }
  note.suspended = static_cast<uint32_t>(view.suspended().size());
  std::ranges::set_difference(view.suspended(), suspended_before,
                              std::back_inserter(note.newly_suspended));
  for (core::Rank& rank : note.newly_suspended) rank.value = view.numbering().in_program(rank);
  return note;
}

}  // namespace

core::Stats own_stats(Store& store) {
  if (store.raw()->session->local() == nullptr) return {};  // A thin rank keeps none.
  return ask<core::Stats>(store, core::Op::kStats);
}

void watch_views(const std::stop_token& stop, Store& store, Time start,
                 const std::filesystem::path& file, const std::atomic<bool>& has_load_ended) {
  EntryFile views(file);
  core::ViewPtr view;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kViewInterval)) {
    if (view && view->epoch() == own_stats(store).epoch) continue;
    const Duration at = wall_time() - start;
    const bool is_after_load = has_load_ended;
    const core::ViewPtr before = view;
    view = core::View::from_image(ask<core::ViewImage>(store, core::Op::kView),
                                  before ? before->shared_layout() : nullptr);
    ViewNote note = note_of(*view, before ? before->suspended() : std::vector<core::Rank>());
    note.at = at;
    note.is_after_load = is_after_load;
    views.append(note);
  }
}

void keep_scanning(const std::stop_token& stop, Store& store, Time start, core::Member self,
                   const std::string& prefix, HistoryWriter& history) {
  for (Time due = start; !stop.stop_requested(); std::this_thread::sleep_for(kViewInterval)) {
    if (wall_time() < due) continue;
    Scan scan{.client = self, .prefix = prefix, .begin = wall_time()};
    due = scan.begin + kScanInterval;
    try {
      Cursor cursor = store.scan(scan.prefix).value();
      for (const std::string_view key : cursor) scan.keys.emplace_back(key);
    } catch (const Error&) {
      continue;  // A scan may fail, so long as it says so.
    }
    scan.end = wall_time();
    history.add(scan);
  }
}

}  // namespace holdfast::harness
