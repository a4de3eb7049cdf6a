// What a run of --tidewater must show, beyond the promises.
#include <fmt/format.h>

#include <algorithm>

#include "testing/harness/chaos/report/report.h"

namespace holdfast::harness {

std::vector<Criterion> Report::criteria() const {
  if (!plan.is_acceptance) return {};
  constexpr Duration kLongestStall = std::chrono::seconds(2);
  const Findings& findings = timeline.findings;
  const uint64_t unserved = whole.small_errors + findings.shed_calls;
  const auto finished = std::ranges::count_if(findings.bursts, [](const BurstNote& burst) {
    return burst.bytes > 0 && burst.unfinished_ranks == 0;
  });
  return {
      {verdict.ok(), "All five promises are kept"},
      {findings.audited_keys >= plan.audited_keys(),
       fmt::format("Every key is audited: {} of {}, with {:.3f} GB", findings.audited_keys,
                   plan.audited_keys(), static_cast<double>(findings.audited_bytes) / 1e9)},
      {unserved * 1000 < whole.calls,
       fmt::format("Under 0.1% of small calls go unserved: {} beside {}", unserved, whole.calls)},
      {whole.small_stall <= kLongestStall,
       "No small call stalls for over 2 s: " + to_text(whole.small_stall)},
      {healthy_suspensions == 0 && !timeline.views.empty(),
       fmt::format("No healthy rank is suspended: {}", healthy_suspensions)},
      {finished == std::ssize(plan.bursts),
       fmt::format("Every burst is stored: {} of {}", finished, plan.bursts.size())},
      {full_copies.has_value(), "Every range ends with all its copies"},
      {timeline.troubles.empty() && closing(), "No rank crashes or hangs, and the job closes"}};
}

bool Report::ok() const {
  return verdict.ok() && timeline.troubles.empty() &&
         std::ranges::all_of(criteria(), &Criterion::is_met);
}

}  // namespace holdfast::harness
