// All ranks of a large job write to one crew, whose processors are slow.
#include <fmt/format.h>

#include <cmath>

#include "testing/sim/network/hardware.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class CrowdedCrew : public CodedScript {
 public:
  static constexpr uint32_t kRanks = 400;

  static Job job(double processor_slowdown) {
    Job job = CodedScript::job();
    job.sites = uniform_sites(kRanks, 1, 16);
    job.settings = {};
    job.model = servers_on({.gigabits = 1, .packet_bytes = 60000}, processor_slowdown);
    job.model.latency = 1ms;
    return job;
  }
  explicit CrowdedCrew(const Job& launched) : CodedScript(launched) { pass(1s); }

  // Each rank puts one block of 140 KB to 8 MB. Returns how many are stored in 30 s.
  uint32_t run() {
    for (const Rank rank : first_ranks(kRanks)) {
      const std::string key = next_key_of_crew();
      const double size = 140e3 * std::pow(60, 1.0 * rank.value / kRanks);
      Value block = Value::hollow(key, std::llround(size));
      block.set_digest(block.checksum());
      put_until_stored(rank, {Op::kPut, key, block});
    }
    const Instant limit = cluster.now() + 30s;
    while (stored_ < kRanks && cluster.now() < limit) pass(250ms);
    return stored_;
  }

 private:
  std::string next_key_of_crew() {
    const Keepers crew = code_in(view(), range()).value_or(CodeChoice{}).keepers;
    while (true) {
      std::string key = fmt::format("block/{}", keys_++);
      const Rank primary = view().range(cluster.layout().range_of(key)).holders.front().rank;
      if (std::ranges::count(crew, primary) > 0) return key;
    }
  }

  void put_until_stored(Rank rank, const Call& put) {
    cluster.process(rank).call(Call(put), [=, this](const std::optional<Outcome>& outcome) {
      if (outcome && outcome->status == Status::kOk) {
        ++stored_;
      } else {
        cluster.agenda().after(10ms, [=, this] { put_until_stored(rank, put); });
      }
    });
  }

  uint32_t keys_ = 0;
  uint32_t stored_ = 0;
};

TEST(CrowdedCrews, EveryBlockIsStored) {
  EXPECT_EQ(CrowdedCrew(CrowdedCrew::job(350)).run(), CrowdedCrew::kRanks);
}

TEST(CrowdedCrews, WritersThatWaitLeaveTheCrewInPeace) {
  CrowdedCrew job(CrowdedCrew::job(250));
  EXPECT_EQ(job.run(), CrowdedCrew::kRanks);
  EXPECT_EQ(job.view().epoch().value, 0);
  EXPECT_LT(job.count("way_raced"), CrowdedCrew::kRanks / 2);
}

TEST(CrowdedCrews, WritersOfOneRangeAreNotTakenForLoneOnes) {
  Job launched = CrowdedCrew::job(100);
  launched.settings.link_budget = 2 * CrowdedCrew::kRanks;
  CrowdedCrew job(launched);
  EXPECT_EQ(job.run(), CrowdedCrew::kRanks);
  EXPECT_LT(job.count("slow_scatter_given_up"), CrowdedCrew::kRanks / 10);
}

}  // namespace
}  // namespace holdfast::sim
