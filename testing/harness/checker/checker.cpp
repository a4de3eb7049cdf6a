#include "testing/harness/checker/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "testing/harness/checker/key_order.h"
#include "testing/harness/checker/order_search.h"
#include "testing/harness/checker/timeliness.h"

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;

Time widened(Time end, Duration uncertainty) {
  return end == core::kNever ? end : end + uncertainty;
}

// Gives each unknown write the result of its settle, and drops the settles. A write that stays
// unknown may happen at any later time.
void fold_settles(const std::string& key, std::vector<Record>& calls, Verdict& verdict) {
  absl::flat_hash_map<std::pair<core::Member, uint64_t>, Record*> by_ticket;
  for (Record& call : calls) {
    if (call.request.op == Op::kSettle || call.response.status != Status::kUnknown) continue;
    if (call.returned()) by_ticket[{call.request.client, call.response.ticket}] = &call;
    call.response.end = core::kNever;
  }
  for (const Record& settle : calls) {
    const Response& answer = settle.response;
    // kInvalid may mean that the ticket is forgotten, which says nothing of the write.
    if (settle.request.op != Op::kSettle || is_error(answer.status) ||
        answer.status == Status::kClosed || answer.status == Status::kInvalid) {
      continue;
    }
    const auto write = by_ticket.find({settle.request.client, settle.request.argument});
    if (write == by_ticket.end()) continue;
    Response& result = write->second->response;
    if (result.status != Status::kUnknown &&
        (result.status != answer.status || result.version != answer.version)) {
      verdict.report(Flaw::kWrong, key,
                     fmt::format("{} contradicts an earlier settle: {}", describe(settle),
                                 describe(*write->second)));
    } else if (answer.end < result.end) {
      result = answer;
    }
  }
  std::erase_if(calls, [](const Record& call) { return call.request.op == Op::kSettle; });
}

// A scan, with its keys sorted.
struct Listing {
  const Scan* scan;
  std::vector<std::string_view> keys;

  [[nodiscard]] std::string blame(std::string_view what) const {
    return fmt::format("rank {}: the scan of {:?} {}", scan->client.rank.value, scan->prefix, what);
  }
};

std::vector<Listing> check_listings(const History& history, Verdict& verdict) {
  std::vector<Listing> listings;
  for (const Scan& scan : history.scans) {
    Listing& listing = listings.emplace_back(Listing{&scan, {scan.keys.begin(), scan.keys.end()}});
    std::ranges::sort(listing.keys);
    for (size_t index = 0; index < listing.keys.size(); ++index) {
      const std::string key(listing.keys[index]);
      if (index > 0 && key == listing.keys[index - 1]) {
        verdict.report(Flaw::kShortScan, key, listing.blame("listed it twice"));
      } else if (!key.starts_with(scan.prefix) || !history.has_key(key)) {
        verdict.report(Flaw::kShortScan, key, listing.blame("invented it"));
      }
    }
  }
  return listings;
}

void check_scans(const std::string& key, const KeyOrder& order, std::span<const Listing> listings,
                 Duration uncertainty, Verdict& verdict) {
  for (const Listing& listing : listings) {
    if (!key.starts_with(listing.scan->prefix)) continue;
    const Time end = widened(listing.scan->end, uncertainty);
    if (std::ranges::binary_search(listing.keys, key)) {
      if (!order.may_exist_by(end)) {
        verdict.report(Flaw::kShortScan, key, listing.blame("listed it before it was written"));
      }
    } else if (!order.may_be_absent(listing.scan->begin, end)) {
      verdict.report(Flaw::kShortScan, key, listing.blame("missed it"));
    }
  }
}

void check_unresolved(const std::string& key, std::span<const Record> calls, Verdict& verdict) {
  const SearchResult result = search_order(calls);
  if (result.kind == SearchResult::Kind::kGaveUp) ++verdict.unsearched;
  if (result.kind == SearchResult::Kind::kNone) {
    verdict.report(
        Flaw::kWrong, key,
        "no order of the unresolved writes explains the answers around " + describe(*result.stuck));
  }
}

}  // namespace

Verdict check(const History& history, const Limits& limits) {
  Verdict verdict{.calls = history.records.size(), .keys = history.keys().size()};
  const IncidentIndex incident_index(history.incidents, limits.grace);
  check_deadlines(history, incident_index, limits, verdict);
  const std::vector<Listing> listings = check_listings(history, verdict);

  std::vector<std::pair<KeyIndex, size_t>> by_key;
  by_key.reserve(history.records.size());
  for (const Record& call : history.records) by_key.emplace_back(call.key, by_key.size());
  std::ranges::sort(by_key);

  std::vector<Record> calls;
  for (auto next = by_key.begin(); next != by_key.end();) {
    const KeyIndex index = next->first;
    const std::string& key = history.key(index);
    for (calls.clear(); next != by_key.end() && next->first == index; ++next) {
      calls.push_back(history.records[next->second]);
    }
    check_stalls(key, calls, incident_index, limits, verdict);
    fold_settles(key, calls, verdict);
    const uint64_t unresolved_before = verdict.unresolved;
    const auto flaws_before = verdict.counts;
    for (auto& [unused, request, response] : calls) {
      response.end = widened(response.end, history.clock_uncertainty);
      if (core::is_write(request.op) && response.status == Status::kUnknown) ++verdict.unresolved;
      if (request.audit && !is_error(response.status)) ++verdict.audited;
    }
    check_scans(key, KeyOrder(key, calls, verdict), listings, history.clock_uncertainty, verdict);
    if (verdict.unresolved > unresolved_before && verdict.counts == flaws_before) {
      check_unresolved(key, calls, verdict);
    }
  }
  return verdict;
}

}  // namespace holdfast::harness
