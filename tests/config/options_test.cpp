#include "client/config/options.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <map>

#include "client/config/launch_variables.h"
#include "client/config/memory.h"
#include "command/system/files.h"
#include "node/bootstrap/memory_shares.h"
#include "node/runtime/address.h"
#include "tests/support/checks.h"

namespace holdfast::core {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Pair;
using Variables = std::map<std::string, std::string>;

RankOptions read(Variables variables,
                 const holdfast_options& options = holdfast_default_options()) {
  variables.emplace("HOLDFAST_DIR", "/meet");
  return rank_options(options, [&](const char* name) { return variables[name]; });
}

RankConfig with(Variables variables) {
  variables.insert({{"HOLDFAST_RANK", "1"}, {"HOLDFAST_SIZE", "4"}});
  return read(std::move(variables)).config;
}

std::string refusal(Variables variables) {
  return thrown<std::invalid_argument>([&] { with(std::move(variables)); });
}

std::pair<uint32_t, uint32_t> place(Variables variables) {
  const RankConfig config = read(std::move(variables)).config;
  return {config.rank, config.size};
}

TEST(Options, LimitsAreSharesOrSizes) {
  const auto limits = with({{"HOLDFAST_LIMITS", "tmp/=1MiB, member=3/ = 0.5%"}}).settings.limits;
  ASSERT_EQ(limits.size(), 2);
  EXPECT_EQ(std::tuple(limits[0].prefix, limits[0].ppm, limits[0].bytes),
            std::tuple("member=3/", 5000, 0));
  EXPECT_EQ(std::tuple(limits[1].prefix, limits[1].ppm, limits[1].bytes),
            std::tuple("tmp/", 0, 1 << 20));
  for (const auto& [text, advice] : Variables{{"diag/", "PREFIX=LIMIT"},
                                              {"=10%", "PREFIX=LIMIT"},
                                              {"a=1%,", "PREFIX=LIMIT"},
                                              {"a=", "0% to 100%"},
                                              {"a=10", "its unit"},
                                              {"a=101%", "0% to 100%"},
                                              {"a=-1%", "0% to 100%"},
                                              {"a=nan%", "0% to 100%"},
                                              {"a=1X", "its unit"},
                                              {"a=1% b=2%", "commas"},
                                              {"a=1MiB;b=2%", "commas"},
                                              {"a=1 MiB:b=2%", "commas"},
                                              {"a/==1%", "PREFIX=LIMIT"},
                                              {"a<=1%", "PREFIX=LIMIT"},
                                              {"'a'=1%", "quotes"},
                                              {"a/*=1%", "no pattern"},
                                              {"a=1%,a=2%", "only one limit"},
                                              {std::string(256, 'a') + "=1%", "255 bytes"}}) {
    EXPECT_THAT(refusal({{"HOLDFAST_LIMITS", text}}),
                AllOf(HasSubstr("HOLDFAST_LIMITS"), HasSubstr(advice)));
  }
}

TEST(Options, TheInnermostLauncherGivesThePlace) {
  Variables variables{{"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "64"}};
  EXPECT_THAT(place(variables), Pair(0, 64));
  variables["SLURM_STEP_NUM_TASKS"] = "32";
  EXPECT_THAT(place(variables), Pair(0, 32));
  variables.insert({{"FLUX_TASK_RANK", "1"}, {"FLUX_JOB_SIZE", "16"}});
  EXPECT_THAT(place(variables), Pair(1, 16));
  variables.insert({{"PALS_RANKID", "7"}, {"PMI_SIZE", "8"}});
  EXPECT_THAT(place(variables), Pair(7, 8));
  variables.insert({{"PMI_RANK", "2"}, {"PMI_SIZE", "8"}});
  EXPECT_THAT(place(variables), Pair(2, 8));
  variables.insert({{"OMPI_COMM_WORLD_RANK", "3"}, {"OMPI_COMM_WORLD_SIZE", "6"}});
  EXPECT_THAT(place(variables), Pair(3, 6));
  variables.insert({{"RANK", "9"}, {"WORLD_SIZE", "10"}});
  EXPECT_THAT(place(variables), Pair(3, 6)) << "any script may set these";
  variables["TORCHELASTIC_RUN_ID"] = "none";
  EXPECT_THAT(place(variables), Pair(9, 10));
  variables.insert({{"HOLDFAST_RANK", "4"}, {"HOLDFAST_SIZE", "5"}});
  EXPECT_THAT(place(variables), Pair(4, 5));
}

TEST(Options, WhatLaunchSetsCountsOnlyInItsOwnJob) {
  Variables variables{{"HOLDFAST_RANK", "0"},
                      {"HOLDFAST_SIZE", "1"},
                      {"HOLDFAST_DIR", "/"},
                      {kRestoreVariable, "/saved/7"},
                      {kLaunchJobVariable, "1"},
                      {kLaunchResumeVariable, "/saved/7"},
                      {kUsersRestoreVariable, "/saved"},
                      {kLaunchSeriesVariable, "/saved"},
                      {kLaunchNotesVariable, "/notes"}};
  const auto told_in = [&](const char* job) {
    variables["SLURM_JOB_ID"] = job;
    const RankOptions got = read(variables);
    return std::vector{got.restore, got.launch_resume, got.series.directory, got.launch_notes};
  };
  EXPECT_THAT(told_in("1"), testing::ElementsAre("/saved/7", "/saved/7", "/saved", "/notes"));
  EXPECT_EQ(told_in(""), told_in("1")) << "a wrapper may hide the job";
  EXPECT_THAT(told_in("2"), testing::ElementsAre("/saved", "", "", ""));
  variables[kRestoreVariable] = "/other";
  EXPECT_THAT(told_in("2"), testing::ElementsAre("/other", "", "", ""));
}

TEST(Options, AnOptionBeatsItsVariable) {
  holdfast_options options = holdfast_default_options();
  options.rank = 0;
  options.memory = "2GiB";
  const RankConfig config =
      read({{"HOLDFAST_RANK", "3"}, {"HOLDFAST_SIZE", "4"}, {"HOLDFAST_MEMORY", "1GiB"}}, options)
          .config;
  EXPECT_EQ(config.rank, 0);
  EXPECT_EQ(config.settings.memory_budget, uint64_t{2} << 30);
  EXPECT_FALSE(config.has_default_budget);
}

TEST(Options, ReadsSizesAndPorts) {
  const std::map<std::string, uint64_t> sizes{{"4GiB", uint64_t{4} << 30},
                                              {"1.5g", 3 << 29},
                                              {"500MB", 500'000'000},
                                              {"64 MiB", 64 << 20},
                                              {"2097152", 2 << 20}};
  for (const auto& [text, bytes] : sizes) {
    EXPECT_EQ(with({{"HOLDFAST_MEMORY", text}}).settings.memory_budget, bytes) << text;
  }
  EXPECT_EQ(with({{"HOLDFAST_PORTS", "9000-9999"}}).ports.last, 9999);
  EXPECT_EQ(with({{"HOLDFAST_PORTS", "9000"}}).ports.last, 9000);
}

TEST(Options, ARefusalNamesTheSettingAndItsLimit) {
  const std::vector<std::array<std::string, 3>> cases{
      {"HOLDFAST_RANK", "4", "HOLDFAST_SIZE is 4"},
      {"HOLDFAST_RANK", "-1", "from 0"},
      {"HOLDFAST_SIZE", "four", "from 1"},
      {"HOLDFAST_SIZE", "99999999999", "1048576"},
      {"HOLDFAST_COPIES", "2", "from 3 to 8"},
      {"HOLDFAST_LINKS", "0", "from 1"},
      {"HOLDFAST_MEMORY", "4", "4GiB"},
      {"HOLDFAST_MEMORY", "4GiBs", "4GiB"},
      {"HOLDFAST_MEMORY", "-1G", "4GiB"},
      {"HOLDFAST_MEMORY", "9999999999T", "1024TiB"},
      {"HOLDFAST_PORTS", "9999-9000", "9000-9999"},
      {"HOLDFAST_PORTS", "1-70000", "65535"},
      {"HOLDFAST_TIMEOUT", "nan", "seconds"},
      {"HOLDFAST_LOG", "loud", "stderr, off"},
      {"HOLDFAST_NODE", std::string(256, 'n'), "255"},
      {"HOLDFAST_DOMAIN", "a\nb", "\"a\\nb\""},
      {"HOLDFAST_DIR", "", "holdfast run"},
      {"HOLDFAST_SIZE", "", "launcher"}};
  for (const auto& [name, value, advice] : cases) {
    EXPECT_THAT(refusal({{name, value}}), AllOf(HasSubstr(name), HasSubstr(advice)));
  }
}

TEST(Options, TheDomainComesFromItsVariableThenAFileThenSlurm) {
  const tools::ScratchDirectory scratch;
  const std::string file = scratch.path() / "hosts";
  std::ofstream(file) << "nid[001-064] rack1\n";
  Variables variables{{"HOLDFAST_NODE", "nid042"}, {"SLURM_TOPOLOGY_ADDR", "core.leaf3.nid042"}};
  EXPECT_THAT(with(variables).site.domain, HasSubstr("leaf3"));
  variables["HOLDFAST_TOPOLOGY"] = file;
  EXPECT_EQ(with(variables).site.domain, "rack1");
  EXPECT_THAT(refusal({{"HOLDFAST_NODE", "nid099"}, {"HOLDFAST_TOPOLOGY", file}}),
              HasSubstr("nid099"));
  variables["HOLDFAST_DOMAIN"] = "mine";
  EXPECT_EQ(with(variables).site.domain, "mine");
}

TEST(Options, SlurmsAddressOfAnotherNodeIsNotBelievedUnderMpiexec) {
  Variables variables{
      {"PMI_RANK", "1"}, {"PMI_SIZE", "4"}, {"SLURM_TOPOLOGY_ADDR", "leaf3.nid001"}};
  variables["HOLDFAST_NODE"] = "nid077";
  EXPECT_EQ(with(variables).site.domain, "");
  variables["HOLDFAST_NODE"] = "nid001.cluster";
  EXPECT_EQ(with(variables).site.domain, "leaf3");
  // srun sets PMI's variables too, and Slurm's name for a node need not be its host name.
  variables.insert({{"SLURM_PROCID", "1"}, {"SLURM_STEP_NUM_TASKS", "4"}});
  variables["HOLDFAST_NODE"] = "another-name";
  EXPECT_EQ(with(variables).site.domain, "leaf3");
}

// What MPICH's mpiexec gives rank 1 of a job with one rank a node: the name and address are those
// of the batch script's node.
Variables under_mpich() {
  return {{"PMI_RANK", "1"},
          {"PMI_SIZE", "4"},
          {"SLURM_PROCID", "1"},
          {"SLURM_STEP_NUM_TASKS", "4"},
          {"SLURM_NODEID", "1"},
          {"SLURM_STEP_NODELIST", "work-[0-3]"},
          {"SLURMD_NODENAME", "work-0"},
          {"SLURM_TOPOLOGY_ADDR", "a.work-0"},
          {"SLURM_TOPOLOGY_ADDR_PATTERN", "switch.node"}};
}

TEST(Options, MpiexecWithOneRankANodeIsNotTakenForSrun) {
  Variables variables = under_mpich();
  EXPECT_EQ(with(variables).site.domain, "");
  variables["SLURMD_NODENAME"] = "work-1";
  variables["SLURM_TOPOLOGY_ADDR"] = "leaf.b.work-1";
  EXPECT_EQ(with(variables).site.domain, "leaf.b");
}

TEST(Options, AFileMayHaveSlurmsNameForTheNode) {
  const tools::ScratchDirectory scratch;
  const std::string file = scratch.path() / "topology";
  std::ofstream(file) << "SwitchName=a Nodes=work-0\nSwitchName=b Nodes=work-1\n";
  Variables variables{{"HOLDFAST_TOPOLOGY", file}, {"SLURMD_NODENAME", "work-0"}};
  EXPECT_EQ(with(variables).site.domain, "a");
  EXPECT_EQ(with(variables).site.node, host_name());

  Variables mpich = under_mpich();
  mpich["HOLDFAST_TOPOLOGY"] = file;
  EXPECT_EQ(with(mpich).site.domain, "b");
  mpich.erase("SLURM_STEP_NODELIST");  // As when it starts the ranks through ssh.
  mpich.erase("SLURM_STEP_NUM_TASKS");
  EXPECT_THAT(refusal(mpich), HasSubstr("set HOLDFAST_NODE"));

  std::ofstream(file, std::ios::app) << "SwitchName=c Nodes=" << host_name() << "\n";
  EXPECT_EQ(with(variables).site.domain, "a");
  EXPECT_EQ(with(mpich).site.domain, "c");
  variables["HOLDFAST_NODE"] = "work-1";
  EXPECT_EQ(with(variables).site.domain, "b");
}

class Memory : public testing::Test {
 protected:
  void write(const std::string& file, const std::string& text) {
    std::filesystem::create_directories((root.path() / file).parent_path());
    std::ofstream(root.path() / file) << text << '\n';
  }
  MachineFacts rank_with(std::map<std::string, std::string> variables = {}) {
    const Environment environment = [&](const char* name) { return variables[name]; };
    return {.kernel = "one", .memory_limits = memory_limits(environment, root.path())};
  }
  uint64_t least_limit() { return memory_shares(std::vector{rank_with()})[0].bytes; }
  static std::vector<uint64_t> shares_of(const std::vector<MachineFacts>& ranks) {
    std::vector<uint64_t> bytes;
    std::ranges::transform(memory_shares(ranks), std::back_inserter(bytes), &MemoryShare::bytes);
    return bytes;
  }
  static constexpr const char* kUnifiedMount =
      "35 24 0:30 / /sys/fs/cgroup rw,nosuid shared:9 - cgroup2 cgroup2 rw,nsdelegate";
  tools::ScratchDirectory root;
};

TEST_F(Memory, TheTightestAncestorCounts) {
  write("proc/self/mountinfo", kUnifiedMount);
  write("proc/self/cgroup", "0::/slurm/job_1/task_0");
  write("sys/fs/cgroup/slurm/job_1/task_0/memory.max", "max");
  write("sys/fs/cgroup/slurm/job_1/memory.max", "1000000");
  write("sys/fs/cgroup/slurm/memory.max", "2000000");
  EXPECT_EQ(least_limit(), 1000000);
}

TEST_F(Memory, ReadsTheFirstKindOfCgroupToo) {
  write("proc/self/mountinfo",
        "37 36 0:33 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n"
        "40 36 0:36 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
        "46 36 0:42 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw");
  write("proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n0::/");
  write("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1000000");
  write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "3000000");
  EXPECT_EQ(least_limit(), 3000000);
}

TEST_F(Memory, TheLimitAtWhichTheKernelThrottlesCounts) {
  write("proc/self/mountinfo", kUnifiedMount);
  write("proc/self/cgroup", "0::/job");
  write("sys/fs/cgroup/job/memory.max", "2000000");
  write("sys/fs/cgroup/job/memory.high", "1000000");
  EXPECT_EQ(least_limit(), 1000000);
}

TEST_F(Memory, ControllersMayShareAMountAnywhere) {
  write("proc/self/mountinfo", R"(40 36 0:36 / /my\040groups rw - cgroup none rw,cpuset,memory)");
  write("proc/self/cgroup", "4:cpuset,memory:/job");
  write("my groups/job/memory.limit_in_bytes", "3000000");
  EXPECT_EQ(least_limit(), 3000000);
}

TEST_F(Memory, AContainerMayMountOnlyItsOwnPart) {
  write("proc/self/mountinfo",
        "40 36 0:36 /docker/1 /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n"
        "41 36 0:36 /docker/2 /neighbour ro - cgroup cgroup rw,memory");
  write("proc/self/cgroup", "4:memory:/docker/1/job");
  write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "3000000");
  write("neighbour/memory.limit_in_bytes", "1000000");
  EXPECT_EQ(least_limit(), 3000000);
}

TEST_F(Memory, RanksShareAQuarterOfTheNode) {
  EXPECT_EQ(least_limit(), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_EQ(default_memory_budget(uint64_t{32} << 30), uint64_t{8} << 30);
}

TEST_F(Memory, ASmallShareGivesAQuarterToo) {
  EXPECT_EQ(default_memory_budget(600 << 20), 150 << 20);
  EXPECT_EQ(default_memory_budget(16 << 20), 4 << 20);
}

TEST_F(Memory, EachLimitIsSharedByTheRanksUnderIt) {
  write("proc/self/mountinfo", kUnifiedMount);
  write("sys/fs/cgroup/job/memory.max", "9000");
  write("sys/fs/cgroup/job/a/memory.max", "4000");
  write("sys/fs/cgroup/job/b/memory.max", "4000");
  write("sys/fs/cgroup/alone/memory.max", "4000");
  std::vector<MachineFacts> ranks;
  for (const std::string group : {"job/a", "job/a", "job/b", "alone", "job/a"}) {
    write("proc/self/cgroup", "0::/" + group);
    ranks.push_back(rank_with());
  }
  ranks.back().kernel = "another";
  EXPECT_THAT(shares_of(ranks), testing::ElementsAre(2000, 2000, 3000, 4000, 4000));
}

TEST_F(Memory, AnAncestorOutsideTheContainerCounts) {
  write("proc/self/mountinfo", "40 36 0:36 /pod/1 /memory ro - cgroup cgroup rw,memory");
  write("proc/self/cgroup", "4:memory:/pod/1");
  write("memory/memory.limit_in_bytes", "9223372036854771712");
  write("memory/memory.stat", "cache 0\nhierarchical_memory_limit 5000");
  EXPECT_THAT(shares_of({rank_with(), rank_with()}), testing::Each(2500));
}

TEST_F(Memory, SlurmsLimitCountsWithoutACgroup) {
  const auto on = [&](const std::string& node, const std::string& name, const std::string& value) {
    return rank_with({{"SLURMD_NODENAME", node}, {"SLURM_CPUS_ON_NODE", "4"}, {name, value}});
  };
  EXPECT_THAT(shares_of({on("a", "SLURM_MEM_PER_NODE", "100"), on("a", "SLURM_MEM_PER_NODE", "100"),
                         on("b", "SLURM_MEM_PER_CPU", "100")}),
              testing::ElementsAre(50 << 20, 50 << 20, 400 << 20));
  EXPECT_THAT(shares_of({on("a", "SLURM_MEM_PER_NODE", "0")}), testing::ElementsAre(least_limit()));
}

TEST_F(Memory, ARestartKeepsItsShareUnlessItsNewPlaceIsTighter) {
  const MemoryShare at_launch{1000, 8000, 8};
  EXPECT_EQ(share_after_restart(at_launch, {{{1, 16000}}}, 1), 1000);  // The others may follow.
  EXPECT_EQ(share_after_restart(at_launch, {{{1, 4000}}}, 8), 500);
  EXPECT_EQ(share_after_restart(at_launch, {{{1, 8000}}}, 16), 500);
}

}  // namespace
}  // namespace holdfast::core
