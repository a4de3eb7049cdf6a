// The time that ranks in lockstep lose to serving, with their threads beside them or on a spare
// core.
//
//   lockstep_bench [ROUNDS [SECONDS]]
//
// It uses the cores that it is given. The last is spare, and a rank computes on each other. A step
// is 1 ms of running undisturbed, and ends in a barrier, so the slowest rank sets the pace. For
// each rank, a guest on the spare core makes calls through it: a fifth are puts, and each get is
// checked. The loss is against the same steps with no store. What serving does to the caches is not
// counted.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>

#include <atomic>
#include <list>
#include <random>
#include <thread>

#include "command/system/files.h"
#include "command/system/process.h"
#include "holdfast/store.h"
#include "node/runtime/cores.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using holdfast::core::Cores;

constexpr std::array kRates{0, 47, 752};  // The last is that of a rank which serves 16.
constexpr int kKeys = 200;
constexpr int kLeastRanks = 5;  // The others only serve, on the spare core.

struct Shared {
  std::atomic<int> ready = 0;
  std::atomic<int> rate = 0;
  std::atomic<bool> is_over = false;
  std::atomic<int64_t> arrivals = 0;  // At the barriers.
  std::atomic<int64_t> calls = 0;
};

struct Setup {
  std::vector<int> computing;
  int spare = 0;
  holdfast::Seconds phase{};
};

std::shared_ptr<Shared> share_memory() {
  void* const memory =
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {new (memory) Shared, [](Shared* shared) { munmap(shared, sizeof(Shared)); }};
}

void move_to(int core) {
  Cores one;
  one.add(core);
  one.move_this_thread();
}

// A longer gap between two readings of the clock was somebody else's time.
void compute_step() {
  Clock::duration done{};
  for (Clock::time_point last = Clock::now(); done < 1ms;) {
    const Clock::time_point now = Clock::now();
    if (now - last < 2us) done += now - last;
    last = now;
  }
}

void compute(Shared& shared, int64_t ranks) {
  for (int64_t step = 1; !shared.is_over; ++step) {
    compute_step();
    ++shared.arrivals;
    while (shared.arrivals < step * ranks && !shared.is_over) continue;
  }
}

void make_calls(Shared& shared, holdfast::Store& store, int own) {
  std::mt19937 random(std::random_device{}());
  std::vector<std::string> values(kKeys);
  const auto key = [&](size_t index) { return fmt::format("{}/{}", own, index); };
  const auto put = [&](size_t index) {
    store.put(key(index), values[index] = fmt::format("{:128}", random())).check();
  };
  for (size_t index = 0; index < kKeys; ++index) put(index);
  ++shared.ready;
  for (Clock::time_point due = Clock::now(); !shared.is_over;) {
    const int rate = shared.rate;
    const holdfast::Seconds pause(rate == 0 ? 0.02
                                            : std::exponential_distribution(1.0 * rate)(random));
    std::this_thread::sleep_until(due += std::chrono::duration_cast<Clock::duration>(pause));
    if (rate == 0) continue;
    const size_t index = random() % kKeys;
    if (random() % 5 == 0) {
      put(index);
    } else if (store.get(key(index)).value() != values[index]) {
      throw std::runtime_error("a wrong value");
    }
    ++shared.calls;
  }
}

struct Speeds {
  double steps = 0;  // A second.
  double calls = 0;  // A second, for each rank.
};

Speeds measure(const Setup& setup, const Shared& shared) {
  std::this_thread::sleep_for(200ms);
  const int64_t arrivals = shared.arrivals;
  const int64_t calls = shared.calls;
  const Clock::time_point began = Clock::now();
  std::this_thread::sleep_for(setup.phase);
  const double seconds =
      holdfast::Seconds(Clock::now() - began).count() * static_cast<double>(setup.computing.size());
  return {static_cast<double>(shared.arrivals - arrivals) / seconds,
          static_cast<double>(shared.calls - calls) / seconds};
}

double steps_with_no_store(const Setup& setup) {
  const auto shared = share_memory();
  std::list<holdfast::tools::Process> processes;
  for (const int core : setup.computing) {
    processes.emplace_back([&] {
      move_to(core);
      compute(*shared, std::ssize(setup.computing));
    });
  }
  const double steps = measure(setup, *shared).steps;
  fmt::print("no store: {:.1f} steps\n", steps);
  return steps;
}

// Returns the steps a second at each of kRates.
std::vector<double> run_job(const Setup& setup, bool uses_spare_core) {
  const auto memory = share_memory();
  Shared& shared = *memory;
  const holdfast::tools::ScratchDirectory directory;
  const int computing = static_cast<int>(setup.computing.size());
  const int size = std::max(computing, kLeastRanks);
  std::list<holdfast::tools::Process> processes;
  for (int rank = 0; rank < size; ++rank) {
    const holdfast::Options options{.dir = directory.path(),
                                    .rank = rank,
                                    .size = size,
                                    .node = fmt::format("node{}", rank),
                                    .address = "127.0.0.1",
                                    .log = "off",
                                    .timeout = 60s,
                                    .retry_for = 30s};
    processes.emplace_back([&] {
      if (rank < computing) move_to(setup.computing[rank]);
      // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started.
      setenv("HOLDFAST_CORES", uses_spare_core ? std::to_string(setup.spare).c_str() : "", 1);
      const holdfast::Store store = *holdfast::Store::open(options);
      if (rank < computing) compute(shared, computing);
    });
    if (rank >= computing) continue;
    processes.emplace_back([&] {
      holdfast::Store store = *holdfast::Store::attach(options);
      make_calls(shared, store, rank);
    });
  }
  for (const auto deadline = Clock::now() + 60s; shared.ready < computing;) {
    if (Clock::now() > deadline) throw std::runtime_error("the job did not start");
    std::this_thread::sleep_for(10ms);
  }
  std::vector<double> speeds;
  for (const int rate : kRates) {
    shared.rate = rate;
    const auto [steps, calls] = measure(setup, shared);
    speeds.push_back(steps);
    fmt::print("{:>6}: {:3.0f} of {:3} calls a second, {:.1f} steps\n",
               uses_spare_core ? "spare" : "beside", calls, rate, steps);
  }
  shared.is_over = true;
  for (holdfast::tools::Process& process : processes) {
    if (process.wait() != 0) throw std::runtime_error("a process has failed");
  }
  return speeds;
}

}  // namespace

int main(int argc, char** argv) try {
  const int rounds = argc > 1 ? std::stoi(argv[1]) : 5;
  Setup setup{.phase = holdfast::Seconds(argc > 2 ? std::stod(argv[2]) : 2)};
  const Cores own = Cores::of_this_thread();
  for (int core = 0; core < Cores::kMost; ++core) {
    if (own.has(core)) setup.computing.push_back(core);
  }
  if (setup.computing.size() < 3 || rounds < 1)
    throw std::invalid_argument("it needs three cores, and a round");
  setup.spare = setup.computing.back();
  setup.computing.pop_back();
  move_to(setup.spare);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  std::map<std::pair<bool, int>, std::vector<double>> losses;
  for (int round = 0; round < rounds; ++round) {
    const double alone = steps_with_no_store(setup);
    for (const bool uses_spare_core : {false, true}) {
      const std::vector<double> speeds = run_job(setup, uses_spare_core);
      for (size_t phase = 0; phase < kRates.size(); ++phase) {
        losses[{uses_spare_core, kRates.at(phase)}].push_back(100 * (1 - speeds[phase] / alone));
      }
    }
  }
  for (auto& [kind, percents] : losses) {
    std::ranges::sort(percents);
    fmt::print("{:>6}, {:3} calls a second: {:.1f}% lost (runs: {:.1f})\n",
               kind.first ? "spare" : "beside", kind.second, percents[percents.size() / 2],
               fmt::join(percents, " "));
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
