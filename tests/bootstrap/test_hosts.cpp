#include "test_hosts.h"

#include <fmt/format.h>

#include "node/runtime/address.h"
#include "protocol/peer/peer.h"

namespace holdfast::core {

void TestHosts::SetUp() {
  try {
    spaces_.resize(kHosts + 1);
  } catch (const std::system_error&) {
    GTEST_SKIP() << "needs network namespaces, and so root";
  }
  for (uint32_t host = 0; host < kHosts; ++host) on_host(host, "link set lo up");
  connect("eth0", "10.9.0", {0, 1, 2, 3, 4, 5});
}

void TestHosts::connect(const std::string& name, const std::string& subnet,
                        const std::vector<uint32_t>& hosts) {
  on_switches(fmt::format("link add {0} type bridge\nlink set {0} up", name));
  for (const uint32_t host : hosts) {
    on_switches(
        fmt::format("link add {0}h{1} type veth peer name {0} netns {2}\n"
                    "link set {0}h{1} master {0} up",
                    name, host, spaces_[host].path()));
    on_host(host,
            fmt::format("address add {1}.{2}/24 dev {0}\nlink set {0} up", name, subnet, host + 1));
  }
}

void TestHosts::on_host_in_a_second(uint32_t host, const std::string& command) {
  tools::run_tool({.command = {"sh", "-c", "(sleep 1; ip " + command + ") &"},
                   .network = spaces_[host].descriptor()},
                  "");
}

Opened TestHosts::start(const TestJob& job, uint32_t rank, uint32_t host, const Adjust& adjust) {
  RankConfig config = job.config(rank);
  config.address.clear();
  config.site.node = fmt::format("host{}", host);
  config.log = [log = log_](std::string_view line) {
    const std::lock_guard lock(log->mutex);
    log->text += fmt::format("{}\n", line);
  };
  if (adjust) adjust(config);
  return std::async(std::launch::async, [config, &space = spaces_[host]] {
    space.enter();
    return open_rank(config);
  });
}

std::vector<Opened> TestHosts::start(const TestJob& job, const std::vector<uint32_t>& hosts,
                                     const Adjust& adjust) {
  std::vector<Opened> opening;
  opening.reserve(hosts.size());
  for (uint32_t rank = 0; rank < hosts.size(); ++rank) {
    opening.push_back(start(job, rank, hosts[rank], adjust));
  }
  return opening;
}

Ranks TestHosts::opened(std::vector<Opened> opening) {
  Ranks ranks;
  for (Opened& one : opening) ranks.push_back(one.get());
  return ranks;
}

std::vector<std::string> TestHosts::ips_of(LocalRank& rank) {
  std::vector<std::string> ips;
  rank.inspect([&](const Peer& peer) {
    for (const RankState& state : peer.view().image().ranks) ips.push_back(ip_text(state.address));
  });
  return ips;
}

std::string TestHosts::log() const {
  const std::lock_guard lock(log_->mutex);
  return log_->text;
}

}  // namespace holdfast::core
