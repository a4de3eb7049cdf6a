#include "snapshot/series_fence.h"

#include <fmt/format.h>

#include <set>

#include "base/errors.h"
#include "directory/job_search.h"
#include "runtime/hanging_look.h"
#include "snapshot/save.h"
#include "snapshot/series_entries.h"

namespace holdfast::core {
namespace {

// A mistake here is safe, as the first snapshot of either store stops the other.
bool is_void(const std::filesystem::path& claim) {
  try {
    const Directory directory(claim);
    const bool was_starting = directory.read_meeting().has_value();
    const std::optional<JobRecord> job = directory.read_job();
    return job ? is_proved_dead(*job) : was_starting;
  } catch (const StartError&) {
    return false;
  }
}

// A directory serves one store after another.
std::filesystem::path notice_folder_of(const Tenant& tenant) {
  return std::filesystem::path(tenant.directory) / ("holdfast.ousted" + tenant.claim);
}

}  // namespace

std::vector<std::filesystem::path> claims_in(const std::filesystem::path& series) {
  std::vector<std::filesystem::path> claims;
  std::error_code ignored;
  for (std::filesystem::directory_iterator file(series, ignored); file != end(file);
       file.increment(ignored)) {
    if (file->path().filename().native().starts_with(kClaimPrefix)) claims.push_back(file->path());
  }
  return claims;
}

void leave_notice(const Tenant& earlier, const Tenant& own) {
  const std::filesystem::path notice = notice_folder_of(earlier) / own.claim;
  create_directory(notice.parent_path());
  create_directory(notice);
  write_tenant(notice, own);
}

// HOLDFAST_DIR may hang while the series' disk works, and saves must then go on.
std::vector<std::filesystem::path> notices_to(const Tenant& tenant) {
  const auto found = std::make_shared<std::vector<std::filesystem::path>>();
  if (!look_unless_it_hangs(
          [found, folder = notice_folder_of(tenant)] { *found = claims_in(folder); }))
    return {};
  return *found;
}

std::vector<uint64_t> launches_in(const std::filesystem::path& series) {
  std::set<uint64_t> launches;
  for (const SeriesEntry& entry : list_series(series)) {
    if (!entry.is_partial && entry.origin) launches.insert(entry.origin->lineage.launch);
  }
  return {launches.begin(), launches.end()};
}

void end_others_saves(const std::filesystem::path& series, const Tenant& own) {
  for (const SeriesEntry& entry : list_series(series)) {
    if (entry.is_partial && read_tenant(entry.path).value_or(own) != own) {
      discard_snapshot(entry.path);
    }
  }
}

// The claims are read first, as a store drops its own only once a snapshot names it.
void refuse_if_taken_over(const std::filesystem::path& series, const SavePlan& plan) {
  for (const SeriesEntry& entry : list_series(series)) {
    if (!supersedes(entry, plan.lineage)) continue;
    throw SeriesTakenOver(
        fmt::format("batch job {} has been requeued, and its later run has taken over {}",
                    plan.lineage.batch_job.id, quoted_path(series)));
  }
  if (!plan.tenant) return;
  const auto refuse_if_anothers = [&](const std::filesystem::path& folder) {
    const std::optional<Tenant> other = read_tenant(folder);
    if (!other || other == plan.tenant) return;
    throw SeriesTakenOver(fmt::format(
        "another job, in {}, has taken over {} since this one started; give each store its own "
        "HOLDFAST_SNAPSHOT_DIR, and save this one elsewhere with `holdfast snapshot PATH`",
        quoted_path(other->directory), quoted_path(series)));
  };
  for (const std::filesystem::path& claim : claims_in(series)) {
    const Tenant other = read_tenant(claim).value_or(*plan.tenant);
    if (other == plan.tenant || std::ranges::count(plan.earlier_tenants, other) > 0) continue;
    if (!is_void(claim)) refuse_if_anothers(claim);
  }
  for (const std::filesystem::path& notice : notices_to(*plan.tenant)) {
    if (!is_void(series / notice.filename())) refuse_if_anothers(notice);
  }
  bool is_newest = true;
  for (const SeriesEntry& entry : list_series(series)) {
    // One that has been given another number was put there on purpose.
    if (entry.is_partial || !entry.origin || entry.origin->number != entry.number) continue;
    // Once snapshots have been removed by hand, a successor draws their numbers again.
    const bool is_stranger =
        std::ranges::count(plan.earlier_launches, entry.origin->lineage.launch) == 0;
    if (entry.number > plan.lineage.newest_at_launch || (is_newest && is_stranger)) {
      refuse_if_anothers(entry.path);
    }
    is_newest = false;
  }
}

// A store may have had no room for its claim. Of two such savers, each ends the other's save.
void check_right_to_publish(const std::filesystem::path& series, const SavePlan& plan) {
  if (!plan.tenant) return;
  refuse_if_taken_over(series, plan);
  end_others_saves(series, *plan.tenant);
  refuse_if_taken_over(series, plan);
}

}  // namespace holdfast::core
