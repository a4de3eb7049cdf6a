#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "examples/tidewater/ensemble.h"
#include "testing/harness/load/resources.h"
#include "tests/support/shell.h"

namespace holdfast::harness {
namespace {

TEST(Tidewater, ForecastsWhatOneProcessWithNoStoreDoes) {
  const tidewater::Ensemble ensemble{.members = 7, .steps = 4};
  std::vector<tidewater::Flood> states;
  for (int member = 0; member < ensemble.members; ++member) {
    states.push_back(tidewater::Ensemble::initial_state(member));
  }
  for (int step = 0; step < ensemble.steps; ++step) {
    const std::vector<tidewater::Flood> before = states;
    for (int member = 0; member < ensemble.members; ++member) {
      tidewater::Ensemble::advance(member, step, states[member],
                                   before[ensemble.partner_of(member)]);
    }
  }
  double depth = 0;
  for (const tidewater::Flood& state : states) depth += state.mean_depth();

  const Ran ran = shell("holdfast run --nodes 5 -- tidewater 7 4 0");
  EXPECT_EQ(ran.code, 0);
  const size_t at = ran.output.find("depth of ");
  ASSERT_NE(at, std::string::npos) << ran.output;
  EXPECT_EQ(std::stod(ran.output.substr(at + 9)), depth / ensemble.members);
}

TEST(Demo, Passes) {
  std::vector<int> cores = allowed_cores();
#ifdef __SANITIZE_THREAD__
  std::ranges::reverse(cores);  // It runs beside the one under ASan.
#endif
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  cores.resize(std::min<size_t>(cores.size(), 8));  // A larger job takes minutes longer.
#endif
  const Ran ran = shell(fmt::format("taskset -c {} holdfast demo --json", fmt::join(cores, ",")));
  ASSERT_EQ(ran.code, 0) << ran.output;
  EXPECT_GE(ran.json()["longest_route_hops"], 2);
}

}  // namespace
}  // namespace holdfast::harness
