#include "client/policy/tenancy.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/config/launch_variables.h"
#include "node/bootstrap/start_context.h"
#include "node/directory/job_search.h"
#include "node/guest/attach.h"
#include "snapshot/save.h"
#include "snapshot/series_entries.h"
#include "snapshot/series_fence.h"
#include "snapshot/writer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// Some ranks of a store still answer for a moment after others have closed it.
constexpr Duration kTimeToVacate = std::chrono::seconds(3);
constexpr Duration kLongestTenantSilence = std::chrono::seconds(5);
constexpr std::chrono::milliseconds kTenantLookInterval{100};
constexpr int kMostClaimsTried = 8;

std::optional<Tenant> tenant_of_newest(const fs::path& series) {
  for (const SeriesEntry& entry : list_series(series)) {
    if (entry.is_partial) continue;
    if (std::optional<Tenant> tenant = read_tenant(entry.path)) return tenant;
  }
  return std::nullopt;
}

// A guest waits for a store that is starting. The directory may have gone to another store since,
// or the series may be a copy.
bool still_saves_in(const fs::path& series, const std::string& directory, Duration patience,
                    Time deadline) {
  const Time vacated_by = std::min(read_clock() + std::min(kTimeToVacate, patience), deadline);
  for (;; std::this_thread::sleep_for(kTenantLookInterval)) {
    Outcome answer;
    const Duration timeout = std::clamp(deadline - read_clock(), Duration{}, patience);
    try {
      answer = attach({.dir = directory, .timeout = timeout})->run({.op = Op::kView});
    } catch (const StartError&) {
      if (timeout == patience || read_clock() < deadline) return false;
      throw SnapshotError(fmt::format(
          "the start had no time left to ask whether the store in {} still saves in {}; raise "
          "HOLDFAST_TIMEOUT",
          quoted_path(directory), quoted_path(series)));
    }
    // A store whose view cannot be read runs too.
    const ViewPtr view = decode_value<ViewImage>(answer.value) ? view_in(answer) : nullptr;
    if (view && (view->closing() || !view->plan().series.saves_itself() ||
                 !is_same_place(view->plan().series.directory, series))) {
      return false;
    }
    if (read_clock() + kTenantLookInterval >= vacated_by) return true;
  }
}

void refuse_if_of_earlier_release(const fs::path& series, const Directory& directory) {
  std::optional<JobRecord> job;
  try {
    job = directory.read_job();
  } catch (const StartError&) {
    return;
  }
  if (!job || !job->is_of_other_release() || job->finished || is_proved_dead(*job)) return;
  throw SnapshotError(fmt::format(
      "a job of an earlier version of Holdfast may still run and save in {}; wait for its end, or "
      "if it has ended, remove {}",
      quoted_path(series), quoted_path(directory.job_path())));
}

// A launch has proved that its own directory is free. A requeue ends the earlier run, even if its
// nodes live on.
void refuse_if_held(const fs::path& series, const Tenant& other, const Tenant& own,
                    Duration patience, Time deadline = kNever) {
  if (own.batch_job.supersedes(other.batch_job)) return;
  const std::string directory = where_to_ask(series, other);
  if (is_same_place(directory, own.directory)) return;
  refuse_if_of_earlier_release(series, Directory(directory));
  if (!still_saves_in(series, directory, patience, deadline)) return;
  const std::string store = fs::path(other.directory).filename() == other.claim
                                ? "a store with no HOLDFAST_DIR"
                                : "the store in " + quoted_path(other.directory);
  throw SnapshotError(
      fmt::format("{} still runs and saves in {}; give each store its own HOLDFAST_SNAPSHOT_DIR, "
                  "or start this one when all ranks of that one have ended",
                  store, quoted_path(series)));
}

// With no room for a claim the store must still start, so it renames that of the store before. If
// there is none, it is detached.
void stake(const fs::path& claim, const Tenant& tenant,
           absl::FunctionRef<std::vector<fs::path>()> list_claims) {
  std::error_code error;
  create_directories(claim / kHeldName, error);
  if (error) {
    remove(claim, error);
    const std::vector<fs::path> earlier = list_claims();
    if (earlier.empty()) return;
    rename(earlier.front(), claim, error);
    remove(claim / kTenantName, error);
    fs::remove(Directory(claim).job_path(), error);
  }
  try {
    write_tenant(claim, tenant);
  } catch (const SnapshotError&) {  // NOLINT(bugprone-empty-catch): its name is what counts.
  }
}

// Where all may make names, as in /tmp, a stranger can make the directory first, and may then
// rename or replace its snapshots. A colleague's has a group of this user. The claim shows which
// user this is, as a file server may map it to another.
void refuse_strangers_series(const fs::path& series, const fs::path& claim) {
  struct stat own {};
  struct stat folder {};
  struct stat parent {};
  if (stat(claim.c_str(), &own) != 0 || stat(series.c_str(), &folder) != 0 ||
      stat((series / "..").c_str(), &parent) != 0 || (parent.st_mode & S_IWOTH) == 0 ||
      folder.st_uid == own.st_uid || folder.st_uid == 0 || folder.st_uid == parent.st_uid ||
      folder.st_gid == getegid() || group_member(folder.st_gid) != 0) {
    return;
  }
  discard_snapshot(claim);
  throw SnapshotError(fmt::format(
      "HOLDFAST_SNAPSHOT_DIR is {}, which belongs to user {} and to no group of yours, and any "
      "user "
      "could have made it there; name a directory of your own, or of a group that you are in",
      quoted_path(series), folder.st_uid));
}

}  // namespace

std::vector<Tenant> tenants_of(const fs::path& series) {
  std::vector<Tenant> tenants;
  const auto add = [&](const std::optional<Tenant>& tenant) {
    if (tenant && std::ranges::count(tenants, *tenant) == 0) tenants.push_back(*tenant);
  };
  for (const fs::path& claim : claims_in(series)) add(read_tenant(claim));
  add(tenant_of_newest(series));
  return tenants;
}

std::string where_to_ask(const fs::path& series, const Tenant& tenant) {
  const fs::path claim = series / tenant.claim;
  std::optional<JobRecord> claimed;
  try {
    claimed = Directory(claim).read_job();
    if (!claimed) return tenant.directory;
    const std::optional<JobRecord> seen = Directory(tenant.directory).read_job();
    if (seen && (seen->secret == claimed->secret || seen->has_finished(claimed->secret))) {
      return tenant.directory;
    }
  } catch (const StartError&) {
    if (claimed) return claim;
    throw SnapshotError(fmt::format(
        "cannot tell whether the store in {} still saves in {}, as its record cannot be read, or "
        "is of another user or version; if it has ended, remove {}",
        quoted_path(tenant.directory), quoted_path(series), quoted_path(claim)));
  }
  return claim;
}

void refuse_anothers_series(const fs::path& series, const SavePlan& plan) {
  for (const Tenant& other : tenants_of(series)) {
    const std::optional<SeriesEntry> newest = newest_entry(series, {});
    if (!newest || !(is_saved_by(*newest, plan.lineage.launch) ||
                     id_of(read_manifest(newest->path)) == plan.source.id)) {
      throw SnapshotError(
          fmt::format("HOLDFAST_SNAPSHOT_DIR is {}, from which the job in {} would resume; name a "
                      "new directory "
                      "to save in",
                      quoted_path(series), quoted_path(other.directory)));
    }
    refuse_if_held(series, other, {}, kLongestTenantSilence);
  }
}

// Each store looks again once it has made its claim. So of two that start at once, at least one
// sees the other, and withdraws until it knows whether that one runs.
void Tenancy::take(SavePlan& plan, const RankConfig& config, uint64_t meeting) {
  const fs::path series = plan.series.directory;
  // A claim and a snapshot may each name a silent store, and the start must still have time left.
  const Duration patience = std::min(kLongestTenantSilence, config.open_timeout / 4);
  const Time deadline = after(began_, config.open_timeout);
  // If this rank is paused after this, it must not oust a store that starts meanwhile. One with the
  // same directory, such as an heir's, replaces the meeting before it makes its claim.
  const auto list_claims = [&] {
    std::vector<fs::path> claims = claims_in(series);
    if (meeting != 0 &&
        launch_of(Directory(config.dir).read_meeting().value_or(Meeting{}).secret).value !=
            meeting) {
      discard_snapshot(claim_);
      throw SnapshotError("another rank has taken the start over");
    }
    return claims;
  };
  for (int tries = 0; tries < kMostClaimsTried; ++tries) {
    const std::string name = fmt::format("{}{}", kClaimPrefix, unique_suffix());
    const Tenant own{name, config.dir.empty() ? series / name : fs::absolute(config.dir),
                     plan.lineage.batch_job};
    const std::vector<Tenant> earlier = tenants_of(series);
    for (const Tenant& other : earlier) refuse_if_held(series, other, own, patience, deadline);
    // Its ranks may not answer in its HOLDFAST_DIR as this host sees it.
    refuse_if_being_closed(series);
    claim_ = series / name;
    stake(claim_, own, list_claims);
    refuse_strangers_series(series, claim_);
    const std::vector<fs::path> claims = list_claims();
    const auto is_new = [&](const Tenant& other) {
      return other != own && std::ranges::count(earlier, other) == 0;
    };
    if (std::ranges::none_of(tenants_of(series), is_new)) {
      mark_number(series, std::max(newest_published(series), highest_marked(series)));
      oust_others(series, claims, own);
      plan.tenant = own;
      return;
    }
    discard_snapshot(claim_);
  }
  throw SnapshotError(
      fmt::format("other stores keep starting with {}; give each its own HOLDFAST_SNAPSHOT_DIR",
                  quoted_path(series)));
}

bool Tenancy::sees_claim() const { return !claim_.empty() && read_tenant(claim_); }

// A restart renews the record, or in time it would list only dead processes.
void Tenancy::record(LocalRank& rank, const SavePlan& plan) const {
  if (!plan.tenant) return;
  const fs::path claim = fs::path(plan.series.directory) / plan.tenant->claim;
  if (claim != claim_ && !rank.rejoined()) return;
  try {
    if (std::error_code ignored; exists(claim, ignored)) Directory(claim).write(rank.record());
  } catch (const StartError&) {  // NOLINT(bugprone-empty-catch): it only helps others to ask.
  }
}

}  // namespace holdfast::core
