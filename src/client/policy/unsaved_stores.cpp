#include "client/policy/unsaved_stores.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "snapshot/series_fence.h"

namespace holdfast::core {
namespace {

constexpr std::string_view kReopenedName = "reopened";
constexpr std::string_view kForerunnerName = "follows-unsaved";

bool is_saved_under(const SeriesEntry& entry, const std::string& claim) {
  return !entry.is_partial && read_tenant(entry.path).value_or(Tenant{}).claim == claim;
}

// It bears the claim's name, as a later store may take the folder over by renaming it.
std::filesystem::path unwritten_mark(const std::filesystem::path& claim) {
  return claim / ("unwritten" + claim.filename().native());
}

}  // namespace

bool is_sealed(const SeriesEntry& snapshot) {
  std::error_code error;
  return snapshot.origin && snapshot.origin->sealed_in != 0 &&
         !exists(snapshot.path / kReopenedName, error) && !error;
}

bool is_sealed(const std::filesystem::path& snapshot) {
  return is_sealed(SeriesEntry{.path = snapshot, .origin = read_origin(snapshot)});
}

void note_lifted_seals(const SavePlan& plan, Epoch epoch) {
  for (const SeriesEntry& entry : list_series(plan.series.directory)) {
    if (!is_saved_by(entry, plan.lineage.launch) || !is_sealed(entry)) continue;
    // A partial one takes the mark along if it is published.
    if (entry.origin->sealed_in < epoch.value) std::ofstream(entry.path / kReopenedName).close();
  }
}

bool has_any_snapshot(const std::filesystem::path& series, const std::string& claim) {
  return std::ranges::any_of(
      list_series(series), [&](const SeriesEntry& entry) { return is_saved_under(entry, claim); });
}

bool has_sealed_snapshot(const std::filesystem::path& series, const std::string& claim) {
  return std::ranges::any_of(list_series(series), [&](const SeriesEntry& entry) {
    return is_sealed(entry) && is_saved_under(entry, claim);
  });
}

std::vector<Tenant> unsaved_tenants(const std::filesystem::path& series) {
  std::vector<Tenant> unsaved;
  for (const std::filesystem::path& claim : claims_in(series)) {
    std::error_code ignored;
    const bool lacks_nothing =
        exists(unwritten_mark(claim), ignored) && !has_unsaved_forerunner(claim);
    if (lacks_nothing || has_sealed_snapshot(series, claim.filename())) continue;
    unsaved.push_back(read_tenant(claim).value_or(Tenant{.claim = claim.filename()}));
  }
  return unsaved;
}

void note_unwritten_claim(const SavePlan& plan) {
  if (!plan.tenant) return;
  const std::ofstream mark(
      unwritten_mark(std::filesystem::path(plan.series.directory) / plan.tenant->claim));
}

void note_unsaved_forerunner(const SavePlan& plan) {
  if (!plan.tenant) return;
  const std::ofstream mark(std::filesystem::path(plan.series.directory) / plan.tenant->claim /
                           kForerunnerName);
}

bool has_unsaved_forerunner(const std::filesystem::path& claim) {
  std::error_code ignored;
  return exists(claim / kForerunnerName, ignored);
}

// Any snapshot has the writes from before its origin was written.
std::string what_is_missing(const std::optional<std::filesystem::path>& snapshot) {
  constexpr std::string_view kCause = "the store was not saved as it ended";
  if (!snapshot) return fmt::format("{}, so all writes that it acknowledged are missing", kCause);
  std::error_code has_none;
  auto written = last_write_time(*snapshot / kOriginName, has_none);
  if (has_none) written = last_write_time(*snapshot / kManifestName, has_none);
  if (has_none) return fmt::format("{}, so its writes since that snapshot are missing", kCause);
  const auto began = std::chrono::file_clock::to_sys(written);
  return fmt::format("{}, so writes acknowledged after {:%FT%TZ} may be missing", kCause,
                     fmt::gmtime(std::chrono::system_clock::to_time_t(
                         std::chrono::floor<std::chrono::seconds>(began))));
}

}  // namespace holdfast::core
