#include "policy/claim_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <thread>

#include "base/checksum.h"
#include "directory/directory.h"
#include "runtime/clock.h"
#include "runtime/presence.h"
#include "snapshot/series_entries.h"
#include "snapshot/series_fence.h"
#include "snapshot/writer.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr Duration kClaimLookInterval = std::chrono::milliseconds(900);
// Longer than between two looks, as a program may be removing the directory on its way out.
constexpr Duration kClaimUnseenFor = std::chrono::milliseconds(1500);
constexpr Duration kLostClaimPoll = std::chrono::milliseconds(50);

std::string keepers_name(const fs::path& series) {
  std::error_code ignored;
  return fmt::format("holdfast-series/{:x}",
                     hash_of(weakly_canonical(series / kTenantName, ignored).native()));
}

}  // namespace

// The part that may block on the file system. After any exception the next look tries again.
class ClaimKeeper::Claim {
 public:
  explicit Claim(SavePlan plan) : plan_(std::move(plan)) {}

  [[nodiscard]] bool is_wanted() const { return plan_.tenant.has_value(); }

  void look(const JobRecord& record, Time now) {
    if (is_ousted_) return;
    if (!presence_ || !presence_->is_held()) presence_.emplace(keepers_name(series_));
    const fs::path claim = series_ / plan_.tenant->claim;
    if (!Directory(claim).read_job() || !read_tenant(claim)) {
      if (now - seen_ < kClaimUnseenFor || has_last_snapshot()) return;
      try {
        remake(claim, record);
      } catch (const SeriesTakenOver&) {
        is_ousted_ = true;
        return leave_host();
      }
    }
    seen_ = now;
  }

  void leave_host() { presence_.reset(); }

 private:
  // The claim is dropped with it. A rank that was paused or cut off may not know of the end.
  [[nodiscard]] bool has_last_snapshot() const {
    const std::vector<SeriesEntry> entries = list_series(series_);
    return !entries.empty() && !entries.front().is_partial &&
           is_saved_by(entries.front(), plan_.lineage.launch) &&
           entries.front().origin->sealed_in != 0;
  }

  // The tenant file comes last and whole, as only with that does a claim count. A store that starts
  // also looks again once its claim counts, so at least one of the two sees the other.
  void remake(const fs::path& claim, const JobRecord& record) const {
    const std::vector<fs::path> notices = notices_to(*plan_.tenant);
    refuse_if_taken_over(series_, plan_);
    const fs::path draft = claim / unique_suffix();
    fs::path unwanted = exists(claim) ? draft : claim;
    const absl::Cleanup tidy = [&] {
      std::error_code ignored;
      remove_all(unwanted, ignored);
    };
    Directory(claim).write(record);
    create_directory(draft);
    write_tenant(draft, *plan_.tenant);
    rename(draft / kTenantName, claim / kTenantName);
    refuse_if_taken_over(series_, plan_);
    unwanted = draft;
    // They are void, which only the series shows.
    for (const fs::path& notice : notices) remove_all(notice);
  }

  const SavePlan plan_;
  const fs::path series_ = plan_.series.directory;
  Time seen_ = read_clock();
  bool is_ousted_ = false;  // For good, though what shows that may be moved away.
  std::optional<Presence> presence_;
};

ClaimKeeper::ClaimKeeper(LocalRank& rank, const SavePlan& plan)
    : rank_(rank), claim_(std::make_shared<Claim>(plan)) {}

void ClaimKeeper::maintain(bool is_keeper) {
  if (!claim_->is_wanted()) return;
  if (std::exchange(is_keeper_, is_keeper) && !is_keeper) {
    background_.post([claim = claim_] { claim->leave_host(); });
  }
  const Time now = read_clock();
  // One look at a time, so that a stalled file system gathers none that are out of date.
  if (!is_keeper || now < next_look_ || !background_.finish({})) return;
  next_look_ = now + kClaimLookInterval;
  background_.post([claim = claim_, record = rank_.record(), now] { claim->look(record, now); });
}

void ClaimKeeper::stop() {
  if (!is_keeper_) return;
  maintain(false);
  background_.finish();
}

void await_lost_claim(const fs::path& series, const std::vector<Tenant>& known, Time until) {
  const PresenceWatch keeper(keepers_name(series));
  const auto is_new = [&](const fs::path& claim) {
    const std::optional<Tenant> tenant = read_tenant(claim);
    return tenant && std::ranges::count(known, *tenant) == 0;
  };
  while (read_clock() < until && keeper.may_exist() &&
         std::ranges::none_of(claims_in(series), is_new)) {
    std::this_thread::sleep_for(kLostClaimPoll);
  }
}

}  // namespace holdfast::core
