#include "tests/sim/script.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

namespace holdfast::sim {
namespace {

// HOLDFAST_SCRIPT_SEED gives another, to see whether a test passes by luck.
uint64_t seed_of_scripts() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no test changes the environment.
  const char* asked = std::getenv("HOLDFAST_SCRIPT_SEED");
  return asked != nullptr ? std::stoull(asked) : 1;
}

}  // namespace

Job Script::job(uint32_t nodes, uint32_t copies) {
  return {.sites = uniform_sites(nodes, 1, 1),
          .copies = copies,
          .settings = {.repair_delay = 1ms},
          .model = {.latency = 100us, .jitter = 0us, .stall_limit = 1h}};
}

Script::Script(const Job& job)
    : cluster(job, seed_of_scripts()),
      faults(cluster, history_, 1),
      invariants_(cluster),
      clients_(cluster, history_, {}, 1),
      range_(cluster.layout().range_of(kKey)),
      launch_holders_(view().range(range_).holders) {
  clients_.stop();
  cluster.watch(*this);
  cluster.layout().walk(cluster.layout().id_of(range_), [this](Rank rank) {
    if (!is_listed(rank)) outsiders_.push_back(rank);
    return true;
  });
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no test changes the environment.
  if (std::getenv("HOLDFAST_TRACE") != nullptr)
    trace_.emplace(cluster, TraceFilter{.key = kKey}, std::cout);
  pass(500ms);
}

Script::~Script() {
  if (!checked_) {
    EXPECT_NO_THROW(check());
  }
}

void Script::check() {
  checked_ = true;
  check_history(history_);
}

bool Script::is_listed(Rank rank) const {
  return std::ranges::count(view().range(range_).holders, view().member(rank)) > 0;
}

Script::Pending Script::start(Rank rank, Op op, std::string_view value, uint64_t argument) {
  return start(rank, {op, kKey, Value::copy_of(value), argument});
}

Script::Pending Script::start(Rank rank, Call call) {
  auto pending = std::make_shared<std::optional<Outcome>>();
  clients_.call(cluster.process(rank), std::move(call),
                [pending](std::optional<Outcome> outcome) { *pending = std::move(outcome); });
  return pending;
}

Outcome Script::finish(const Pending& pending) {
  until([&] { return pending->has_value(); });
  return pending->value_or(Outcome{});
}

std::string Script::get(Rank rank) {
  const Outcome outcome = finish(start(rank, Op::kGet));
  return std::string(outcome.status == Status::kOk ? outcome.value.bytes()
                                                   : harness::name_of(outcome.status));
}

void Script::until(const std::function<bool()>& condition) {
  if (!cluster.agenda().run_until(condition, 1min)) throw Violation("script", "a step never came");
}

void Script::until_sent(Rank from, std::string_view kind) {
  awaited_.emplace(from, kind);
  until([this] { return !awaited_; });
}

void Script::on_send(const Process& from, Member /*to*/, const Envelope& envelope) {
  if (awaited_ != std::pair(from.rank(), kind_of(envelope.message))) return;
  const std::string text = describe(envelope.message);
  if (text.find("range=#") == text.find(fmt::format("range=#{} ", range_.value))) awaited_.reset();
}

}  // namespace holdfast::sim
