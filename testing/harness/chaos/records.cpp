#include "testing/harness/chaos/records.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::harness {
namespace {

namespace fs = std::filesystem;

uint64_t blocks_outside_odds(const core::Stats& stats) {
  return stats.blocks.thin + stats.blocks.unsafe + stats.blocks.lost;
}

// Adds one process's samples, turning its running totals into ticks. Returns its last figures.
core::Stats add_samples(const fs::path& file, bool is_first_process, Timeline& timeline) {
  core::Stats before;
  bool is_first = true;
  for (Sample& sample : read_entries<Sample>(file)) {
    timeline.findings.merge(sample.findings);
    timeline.costs.merge(sample.costs);
    if (is_first && is_first_process) {
      timeline.held_bytes += sample.stats.primary_bytes;
      before = sample.stats;
      if (const uint64_t blocks = blocks_outside_odds(sample.stats); blocks > 0) {
        timeline.findings.add(
            {Flaw::kThin, "",
             fmt::format("{} blocks of one rank were outside the odds after storing", blocks)});
      }
    }
    is_first = false;
    if (sample.index == Sample::kNoTick) continue;
    sample.tick.requests_sent = sample.stats.requests_sent - before.requests_sent;
    sample.tick.repair_bytes = sample.stats.repair_bytes_received - before.repair_bytes_received;
    sample.tick.unsafe_blocks = blocks_outside_odds(sample.stats);
    if (sample.index >= timeline.ticks.size()) timeline.ticks.resize(sample.index + 1);
    timeline.ticks[sample.index].merge(sample.tick);
    before = std::move(sample.stats);
  }
  return before;
}

std::string stem_of(const fs::path& directory, uint32_t first_node) {
  return directory / fmt::format("from-node-{}", first_node);
}

}  // namespace

void gather(const RunFiles& files, const Script& script, std::span<const core::Rank> ranks,
            Evidence& evidence) {
  Timeline& timeline = evidence.timeline;
  load(files.directory, evidence.history);
  if (fs::exists(files.views())) {
    std::ranges::partition_copy(read_entries<ViewNote>(files.views()),
                                std::back_inserter(timeline.later_views),
                                std::back_inserter(timeline.views), &ViewNote::is_after_load);
  }
  std::vector<StageNote>& stages = timeline.machines.front().stages;
  for (const fs::path& file : tools::files_below(files.directory, {kStagesExtension})) {
    std::ranges::move(read_entries<StageNote>(file), std::back_inserter(stages));
  }
  for (const core::Rank rank : ranks) {
    if (const std::optional<Time> opened = files.marked(rank, "opened")) {
      stages.push_back({"open", rank, timeline.costs.last_launch, opened->time_since_epoch()});
    }
    const auto note_last = [&](std::string_view stage, Duration& last) {
      last = std::max(last, files.marked(rank, stage).value_or(Time{}) - Time(timeline.start));
    };
    note_last("audited", timeline.audited);
    note_last("closed", timeline.closed);
    const auto deaths = std::ranges::count_if(script.faults, [&](const PlannedFault& planned) {
      return planned.loses_memory() && std::ranges::binary_search(planned.ranks, rank);
    });
    for (core::Incarnation life; life.value <= deaths; life = life.next()) {
      const fs::path file = files.stem({rank, life}) + std::string(kSamplesExtension);
      if (!fs::exists(file)) continue;
      const core::Stats last = add_samples(file, life.value == 0, timeline);
      timeline.count_events(last.events);
      if (life.value < deaths) timeline.lost_bytes += last.data_bytes + last.blocks.fragment_bytes;
    }
  }
}

void prepare_to_save(const fs::path& directory, uint32_t first_node) {
  fs::create_directories(directory);
  if (fs::exists(stem_of(directory, first_node) + std::string(kHistoryExtension))) {
    throw std::runtime_error(
        fmt::format("{:?} holds an earlier run; name another directory", directory.string()));
  }
}

void save(const Evidence& evidence, const fs::path& directory) {
  const std::string stem = stem_of(directory, evidence.timeline.nodes.front());
  save(evidence.history, stem + std::string(kHistoryExtension));
  EntryFile(stem + std::string(kTimelineExtension)).append(evidence.timeline);
}

std::optional<Timeline> load_timeline(std::span<const fs::path> paths) {
  std::optional<Timeline> merged;
  for (const fs::path& path : paths) {
    if (!fs::is_directory(path)) continue;
    for (const fs::path& file : tools::files_below(path, {kTimelineExtension})) {
      for (Timeline& timeline : read_entries<Timeline>(file)) {
        if (merged) {
          merged->merge(timeline);
        } else {
          merged = std::move(timeline);
        }
      }
    }
  }
  return merged;
}

}  // namespace holdfast::harness
