// Jobs that are sealed for good and saved while all their ranks write, and some of them fail.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <iostream>

#include "busy_job.h"
#include "script.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::sim {
namespace {

constexpr const char* kCutName = "/saved";

class Emergency : Observer {
 public:
  // If `freezes_owners`, some ranges fail over just after their cut, whose owner saves it later.
  explicit Emergency(uint64_t seed, bool freezes_owners = false)
      : freezes_owners_(freezes_owners), dice_(seed), cluster_(draw_job(), dice_.next()) {
    cluster_.watch(*this);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no test changes the environment.
    if (std::getenv("HOLDFAST_TRACE") != nullptr)
      trace_.emplace(cluster_, TraceFilter{}, std::cout);
  }

  // Throws Violation unless the job is saved in time, with all that it ever acknowledges.
  void run() {
    write_for_ever();
    pass(1s);
    // The first node holds a seat, as a batch node does.
    const Ranks batch_node = cluster_.layout().ranks_of({0});
    faults_.apply(dice_.one_of({FaultKind::kKill, FaultKind::kPowerLoss}), batch_node, kForGood);
    const Span time_for_handlers = dice_.one_of<Span>({0s, dice_.up_to(1s), 3s});
    for (uint32_t left = dice_.below(4); left > 0; --left) {
      cluster_.agenda().after(time_for_handlers + dice_.magnitude(1ms, 1s) - 1ms,
                              [this] { trouble(); });
    }
    pass(time_for_handlers);
    limit_ = cluster_.now() + 20s;
    save();
    // Ranks go on trying, return from their faults and restart, before and after the report.
    if (dice_.chance(0.5)) cluster_.restart(batch_node.front(), {.patience = 2s});
    pass(2s);
    const SaveReport report{cluster_.view().last_save().sealed_in};
    ask(gateway(), {.op = Op::kSaved, .value = encode_value(report)});
    pass(3s);
    check_nothing_is_missing();
    check_history(history_);
  }

  [[nodiscard]] size_t acknowledged() const { return acknowledged_.size(); }
  [[nodiscard]] uint64_t count(const std::string& event) { return cluster_.count(event); }

 private:
  Job draw_job() {
    Job job{.sites = uniform_sites(dice_.between(3, 10), dice_.between(1, 2), 1)};
    job.codes_blocks = dice_.chance(0.2);
    if (job.codes_blocks) job.sites = uniform_sites(16, 1, 4);
    job.model.one_machine = dice_.chance(0.5);
    if (dice_.chance(0.5)) job.plan.series.directory = kCutName;
    return job;
  }

  void pass(Span span) { cluster_.agenda().run_for(span); }

  // Any rank will do, even one that is cut off or has an old view.
  Process& gateway() {
    while (true) {
      Process& process = cluster_.process({dice_.below(cluster_.layout().size())});
      if (process.live()) return process;
    }
  }

  Call next_call() {
    const uint32_t number = dice_.below(8);
    if (dice_.chance(0.2)) return {Op::kGet, fmt::format("again/{}", number)};
    if (dice_.chance(0.3)) {
      return {.op = Op::kAdd, .key = fmt::format("count/{}", number), .argument = 1};
    }
    if (dice_.chance(0.2) && !erasable_.empty()) {
      Call erase{.op = Op::kErase, .key = erasable_.back()};
      erasable_.pop_back();
      acknowledged_.erase(erase.key);
      return erase;
    }
    const std::string key =
        dice_.chance(0.5) ? fmt::format("once/{}", writes_) : fmt::format("again/{}", number);
    return {Op::kPut, key, harness::make_value(key, writes_, dice_.chance(0.02) ? 300'001 : 32)};
  }

  void write_for_ever() {
    ++writes_;
    Call call = next_call();
    if (dice_.chance(0.3)) call.retry_for = 30s;
    if (Process& process = gateway(); !ended_.contains(process.rank())) {
      clients_.call(process, std::move(call));
    }
    cluster_.agenda().after(dice_.gap(cluster_.view().is_sealed() ? 50 : 500),
                            [this] { write_for_ever(); });
  }

  void trouble() {
    Process& victim = gateway();
    const Ranks node = cluster_.layout().ranks_of(cluster_.layout().node_of(victim.rank()));
    const Span length = dice_.magnitude(50ms, 3s);
    switch (dice_.below(5)) {
      case 0:
        return faults_.apply(FaultKind::kPause, node, length);
      case 1:
        return faults_.apply(FaultKind::kPartition, node, length);
      case 2:
        return faults_.break_connections(node);
      case 3:  // A program ends, perhaps for a write that has failed.
        ended_.insert(victim.rank());
        return victim.call({.op = dice_.one_of({Op::kClose, Op::kLeave}),
                            .argument = dice_.one_of<uint64_t>({0, kAfterError}),
                            .timeout = 24h},
                           [this, &victim](const auto& outcome) {
                             if (outcome) cluster_.kill(victim);
                           });
      default:  // A council of five outlasts a second death, and so do three copies.
        if (cluster_.layout().node_count() < 6 || std::exchange(has_struck_, true)) return;
        faults_.apply(FaultKind::kKill, node, kForGood);
    }
  }

  Outcome ask(Process& process, const Call& call) {
    const auto answer = std::make_shared<std::optional<Outcome>>();
    process.call(call, [answer](const std::optional<Outcome>& outcome) {
      *answer = outcome.value_or(Outcome{Status::kUnavailable});
    });
    cluster_.agenda().run_until([&] { return answer->has_value(); }, 2s);
    return answer->value_or(Outcome{Status::kUnavailable});
  }

  void rest(std::string_view awaited) {
    if (cluster_.now() >= limit_) {
      throw Violation("emergency save", fmt::format("{} takes too long", awaited));
    }
    pass(dice_.up_to(20ms));
  }

  // As snapshot/save does for a guest, which may move to another rank at any time.
  void save() {
    std::optional<ViewImage> view;
    for (; !view || view->last_save.stage == LastSave::Stage::kOwed; rest("the seal")) {
      ask(gateway(), {.op = Op::kSeal});
      view = decode_value<ViewImage>(ask(gateway(), {.op = Op::kView}).value);
    }
    for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
      while (!save(id, view->ranges[id.value].generation)) {
        rest(fmt::format("range {} on {}", id.value, describe(cluster_.view().range(id))));
      }
    }
  }

  bool save(RangeId id, Generation sealed) {
    Process& process = gateway();
    Call call{.op = Op::kCut, .key = kCutName, .argument = ++cuts_, .target = id.value};
    const Outcome cut = ask(process, call);
    if (cut.status != Status::kOk || generation_of(cut.version) < sealed) return false;
    Process* reader = &process;
    if (freezes_owners_) {
      reader = cluster_.find(decode_value<Member>(cut.value).value());
      if (reader == nullptr) return false;
      if (dice_.chance(0.2)) {
        faults_.apply(FaultKind::kPause, {reader->rank()}, 600ms);
        pass(500ms);
        limit_ += 2s;
      }
      call.value = encode_value(mark_of(cut));
    }
    call.op = Op::kCheckCut;
    if (ask(process, call).status != Status::kOk) return false;
    std::map<std::string, Version> rows;
    for (Page page; !page.last;) {
      call = {Op::kExport, kCutName, Value::copy_of(page.next_key), page.next};
      call.target = id.value;
      const Outcome read = ask(*reader, call);
      std::optional<Page> next = decode_value<Page>(read.value);
      if (!next || (freezes_owners_ && read.version != cut.version)) return false;
      page = *std::move(next);
      for (const Item& item : page.items) rows[item.key] = item.version;
    }
    saved_.merge(rows);
    return true;
  }

  void on_call(const Process& at, const Call& call, const Outcome* outcome) override {
    if (outcome == nullptr) return;
    const bool settles = call.op == Op::kSettle;
    const auto& [op, key] =
        settles ? unsettled_.at({at.member(), call.argument}) : std::pair(call.op, call.key);
    if (outcome->status == Status::kUnknown && !settles) {
      unsettled_[{at.member(), outcome->ticket}] = {op, key};
    }
    if (outcome->status != Status::kOk) return;
    if (op == Op::kErase) {
      erased_.insert(key);
      return;
    }
    // What a get has returned must last as surely as what a write was told.
    acknowledged_[key] = std::max(acknowledged_[key], outcome->version);
    if (key.starts_with("once/") && dice_.chance(0.5)) erasable_.push_back(key);
  }

  void on_view(const Process& /*process*/) override {
    const LastSave& last = cluster_.view().last_save();
    if (!sealed_in_ && cluster_.view().is_sealed()) sealed_in_ = last.sealed_in;
    if (sealed_in_ && sealed_in_ != last.sealed_in) throw Violation("seal", "it was lifted");
  }

  void check_nothing_is_missing() {
    for (const auto& [key, version] : acknowledged_) {
      if (saved_.contains(key) && saved_[key] >= version) continue;
      throw Violation("emergency save",
                      fmt::format("it lacks version {} of \"{}\" in range {}", version, key,
                                  cluster_.layout().range_of(key).value));
    }
    for (const std::string& key : erased_) {
      if (!saved_.contains(key)) continue;
      throw Violation("emergency save", fmt::format("it has \"{}\", which was erased", key));
    }
  }

  bool freezes_owners_;
  Dice dice_;
  Cluster cluster_;
  Invariants invariants_{cluster_};
  harness::History history_;
  Injector faults_{cluster_, history_, dice_.next()};
  Clients clients_{cluster_, history_, {}, dice_.next()};
  std::map<std::string, Version> acknowledged_;  // Without the keys whose erase has begun.
  std::set<std::string> erased_;
  std::vector<std::string> erasable_;
  std::map<std::pair<Member, uint64_t>, std::pair<Op, std::string>> unsettled_;  // By ticket.
  std::map<std::string, Version> saved_;
  std::set<Rank> ended_;
  std::optional<Epoch> sealed_in_;
  std::optional<Trace> trace_;
  Instant limit_;
  uint64_t writes_ = 0;
  uint64_t cuts_ = 0;
  bool has_struck_ = false;
};

// The primary is cut off with a put that no follower has, and returns after its range is saved.
TEST(SealedRange, HidesATailThatTheSnapshotLacks) {
  Script job(Script::job(3, 3));
  const Rank primary = job.primary();
  const Rank saver = job.holder(1);
  ASSERT_EQ(job.finish(job.start(saver, Op::kPut, "saved")).status, Status::kOk);
  job.faults.apply(FaultKind::kPartition, {primary}, kForGood);
  Call late{Op::kPut, Script::kKey, Value::copy_of("late")};
  late.retry_for = 10s;
  const Script::Pending put = job.start(primary, std::move(late));
  job.finish(job.start(saver, {.op = Op::kSeal}));
  job.until([&] { return job.view().is_sealed() && !job.serves(); });
  const uint32_t range = job.view().layout().range_of(Script::kKey).value;
  const Call cut{.op = Op::kCut, .key = kCutName, .argument = 1, .target = range};
  ASSERT_EQ(job.finish(job.start(saver, cut)).status, Status::kOk);
  job.faults.heal();
  job.until([&] { return job.serves(); });
  EXPECT_NE(job.get(saver), "late");
  job.pass(12s);
  EXPECT_NE(job.finish(put).status, Status::kOk);
}

class EmergencySave : public testing::TestWithParam<uint32_t> {};

TEST_P(EmergencySave, HasEveryAcknowledgedWrite) {
  constexpr uint32_t kJobs = 25;
  for (uint32_t seed = GetParam() * kJobs; seed < (GetParam() + 1) * kJobs; ++seed) {
    SCOPED_TRACE(seed);
    Emergency job(seed);
    EXPECT_NO_THROW(job.run());
    EXPECT_GT(job.acknowledged(), 20);
  }
}

TEST_P(EmergencySave, HasThemThoughItsCutsOutliveTheirPrimaries) {
  constexpr uint32_t kJobs = 10;
  uint64_t read_by_former = 0;
  for (uint32_t seed = GetParam() * kJobs; seed < (GetParam() + 1) * kJobs; ++seed) {
    SCOPED_TRACE(seed);
    Emergency job(seed, /*freezes_owners=*/true);
    EXPECT_NO_THROW(job.run());
    read_by_former += job.count("cut_read_by_former_primary");
  }
  EXPECT_GT(read_by_former, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EmergencySave, first_seeds(4));

}  // namespace
}  // namespace holdfast::sim
