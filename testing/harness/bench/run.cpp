#include "testing/harness/bench/run.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <future>
#include <thread>

#include "testing/harness/load/resources.h"

namespace holdfast::bench {
namespace {

// About 100 microseconds of a stencil over 256 KiB, so that losing the cache costs something too.
void work() {
  static std::vector<double> cells(32768, 1.0);
  for (size_t i = 1; i + 1 < cells.size(); ++i) {
    cells[i] = 0.5 * cells[i] + 0.25 * (cells[i - 1] + cells[i + 1]);
  }
}

void print_table(const Report& report) {
  for (const auto& [section, figures] : report.items()) {
    fmt::print("{}\n", section);
    for (const auto& [name, figure] : figures.items()) {
      const double number = figure.is_number() ? figure.get<double>() : 0;
      fmt::print("  {:<28}{:>14}\n", name,
                 figure.is_number_float() ? fmt::format("{:.{}f}", number, number < 100 ? 2 : 0)
                                          : figure.dump());
    }
  }
}

}  // namespace

Run::Run(Plan plan, TargetFactory make_target, uint32_t rank, uint32_t size,
         std::vector<pid_t> servers)
    : plan_(std::move(plan)),
      make_target_(std::move(make_target)),
      coordinator_(make_target_(), rank, size),
      client_(make_target_(), plan_.load(), rank),
      processes_(rank == 0 ? std::move(servers) : std::vector<pid_t>{}) {
  processes_.push_back(getpid());
  // The default 50 microseconds would count as latency in the open loop.
  prctl(PR_SET_TIMERSLACK, 1000);
  report_["plan"] = {{"mode", plan_.mode},        {"ranks", size},
                     {"keys", plan_.load().keys}, {"value_bytes", plan_.value_bytes},
                     {"gets", plan_.get_share},   {"skew", plan_.skew},
                     {"seconds", plan_.seconds}};
  if (plan_.mode == "step") {
    stepper_.emplace(make_target_(), plan_, rank, size);
    report_["plan"]["block_bytes"] = plan_.block_bytes;
  }
  if (plan_.mode == "closed" || plan_.mode == "burst" || stepper_) {
    report_["plan"]["in_flight"] = plan_.in_flight;
  } else if (plan_.mode == "open" || plan_.mode == "compute") {
    report_["plan"]["offered_per_s"] = plan_.rate_per_client * size;
  }
}

void Run::fill() {
  measure_memory("empty_mb");
  record("fill", client_.fill(coordinator_.size()), plan_.value_bytes);
  measure_memory("filled_mb");
}

void Run::measure(double rate_alone) {
  std::optional<Client> blocks;
  if (plan_.blocks_per_second > 0) {
    blocks.emplace(make_target_(), plan_.blocks(coordinator_.size()), coordinator_.rank());
    record("block_fill", blocks->fill(coordinator_.size()), plan_.block_bytes);
  }
  const auto warm_up_start = coordinator_.start_together();
  const auto start = warm_up_start + length_of(plan_.warm_up_seconds);
  auto block_tally = std::async(blocks ? std::launch::async : std::launch::deferred, [&] {
    return blocks->open_loop(start + length_of(plan_.seconds), plan_.blocks_per_second);
  });
  const Tally warm_up = apply_load(warm_up_start, plan_.warm_up_seconds);
  const double cpu_before = cpu_seconds();
  work_done_ = 0;
  Tally tally = apply_load(start, plan_.seconds);
  tally.cpu_seconds = cpu_seconds() - cpu_before;
  tally.merge(
      {.errors = warm_up.errors, .wrong = warm_up.wrong, .first_problem = warm_up.first_problem});

  record("load", tally, plan_.value_bytes);
  if (stepper_) report_["load"].erase("gb_per_s");  // Its values have two sizes.
  if (blocks) record("blocks", block_tally.get(), plan_.block_bytes);
  report_["load"]["core_percent_per_rank"] =
      100 * sum(tally.cpu_seconds / tally.seconds) / coordinator_.size();
  if (plan_.mode == "compute") {
    const double rate_beside = sum(static_cast<double>(work_done_) / tally.seconds);
    report_["load"]["slowdown_percent"] = 100 * (1 - rate_beside / sum(rate_alone));
    report_["load"].erase("cpu_us_per_call");
  }
  measure_memory("end_mb");
}

Tally Run::apply_load(Clock::time_point start, double seconds) {
  const auto end = start + length_of(seconds);
  if (plan_.mode == "closed") return client_.closed_loop(end, plan_.in_flight, plan_.batches);
  if (stepper_) return stepper_->run_until(end, client_);
  if (plan_.mode == "open") return client_.open_loop(end, plan_.rate_per_client);
  if (plan_.mode == "burst") {
    return client_.bursts(start, end, length_of(plan_.burst_period_seconds), plan_.in_flight);
  }
  if (plan_.mode == "compute") {
    return client_.open_loop(end, plan_.rate_per_client, [this] {
      work();
      ++work_done_;
    });
  }
  std::this_thread::sleep_until(end);
  return {.seconds = seconds};
}

void Run::measure_memory(const char* name) {
  coordinator_.start_together();
  uint64_t bytes = 0;
  for (const pid_t process : processes_) bytes += harness::private_bytes(process);
  report_["memory"][name] = sum(static_cast<double>(bytes)) / 1e6;
}

void Run::record(const char* name, const Tally& mine, size_t value_bytes) {
  Tally total;
  for (const nlohmann::json& part : coordinator_.gather(mine)) total.merge(part.get<Tally>());
  problems_ += total.errors + total.wrong;
  report_[name] = summarize(total, value_bytes);
}

int Run::finish() const {
  if (coordinator_.rank() != 0) return 0;
  plan_.json ? fmt::print("{}\n", report_.dump()) : print_table(report_);
  return problems_ == 0 ? 0 : 1;
}

double Run::cpu_seconds() const {
  std::chrono::duration<double> time{};
  for (const pid_t process : processes_) time += harness::processor_time(process);
  return time.count();
}

double Run::sum(double mine) {
  double total = 0;
  for (const nlohmann::json& part : coordinator_.gather(mine)) total += part.get<double>();
  return total;
}

double work_rate(double seconds) {
  double done = 0;
  for (const auto end = Clock::now() + length_of(seconds); Clock::now() < end; ++done) work();
  return done / seconds;
}

}  // namespace holdfast::bench
