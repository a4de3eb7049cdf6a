#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "client/config/options.h"
#include "command/batch/hosts/commands.h"
#include "command/batch/hosts/presets.h"
#include "command/system/files.h"
#include "command/system/shell_words.h"

namespace holdfast::tools {
namespace {

using CommandWords = std::vector<std::string>;

TEST(HostCommands, AreSplitAsByAShellThatExpandsNothing) {
  EXPECT_EQ(split_words(R"( a 'b c'"d\"\e" \  '' $HOME)"),
            (CommandWords{"a", R"(b cd"\e)", " ", "", "$HOME"}));
  EXPECT_THROW(split_words("ssh 'a"), std::invalid_argument);
}

TEST(HostCommands, TakeTheProgramAsWordsOrQuoted) {
  const CommandWords program{"/a b/{host}", "it's"};
  EXPECT_EQ(fill_in({"rsh", "on:{host}"}, {{"{host}", "n1"}}, program),
            (CommandWords{"rsh", "on:n1", "/a b/{host}", "it's"}));
  EXPECT_EQ(split_words(fill_in({"ssh", "{host}", "{command}"}, {{"{host}", "n1"}}, program).at(2)),
            program);
}

TEST(HostOptions, CountEachHostAsOftenAsItIsListed) {
  const HostOrders made = read_host_options({.via = "ssh", .hosts = "b,a[1-2],b"}, {});
  EXPECT_EQ(made.hosts, (decltype(made.hosts){{"b", 2}, {"a1", 1}, {"a2", 1}}));
}

TEST(HostOptions, GiveEachMemberTheProcessesOfItsOwnHosts) {
  Orders orders{
      .spares = 1, .members = 2, .programs = {{.members = 1}, {.members = 1, .nodes = 1}}};
  EXPECT_EQ(read_host_options({.via = "ssh", .hosts = "a,a,b,b,c,s,s,s"}, orders).member_tasks,
            (std::vector<uint32_t>{2, 1}));
  const HostOptions uneven{.via = "ssh", .hosts = "a,a,b,c,s"};
  EXPECT_THROW(read_host_options(uneven, orders), std::invalid_argument);
  orders.programs[0].tasks_per_node = 3;
  EXPECT_EQ(read_host_options(uneven, orders).member_tasks, (std::vector<uint32_t>{3, 1}));
}

TEST(HostOptions, TakeAFileAsWindowsSavesIt) {
  const std::string file = fmt::format("{}hosts-{}", testing::TempDir(), getpid());
  write_file(file, "\uFEFFn0\r\n\r\n n1 # spare");
  const absl::Cleanup tidy = [&] { unlink(file.c_str()); };
  const HostOrders made = read_host_options({.via = "ssh", .host_file = file}, {});
  EXPECT_EQ(made.hosts, (decltype(made.hosts){{"n0", 1}, {"n1", 1}}));
}

TEST(HostOptions, RefuseWhatACommandCouldMistake) {
  for (const char* hosts : {"-oProxyCommand=x", "a;b", "../a", "a:2", ""}) {
    EXPECT_THROW(read_host_options({.via = "ssh", .hosts = hosts}, {}), std::invalid_argument)
        << hosts;
  }
  EXPECT_THROW(read_host_options({.hosts = "a", .remote = "ssh a"}, {}), std::invalid_argument);
}

TEST(PbsOutput, GivesTheLimitAndNothingFromAUsersVariables) {
  const PbsJob job = parse_pbs_job(
      "Job Id: 7.server\n    resources_used.walltime = 00:00:03\n"
      "    Resource_List.walltime = 100:01:02\n    stime = Sun Jan  3 07:00:00 2027\n"
      "    Variable_List = A=\n\ttolerate_node_failures = all\n");
  EXPECT_EQ(job.time_limit, std::chrono::seconds(360'062));
  EXPECT_TRUE(job.began);
  EXPECT_FALSE(job.outlives_nodes);
}

TEST(PbsOutput, MovesTheEndByTheTimeOfASuspension) {
  using namespace std::chrono_literals;
  HostOrders orders{.limit_query = {"qstat"}};
  renew_time_limit(
      "    stime = Mon Jan  5 10:00:00 2015\n    Resource_List.walltime = 06:00:00\n"
      "    resources_used.walltime = 01:00:00\n",
      orders);
  EXPECT_EQ(orders.time_limit, 6h);
  EXPECT_GT(orders.ends_at, time_since_1970() + 4h + 55min);
  EXPECT_LT(orders.ends_at, time_since_1970() + 5h);
}

TEST(HostOptions, RefuseAResubmissionToTheJobsOwnFluxInstance) {
  HostOptions options{.via = "flux", .hosts = "a", .time_limit = std::chrono::hours(1)};
  options.resubmit = "flux batch job.sh";
  EXPECT_THROW(read_host_options(options, {}), std::invalid_argument);
  options.resubmit = "flux --parent batch job.sh";
  EXPECT_EQ(read_host_options(options, {}).resubmit.size(), 4);
}

TEST(NamedJob, IsTheSameInEachOfFluxsJobs) {
  const Variables variables{{"HOLDFAST_LAUNCH_RUN", "3:ocean"}, {"FLUX_JOB_ID", "f1"}};
  const core::BatchJob job = core::system_job_of(
      [&](const char* name) { return variables.contains(name) ? variables.at(name) : ""; });
  EXPECT_EQ(job, (core::BatchJob{"ocean", 3}));
}

}  // namespace
}  // namespace holdfast::tools
