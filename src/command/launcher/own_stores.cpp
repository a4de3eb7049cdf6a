#include "command/launcher/own_stores.h"

#include <fmt/format.h>

#include <ranges>

#include "base/plural.h"
#include "client/config/launch_variables.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/series.h"

namespace holdfast::tools {
namespace {

using core::StoreReport;

bool is_any_direct(const std::vector<StoreReport>& reports) {
  return std::ranges::any_of(reports, &StoreReport::is_direct);
}

// The one that is now in that store's directory, which may be any store's.
std::optional<core::JobRecord> record_in_place_of(const StoreReport& store) {
  if (!std::filesystem::is_directory(store.directory)) return std::nullopt;
  return core::Directory(store.directory).read_job();
}

struct Verdict {
  std::string why_unsaved;
  bool has_run = false;  // It may have taken writes.
};

// A rank may have been killed before it could report the end, so the record may know more.
Verdict judge(StoreReport store) {
  const std::optional<core::JobRecord> record = record_in_place_of(store);
  const bool is_on_record = record && record->launch().value == store.launch;
  if (is_on_record) {
    if (record->saving && record->saving->epoch >= store.saving.epoch)
      store.saving = *record->saving;
    const bool has_run =
        store.stage != StoreReport::Stage::kProposed || !record->has_failed_to_restore();
    return {core::why_unsaved(store.saving,
                              record->finished || store.stage == StoreReport::Stage::kClosed),
            has_run};
  }
  if (store.stage == StoreReport::Stage::kProposed) return {};
  const auto is_it_and_saved = [&](const core::Secret& job) {
    return core::launch_of(job).value == store.launch && record->has_saved(job);
  };
  if (record && std::ranges::any_of(record->finished_before, is_it_and_saved)) return {"", true};
  return {core::why_unsaved(store.saving, store.stage == StoreReport::Stage::kClosed), true};
}

bool is_resumed(const StoreReport& store, const std::vector<StoreReport>& all) {
  return std::ranges::any_of(all, [&](const StoreReport& other) {
    return other.replaces == store.launch && other.stage != StoreReport::Stage::kProposed;
  });
}

std::string why_thin_writes_are_lost(const std::vector<StoreReport>& all,
                                     const std::filesystem::path& home) {
  for (const StoreReport& store : all) {
    if (!is_resumed(store, all)) continue;
    std::vector<core::Rank> ranks = core::LauncherMarks(home).thin_leavers_of(store.launch);
    if (ranks.empty()) ranks = core::LauncherMarks(store.directory).thin_leavers_of(store.launch);
    if (ranks.empty()) continue;
    return fmt::format(
        "the job resumed from a snapshot that may lack the last writes of {} that had ended "
        "without close, such as rank {}; run that work again",
        core::counted(ranks.size(), "thin rank"), std::ranges::min(ranks).value);
  }
  return {};
}

}  // namespace

std::vector<StoreReport> OwnStores::all_told() const {
  for (const StoreReport& report : folder_.reports()) inbox_->add(report);
  return inbox_->stores();
}

// A store is proposed before its record is written. Only if no rank has ever reached this
// launcher does it trust a directory that has lost nothing.
OwnStores::Whose OwnStores::whose(uint64_t launch) const {
  if (launch == earlier_launch_) return Whose::kEarlier;
  const auto is_it = [&](const StoreReport& each) {
    return each.is_direct && each.launch == launch;
  };
  if (std::ranges::any_of(inbox_->stores(), is_it)) return Whose::kOwn;
  const std::vector<StoreReport> told = all_told();
  if (std::ranges::any_of(told, is_it)) return Whose::kOwn;
  if (is_any_direct(told)) return Whose::kAnothers;
  return std::ranges::count(told, launch, &StoreReport::launch) > 0 || folder_.is_whole()
             ? Whose::kOwn
             : Whose::kAnothers;
}

// Another launcher answers for what has begun in the directory since it did.
bool OwnStores::may_be_own(uint64_t launch) const {
  const Whose found = whose(launch);
  if (found != Whose::kAnothers) return found == Whose::kOwn;
  return std::ranges::none_of(core::ReportFolder::all_in(directory_),
                              &core::ReportFolder::is_whole);
}

std::vector<StoreReport> OwnStores::stores(uint32_t size) const {
  std::vector<StoreReport> told = all_told();
  std::erase_if(told, [&](const StoreReport& store) {
    return store.size_of_job != size && !core::is_same_place(store.directory, directory_);
  });
  return told;
}

std::optional<core::JobRecord> OwnStores::record_at_home() const {
  std::optional<core::JobRecord> record = core::Directory(directory_).read_job();
  if (record && whose(record->launch().value) != Whose::kOwn) record.reset();
  return record;
}

std::optional<core::JobRecord> OwnStores::last_record(uint32_t size) const {
  if (auto record = record_at_home()) return record;
  const std::vector<StoreReport> all = stores(size);
  for (const StoreReport& store : std::views::reverse(all)) {
    auto record = record_in_place_of(store);
    if (record && record->launch().value == store.launch) return record;
  }
  return std::nullopt;
}

std::vector<std::filesystem::path> OwnStores::open_stores(uint32_t size) const {
  std::vector<std::filesystem::path> open;
  if (const auto record = record_at_home(); record && !record->finished) open.push_back(directory_);
  const std::vector<StoreReport> all = stores(size);
  for (const StoreReport& store : std::views::reverse(all)) {
    if (core::is_same_place(store.directory, directory_)) continue;
    const auto record = record_in_place_of(store);
    if (record && record->launch().value == store.launch && !record->finished &&
        (open.empty() || !store.saving.series.empty())) {
      open.emplace_back(store.directory);
    }
  }
  return open;
}

std::string OwnStores::why_any_unsaved(uint32_t size) const {
  // Ranks of an earlier release tell nothing, and others may have had no folder to tell it in.
  if (const auto record = core::Directory(directory_).read_job();
      record && may_be_own(record->launch().value)) {
    inbox_->add({.launch = record->launch().value,
                 .directory = directory_,
                 .saving = record->saving.value_or(core::SaveState{})});
  }
  if (!folder_.is_whole()) {
    for (const StoreReport& report : core::ReportFolder::of_unheard(directory_).reports()) {
      if (report.launch != earlier_launch_) inbox_->add(report);
    }
  }
  const std::vector<StoreReport> all = stores(size);
  if (std::string why = why_thin_writes_are_lost(all, directory_); !why.empty()) return why;
  std::string failed_restore;  // It counts only if no other try has opened a store.
  bool has_any_run = false;
  for (const StoreReport& store : std::views::reverse(all)) {
    if (is_resumed(store, all)) continue;
    const Verdict verdict = judge(store);
    if (verdict.has_run && !verdict.why_unsaved.empty()) {
      return has_any_run ? "an earlier store of this job ended without its last snapshot; close "
                           "each store"
                         : verdict.why_unsaved;
    }
    has_any_run |= verdict.has_run;
    if (failed_restore.empty()) failed_restore = verdict.why_unsaved;
  }
  if (!is_any_direct(inbox_->stores()) && !folder_.is_whole()) {
    return "this job's directory has lost files, and no rank has told its launcher of a store, so "
           "nothing shows that none was left unsaved; do not empty HOLDFAST_DIR before the job "
           "ends";
  }
  return has_any_run ? "" : failed_restore;
}

}  // namespace holdfast::tools
