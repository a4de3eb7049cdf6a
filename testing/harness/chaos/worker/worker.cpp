#include "testing/harness/chaos/worker/worker.h"

#include <fmt/format.h>

#include <cstring>

#include "testing/harness/chaos/worker/ledger_index.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using core::Op;

constexpr Duration kStartPatience = 1h;

void require_success(const core::Call& call, const Response& response) {
  if (response.status == core::Status::kOk) return;
  throw std::runtime_error(fmt::format(
      "{} of {} ended {} before the load began; ask for less data, or raise HOLDFAST_MEMORY",
      name_of(call.op), call.key, name_of(response.status)));
}

std::optional<Store> attach_if(bool is_guest) {
  return is_guest ? std::optional(Store::attach().value()) : std::nullopt;
}

}  // namespace

std::string RunFiles::stem(core::Member process) const {
  return directory / fmt::format("rank-{}-{}", process.rank.value, process.incarnation.value);
}

// The time is the target of a symbolic link, as a reader never sees half of that.
void RunFiles::mark(core::Rank rank, std::string_view stage, Time time) const {
  std::filesystem::create_symlink(std::to_string(time.time_since_epoch().count()),
                                  fmt::format("{}.{}", stem({rank}), stage));
}

std::optional<Time> RunFiles::marked(core::Rank rank, std::string_view stage) const {
  std::error_code error;
  const auto target =
      std::filesystem::read_symlink(fmt::format("{}.{}", stem({rank}), stage), error);
  return error ? std::nullopt : std::optional(Time(Duration(std::stoll(target))));
}

Worker::Worker(RunFiles files, Store& store, core::Incarnation incarnation)
    : files_(std::move(files)),
      store_(store),
      plan_(plan_from_json_text(tools::read_file(files_.plan()))),
      script_(plan_),
      self_{{static_cast<uint32_t>(store.rank())}, incarnation},
      client_(incarnation.value * plan_.shape.ranks() + self_.rank.value),
      guest_(attach_if(self_.rank.value % plan_.shape.ranks_per_node < plan_.guests)),
      caller_(guest_ ? *guest_ : store, plan_, self_, files_.stem(self_)),
      block_caller_(guest_ ? *guest_ : store, plan_, self_, files_.stem(self_) + "-blocks"),
      burst_caller_(guest_ ? *guest_ : store, plan_, self_, files_.stem(self_) + "-bursts"),
      samples_(files_.stem(self_) + std::string(kSamplesExtension)),
      ledger_(plan_.ledger(), plan_.seed, client_),
      blocks_(plan_.blocks(), plan_.seed + 1, client_),
      burst_blocks_(plan_.blocks(), plan_.seed + 3, client_),
      hot_(plan_.hot(), plan_.seed + 2, client_),
      random_(Random::mix(plan_.seed) + Random::mix(client_)) {}

void Worker::run(uint64_t opening_bytes) {
  if (self_.incarnation.value == 0) {
    files_.mark(self_.rank, "opened", wall_time());
    caller_.begin_stage("store");
    store_share();
    caller_.end_stage();
    files_.mark(self_.rank, "loaded", wall_time());
    files_.mark(self_.rank, "start", agree_on_start());
  }
  start_ = files_.marked(self_.rank, "start").value();
  if (plan_.costs && self_.incarnation.value == 0) measure_idling_and_race(opening_bytes);
  if (self_ == core::Member{script_.observer}) {
    work_and_observe();
  } else {
    offer_load();
    fill_and_audit();
  }
  write_sample(Sample::kNoTick);
  files_.mark(self_.rank, "audited", wall_time());
  caller_.begin_stage("close");
  const Result closed = store_.close(kClosePatience);
  caller_.end_stage();
  if (closed.ok()) files_.mark(self_.rank, "closed", wall_time());
  if (!plan_.beyond_promises) closed.check();
}

// Each rank begins with blocks of its own, and then draws shares of the rest, so that the job does
// not wait for its slowest machine.
void Worker::store_blocks() {
  constexpr uint64_t kOwnBlocks = 32;
  constexpr uint64_t kBlocksInShare = 4;
  const Time begin = wall_time();
  const uint64_t blocks = plan_.blocks().keys;
  const auto store_block = [&](uint64_t index) {
    // Ranks that share cores cannot all fill their memory at once and still keep their deadlines.
    caller_.work_until(begin + Duration(plan_.storing_time(plan_.block_bytes) * index / blocks));
    store(blocks_.put(index), 1);
  };
  const uint64_t owned = std::min(blocks, kOwnBlocks * plan_.shape.ranks());
  for (uint64_t index = self_.rank.value; index < owned; index += plan_.shape.ranks()) {
    store_block(index);
  }
  const uint64_t shares = (blocks - owned + kBlocksInShare - 1) / kBlocksInShare;
  while (const std::optional<uint64_t> share = draw_share("store", shares)) {
    const uint64_t first = owned + *share * kBlocksInShare;
    for (uint64_t index = first; index < std::min(first + kBlocksInShare, blocks); ++index) {
      store_block(index);
    }
  }
  if (audit_failed_) throw std::runtime_error("a counter stayed unusable before the load began");
}

void Worker::store_share() {
  if (plan_.has_blocks()) store_blocks();
  const core::RangeId own_range{self_.rank.value};
  for (const uint32_t index : read_ledger_index(files_.ledger(), own_range)) {
    store(ledger_.put(index), kEntriesInFlight);
  }
  store(probe_put(own_range.value), 1);
}

void Worker::store(core::Call put, size_t window) {
  caller_.start({.call = std::move(put),
                 .retry_until = wall_time() + kLongestStoringCall,
                 .overdue_at = wall_time() + kStoringPatience,
                 .done = require_success});
  caller_.keep_within(window);
}

// Adds 1 to a counter that all ranks share. Returns the sum, or 0 if the store did not answer.
int64_t Worker::take_number(std::string_view counter, Time give_up, Time overdue_at) {
  const std::string key = fmt::format("{}{}", kControlPrefix, counter);
  return caller_.run({.op = Op::kAdd, .key = key, .argument = 1}, give_up, overdue_at).number;
}

// The last rank to have stored its data sets the time at which the load starts.
Time Worker::agree_on_start() {
  const Time give_up = wall_time() + kStartPatience;
  const std::string key = fmt::format("{}start", kControlPrefix);
  if (take_number("loaded", give_up) == plan_.shape.ranks()) {
    const Time soonest = wall_time() + 500ms + 500us * plan_.shape.ranks() +
                         (plan_.costs ? Plan::kPrelude : Duration{});
    const Time asked(Duration(std::llround(plan_.start_at * 1e6)));
    if (plan_.start_at > 0 && asked < soonest) {
      fmt::print(stderr, "holdfast: the data was not stored in time, so the load starts {} late\n",
                 to_text(soonest - asked));
    }
    const auto start = static_cast<uint64_t>(std::max(soonest, asked).time_since_epoch().count());
    const core::Call announce{.op = Op::kAdd, .key = key, .argument = start};
    require_success(announce, caller_.run(announce, give_up));
  }
  const core::Call wait{.op = Op::kWait, .key = key, .timeout = kStartPatience};
  const Response announcement = caller_.run(wait, give_up);
  require_success(wait, announcement);
  return Time(Duration(announcement.value.bits));
}

}  // namespace holdfast::harness
