// Times open and close with many real ranks on this machine, each within `ulimit -n 1024`, and
// measures what an idle rank then costs.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <iostream>
#include <list>
#include <thread>

#include "command/system/files.h"
#include "command/system/process.h"
#include "node/rank/rank.h"
#include "node/runtime/clock.h"
#include "testing/harness/load/resources.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kRanksPerNode = 8;
constexpr uint32_t kDomains = 8;
constexpr Duration kSettling = 3s;
constexpr Duration kIdling = 5s;

struct Figures {
  double open_s = 0;  // From the moment at which all ranks were released.
  double close_s = 0;
  double idle_core_percent = 0;
  double private_mb = 0;
  double descriptors = 0;
  double ranks_down = 0;
};

double seconds_since(Time start) {
  return std::chrono::duration<double>(read_clock() - start).count();
}

Figures be_rank(RankConfig config, Time release) {
  Figures figures;
  std::this_thread::sleep_for(release - read_clock());
  const auto rank = open_rank(std::move(config));
  figures.open_s = seconds_since(release);

  std::this_thread::sleep_for(kSettling);
  const Time idle_from = read_clock();
  const std::clock_t used = std::clock();
  std::this_thread::sleep_for(kIdling);
  figures.idle_core_percent =
      100.0 * static_cast<double>(std::clock() - used) / CLOCKS_PER_SEC / seconds_since(idle_from);
  figures.private_mb = static_cast<double>(harness::private_bytes()) / 1e6;
  figures.ranks_down = static_cast<double>(rank->down_ranks().size());
  figures.descriptors = static_cast<double>(
      std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")));

  const Time closing = read_clock();
  if (rank->run({.op = Op::kClose, .timeout = 60s}).status != Status::kOk) {
    throw std::runtime_error("close timed out");
  }
  rank->shutdown();
  figures.close_s = seconds_since(closing);
  return figures;
}

void report(std::span<Figures> all, const char* name, double Figures::*figure) {
  std::ranges::sort(all, {}, figure);
  fmt::print("{:<18} median {:<9.4g} most {:.4g}\n", name, all[all.size() / 2].*figure,
             all.back().*figure);
}

void run(uint32_t size) {
  const rlimit limit{1024, 1024};
  setrlimit(RLIMIT_NOFILE, &limit);
  const tools::ScratchDirectory directory;
  void* shared = mmap(nullptr, size * sizeof(Figures), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::span all(static_cast<Figures*>(shared), size);
  const Time release = read_clock() + size * 1ms;  // Leaves time to fork them all.
  std::list<tools::Process> ranks;
  for (uint32_t rank = 0; rank < size; ++rank) {
    const uint32_t node = rank / kRanksPerNode;
    const Site site{fmt::format("node{}", node), fmt::format("chassis{}", node % kDomains)};
    const RankConfig config{
        .dir = directory.path(), .rank = rank, .size = size, .site = site, .address = "127.0.0.1"};
    ranks.emplace_back([&] { all[rank] = be_rank(config, release); });
  }
  // The first to end is looked at first, as the others would wait long for one that has failed.
  siginfo_t first{};
  waitid(P_ALL, 0, &first, WEXITED | WNOWAIT);
  for (tools::Process& rank : ranks) {
    if (first.si_status != 0 || rank.wait() != 0) throw std::runtime_error("a rank failed");
  }
  fmt::print("{} ranks\n", size);
  report(all, "open_s", &Figures::open_s);
  report(all, "close_s", &Figures::close_s);
  report(all, "idle_core_percent", &Figures::idle_core_percent);
  report(all, "private_mb", &Figures::private_mb);
  report(all, "descriptors", &Figures::descriptors);
  report(all, "ranks_down", &Figures::ranks_down);
}

}  // namespace
}  // namespace holdfast::core

int main(int count, char** arguments) try {
  const long size = count == 2 ? std::strtol(arguments[1], nullptr, 10) : 0;
  if (size < 1 || size > 16384) throw std::runtime_error("usage: startup_bench RANKS (1 to 16384)");
  holdfast::core::run(static_cast<uint32_t>(size));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
