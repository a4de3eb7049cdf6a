#include "command/status/health_text.h"

#include <gmock/gmock.h>

#include "command/launcher/job.h"
#include "command/status/health_metrics.h"
#include "wire/codec.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using core::View;
using testing::HasSubstr;
using testing::Not;

core::ViewPtr launch(std::vector<core::Site> sites) {
  const std::vector<core::Address> addresses(sites.size());
  return View::launch(std::make_shared<core::Layout>(std::move(sites), 0), addresses);
}

std::vector<core::Member> first_ranks(uint32_t count) {
  std::vector<core::Member> members;
  for (uint32_t rank = 0; rank < count; ++rank) members.push_back({{rank}});
  return members;
}

// Answers for every rank from `first_answering` on, each of which has made `reads` reads.
class FakeJob : public core::Endpoint {
 public:
  FakeJob(uint32_t first_answering, uint64_t reads) : first_(first_answering), reads_(reads) {}

  void run(std::span<core::Call> calls, std::span<core::Outcome> outcomes) override {
    core::Stats stats{.reads = reads_, .primary_keys = 2};
    stats.latency[7] = reads_;
    for (size_t i = 0; i < calls.size(); ++i) {
      const core::SurveyAnswer answer{{{.members = {{{calls[i].target}}}, .sum = stats}}};
      outcomes[i] = calls[i].target < first_ ? core::Outcome{.status = core::Status::kUnavailable}
                                             : core::Outcome{.value = core::encode_value(answer)};
    }
  }
  MOCK_METHOD(void, start, (const core::CallSource&, std::function<void(size_t, core::Outcome&&)>),
              (override));
  MOCK_METHOD(void, cancel_waits, (const void*), (override));
  MOCK_METHOD(bool, drive, (const std::function<bool()>&, core::Duration), (override));
  MOCK_METHOD(void, shutdown, (), (override));

 private:
  uint32_t first_;
  uint64_t reads_;
};

tools::HealthReport health_of(const core::ViewPtr& view, uint32_t first_answering = 0) {
  FakeJob before(first_answering, 100);
  FakeJob after(first_answering, 120);
  const core::Reading earlier = core::read_job(before, view);
  core::Reading now = core::read_job(after, view);
  now.time = earlier.time + 2s;
  return core::assess(earlier, now);
}

TEST(Health, AFillerServesButCountsAsNoCopy) {
  core::ViewPtr view = launch(tools::Shape{64, 1, 1}.sites());
  const core::Members old = view->range({0}).holders;
  view = View::advance(view, {.silent = {old.begin() + 1, old.end()}});
  core::Change change;
  for (core::RangeId id; id.value < view->layout().size(); id = id.next()) {
    if (view->serves(id)) continue;
    core::Promotion promotion{id, view->range(id).generation};
    for (const core::Rank rank :
         view->placement(id, [&](auto each) { return view->is_up(each); })) {
      view->range(id).lists({rank}) ? promotion.holders.push_back({rank})
                                    : promotion.fillers.push_back({{rank}, 1});
    }
    change.promotions.push_back(promotion);
  }
  view = View::advance(view, change);
  const tools::HealthReport health = health_of(view);
  EXPECT_EQ(health["verdict"], "degraded");
  EXPECT_EQ(health["ranges"]["filling"], change.promotions.size());
  EXPECT_EQ(health["survives"]["nodes"], 0);
  EXPECT_THAT(tools::health_text(health), HasSubstr("new writes are safe"));

  EXPECT_EQ(health_of(View::advance(view, {.exited = {old.front()}}))["verdict"], "unavailable");
  EXPECT_EQ(health_of(View::advance(view, {.exited = {old.begin(), old.end()}}))["verdict"],
            "lost");
}

TEST(Health, ABenchedHolderCountsAsNoCopyThoughItAnswers) {
  FakeJob job(0, 100);
  core::Reading now = core::read_job(job, launch(tools::Shape{100, 1, 10}.sites()));
  const tools::HealthReport calm = core::assess(now, now);
  now.nodes[0].sum.benched_copies = now.nodes[0].sum.most_benched = 1;
  const tools::HealthReport health = core::assess(now, now);
  EXPECT_EQ(calm["survives"]["nodes"], 3);
  EXPECT_EQ(health["survives"]["nodes"], 2);
  EXPECT_GT(health["survives"]["five_percent_loss_chance"],
            calm["survives"]["five_percent_loss_chance"]);
}

TEST(Health, SumsSixteenThousandRanksAndNamesTheLostChassisInAScreenful) {
  const core::ViewPtr whole = launch(tools::Shape{2000, 8, 64}.sites());
  const tools::HealthReport calm = health_of(whole);
  EXPECT_EQ(calm["verdict"], "safe");
  EXPECT_EQ(calm["survives"]["nodes"], 4);
  EXPECT_NEAR(calm["survives"]["five_percent_loss_chance"], 0.00011, 0.00001);
  EXPECT_EQ(calm["data"]["keys"], 32'000);
  EXPECT_EQ(calm["calls"]["reads_per_second"], 160'000);
  EXPECT_EQ(calm["calls"]["p99_microseconds"], 128);

  const tools::HealthReport health = health_of(View::advance(whole, {.silent = first_ranks(512)}));
  EXPECT_EQ(health["verdict"], "degraded");
  EXPECT_EQ(health["ranges"]["short_of_copies"], 512 * 5);
  EXPECT_EQ(health["survives"]["nodes"], 3);
  const std::string text = tools::health_text(health);
  EXPECT_THAT(text, HasSubstr("chassis0: 512 silent, 0 dead"));
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
}

TEST(Health, DoesNotTrustAViewThatCannotChange) {
  const tools::HealthReport health = health_of(launch(tools::Shape{4, 1, 1}.sites()), 2);
  EXPECT_EQ(health["verdict"], "unavailable");
  EXPECT_EQ(health["ranks"]["not_answering"], 2);
  EXPECT_THAT(tools::health_text(health), HasSubstr("holdfast recover"));
}

TEST(Health, NamesWhatRecoverMustBeToldAndNotTheKnownDead) {
  const core::ViewPtr whole = launch(tools::Shape{8, 2, 2}.sites());
  const core::ViewPtr view = View::advance(whole, {.silent = {{{2}}}, .dead = first_ranks(2)});
  EXPECT_THAT(tools::health_text(health_of(view, 9)),
              HasSubstr("\nsilent    node1 node2 node3; ranks 8\n"));
  const tools::HealthReport large = health_of(launch(tools::Shape{256, 1, 64}.sites()), 129);
  EXPECT_THAT(tools::health_text(large), HasSubstr("\nsilent    chassis0 chassis1 node128\n"));
  EXPECT_EQ(large["silent"]["nodes"].size(), 129U);
}

TEST(Health, IsNotSafeWhileAnyRangeIsInOneDomainOfSeveral) {
  core::ViewImage image = launch(tools::Shape{8, 1, 4}.sites())->image();
  const auto chassis = first_ranks(4);
  image.ranges[0].holders.assign(chassis.begin(), chassis.end());
  image.floor.domains = 1;
  const tools::HealthReport health = health_of(View::from_image(image));
  EXPECT_EQ(health["verdict"], "degraded");
  EXPECT_THAT(tools::health_text(health), HasSubstr("1 of 8 ranges have all their copies in one"));
  EXPECT_EQ(health_of(launch(tools::Shape{8, 1, 8}.sites()))["verdict"], "safe");
}

TEST(Health, SaysLostOnlyWhenEveryHolderIsKnownDead) {
  const core::ViewPtr whole = launch(tools::Shape{16, 1, 4}.sites());
  const auto& listed = whole->range({0}).holders;
  const std::vector<core::Member> holders(listed.begin(), listed.end());
  EXPECT_EQ(health_of(View::advance(whole, {.silent = holders}))["verdict"], "unavailable");
  const tools::HealthReport refusing = health_of(View::advance(whole, {.dead = holders}));
  EXPECT_EQ(refusing["verdict"], "unavailable");
  EXPECT_EQ(refusing["silent"]["nodes"].size(), holders.size());
  EXPECT_THAT(tools::health_text(refusing), HasSubstr("firewall"));
  EXPECT_EQ(health_of(View::advance(whole, {.exited = holders}))["verdict"], "lost");
}

TEST(Health, PromisesNothingAboutHardwareThatItDoesNotKnow) {
  EXPECT_EQ(health_of(launch(core::uniform_sites(8, 1, 2)))["survives"]["any_domain"], true);
  const tools::HealthReport unknown = health_of(launch(core::uniform_sites(8, 1, 0)));
  EXPECT_EQ(unknown["survives"]["any_domain"], false);
  EXPECT_THAT(tools::health_text(unknown), HasSubstr("failure domains are not known"));
  const tools::HealthReport one_host = health_of(launch(core::uniform_sites(1, 8, 1)));
  EXPECT_EQ(one_host["survives"]["any_domain"], false);
  EXPECT_THAT(tools::health_text(one_host), HasSubstr("ranks, but not the one host"));
}

TEST(Health, ANodeThatLosesARankShowsNoFalseRateAndNoFallingCounter) {
  const core::ViewPtr view = launch(tools::Shape{4, 2, 1}.sites());
  FakeJob whole(0, 100);
  FakeJob without_first(1, 120);
  const core::Reading earlier = core::read_job(whole, view);
  core::Reading now = core::read_job(without_first, view);
  now.time = earlier.time + 1s;
  EXPECT_EQ(core::assess(earlier, now)["calls"]["reads_per_second"], 6 * 20);

  const auto first_series = [&](const core::Reading& reading, const std::string& node) {
    const std::string text = tools::node_metrics(core::assess_nodes(earlier, now), reading);
    const size_t start = text.find("holdfast_calls_total{node=\"" + node);
    return text.substr(start, text.find(' ', start) - start);
  };
  EXPECT_NE(first_series(earlier, "node0"), first_series(now, "node0"));
  EXPECT_EQ(first_series(earlier, "node1"), first_series(now, "node1"));
}

TEST(Health, NamesStayText) {
  std::vector<core::Site> sites = tools::Shape{8, 1, 1}.sites();
  sites[0] = {"no\x1b[2Jde", "a\"} 1\nforged 2"};
  const tools::HealthReport health =
      health_of(View::advance(launch(sites), {.dead = first_ranks(1)}));
  EXPECT_THAT(tools::health_text(health), HasSubstr(R"(no\x1b[2Jde)"));
  EXPECT_THAT(tools::health_metrics(health), Not(HasSubstr("\nforged")));
  EXPECT_THAT(tools::health_metrics(health), HasSubstr(R"({domain="\"a\\\"} 1\\nforged 2\""} 1)"));
}

}  // namespace
}  // namespace holdfast::harness
