#include "testing/sim/load/clients.h"

#include <fmt/format.h>

#include "testing/sim/describe.h"
#include "testing/sim/faults/injector.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr Span kPromisedDeadline = 2s;

// Only the loss of every copy, or of the rank's place in the job, excuses giving up on a write
// before its retry_for is nearly over.
void check_persistence(const Cluster& cluster, const Process& process, const Call& call,
                       const Outcome& outcome, Time began, Epoch began_in) {
  if (!names_key(call.op) || !process.live()) return;
  if (process.peer().replaced() || process.peer().job_ended()) return;
  if (outcome.status != Status::kUnknown && !outcome.is_lost) return;
  const View& view = process.peer().view();
  const RangeId range = view.layout().range_of(call.key);
  if (view.is_lost(range) || view.range(range).was_reset_after(began_in) ||
      cluster.was_lost_since(range, began_in)) {
    return;
  }
  const Span took = process.now() - began;
  if (outcome.is_lost || took < call.retry_for - kPromisedDeadline) {
    throw Violation("retry_for", fmt::format("{} on rank {} gave up after {:.3f} s", describe(call),
                                             describe(process.member()), seconds_of(took)));
  }
}

}  // namespace

Clients::Clients(Cluster& cluster, harness::History& history, harness::WorkloadOptions options,
                 uint64_t seed)
    : cluster_(cluster),
      history_(history),
      options_(std::move(options)),
      seed_(seed),
      dice_(seed) {}

harness::Workload& Clients::workload_of(const Process& process) {
  while (workloads_.size() <= process.index()) {
    workloads_.emplace_back(options_, seed_, static_cast<uint32_t>(workloads_.size()));
  }
  return workloads_[process.index()];
}

void Clients::act(Process& process) {
  Call next = workload_of(process).next();
  if (const auto [share, retry_for] = retrying_; share > 0 && dice_.chance(share)) {
    next.retry_for = retry_for;
  }
  call(process, std::move(next));
}

void Clients::timed(Process& process, const Call& call, Answer answer) {
  for (Observer* observer : cluster_.observers()) observer->on_call(process, call, nullptr);
  ++in_flight_;
  const size_t retrying = call.retry_for > Duration{} ? 1 : 0;
  retrying_in_flight_ += retrying;
  const Span deadline = process.time_awake() + kPromisedDeadline + call.timeout + call.retry_for;
  const Time began = process.now();
  const Epoch began_in = process.live() ? process.peer().view().epoch() : Epoch{};
  process.call(
      call, [=, this, &process, answer = std::move(answer)](std::optional<Outcome> outcome) {
        --in_flight_;
        retrying_in_flight_ -= retrying;
        if (!outcome) return answer(std::nullopt);
        for (Observer* observer : cluster_.observers()) observer->on_call(process, call, &*outcome);
        if (process.time_awake() > deadline) {
          throw Violation("deadline", fmt::format("{} on rank {} was {:.3f} s overdue",
                                                  describe(call), describe(process.member()),
                                                  seconds_of(process.time_awake() - deadline)));
        }
        check_persistence(cluster_, process, call, *outcome, began, began_in);
        answer(std::move(outcome));
      });
}

void Clients::call(Process& process, Call call, Answer answer, bool audit) {
  if (!answer) answer = [](const std::optional<Outcome>& /*outcome*/) {};
  if (call.op > Op::kSettle) return timed(process, call, std::move(answer));
  const size_t record = history_.begin(process.member(), call, history_time(cluster_.now()));
  history_.records[record].request.audit = audit;
  const std::string key = call.key;
  const uint64_t settled = call.op == Op::kSettle ? call.argument : 0;
  if (call.op == Op::kSettle) call.key.clear();
  // A list of one key takes erase_prefix's way through the log, and has a single erase's results.
  if (call.op == Op::kEraseIf && call.argument % 2 == 1) {
    call.value = encode_value(std::vector<Fingerprint>{{key, call.argument}});
  }
  timed(process, call, [=, this, &process](std::optional<Outcome> outcome) {
    if (outcome) {
      history_.end(record, *outcome, history_time(cluster_.now()));
      workload_of(process).observe(key, *outcome);
      if (outcome->status == Status::kUnknown) {
        settle_later(process, key, settled != 0 ? settled : outcome->ticket);
      }
    }
    answer(std::move(outcome));
  });
}

Outcome Clients::call_and_wait(Process& process, Call call, bool audit) {
  auto answer = std::make_shared<std::optional<Outcome>>();
  this->call(
      process, std::move(call),
      [answer](std::optional<Outcome> outcome) { *answer = std::move(outcome); }, audit);
  if (!cluster_.agenda().run_until([&] { return answer->has_value(); }, 1min)) {
    throw Violation("deadline", fmt::format("rank {} never answered", describe(process.member())));
  }
  return std::move(**answer);
}

void Clients::settle_later(Process& process, const std::string& key, uint64_t ticket) {
  if (dice_.chance(0.2)) return;  // Not every application asks.
  cluster_.agenda().after(dice_.magnitude(100us, 5s), [=, this, &process] {
    if (process.live() && !stopped_) {
      call(process, {.op = Op::kSettle, .key = key, .argument = ticket});
    }
  });
}

void Clients::scan(Process& process) {
  scan_page(process,
            std::make_shared<harness::Scan>(harness::Scan{.client = process.member(),
                                                          .prefix = options_.prefix,
                                                          .begin = history_time(cluster_.now())}),
            0, {});
}

void Clients::scan_page(Process& process, const std::shared_ptr<harness::Scan>& scan,
                        uint32_t range, const Page& last) {
  if (range == cluster_.layout().size()) {
    scan->end = history_time(cluster_.now());
    return history_.scans.push_back(*scan);
  }
  const Call call{Op::kScan, scan->prefix, Value::copy_of(last.next_key), last.next, range};
  timed(process, call, [=, this, &process](std::optional<Outcome> outcome) {
    if (!outcome || outcome->status != Status::kOk) return;
    const std::optional<Page> page = decode_value<Page>(outcome->value);
    if (!page) throw Violation("scan", "its answer is not a page");
    for (const Item& item : page->items) scan->keys.push_back(item.key);
    scan_page(process, scan, page->last ? range + 1 : range, page->last ? Page{} : *page);
  });
}

}  // namespace holdfast::sim
