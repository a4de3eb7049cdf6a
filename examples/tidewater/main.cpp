// A flood ensemble that carries on when ranks die. Try it with
//
//   holdfast run --nodes 16 --nodes-per-domain 4 -- tidewater [MEMBERS [STEPS [SECONDS_A_STEP]]]
//
// and kill or stop some of its processes: the forecast stays the same to the last digit.
#include <charconv>
#include <cstdio>
#include <stdexcept>
#include <string_view>

#include "worker.h"

namespace {

template <class Number>
Number argument(std::span<char*> arguments, std::size_t index, Number usual, Number least) {
  if (index >= arguments.size()) return usual;
  const std::string_view text = arguments[index];
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || !(number >= least && number <= 1'000'000)) {
    throw std::invalid_argument("usage: tidewater [MEMBERS [STEPS [SECONDS_A_STEP]]]");
  }
  return number;
}

void print(const tidewater::Event& event) {
  if (event.kind != tidewater::Event::Kind::kFenced) return;
  std::printf("step %d: rank %d has lost member %d\n", event.task.step, event.rank,
              event.task.member);
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) try {
  const std::span<char*> arguments(argv, static_cast<std::size_t>(argc));
  const tidewater::Ensemble ensemble{.members = argument(arguments, 1, 16, 1),
                                     .steps = argument(arguments, 2, 20, 1)};
  const holdfast::Seconds step_time(argument(arguments, 3, 0.5, 0.0));

  holdfast::Store store = holdfast::Store::open({.retry_for = tidewater::kRetryFor}).value();
  tidewater::work(store, {ensemble, step_time, print});
  if (store.barrier("end").value().front() == store.rank()) {
    double depth = 0;
    for (int member = 0; member < ensemble.members; ++member) {
      depth += tidewater::load_state(store, member, ensemble.steps).value().mean_depth();
    }
    std::printf("forecast: a mean depth of %.17g m\n", depth / ensemble.members);
  }
  store.close().check();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidewater: %s\n", error.what());
  return 1;
}
