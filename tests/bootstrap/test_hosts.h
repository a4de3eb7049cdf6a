#pragma once

#include <mutex>

#include "testing/harness/faults/network_namespace.h"
#include "tests/support/test_job.h"

namespace holdfast::core {

// Hosts that are network namespaces of this process, and the switches between them.
class TestHosts : public testing::Test {
 protected:
  static constexpr uint32_t kHosts = 6;

  // Puts every host on eth0, 10.9.0.0/24.
  void SetUp() override;

  // Host H gets the address SUBNET.(H + 1).
  void connect(const std::string& name, const std::string& subnet,
               const std::vector<uint32_t>& hosts);
  void on_host(uint32_t host, const std::string& command) { spaces_[host].ip(command); }
  // Returns at once, so that nothing forks while ranks are opening.
  void on_host_in_a_second(uint32_t host, const std::string& command);
  // There, host H's cable to the network NAME is called NAMEhH.
  void on_switches(const std::string& command) { on_host(kHosts, command); }
  void forward_on(uint32_t host) { spaces_[host].forward_packets(); }

  // With HOLDFAST_ADDRESS unset, and the node named after the host.
  Opened start(const TestJob& job, uint32_t rank, uint32_t host, const Adjust& adjust = nullptr);
  // Rank R starts on hosts[R].
  std::vector<Opened> start(const TestJob& job, const std::vector<uint32_t>& hosts,
                            const Adjust& adjust = nullptr);
  static Ranks opened(std::vector<Opened> opening);

  // The IP of each rank, as `rank` sees it.
  static std::vector<std::string> ips_of(LocalRank& rank);
  [[nodiscard]] std::string log() const;

 private:
  struct Log {
    std::mutex mutex;
    std::string text;
  };

  std::vector<harness::NetworkNamespace> spaces_;  // The hosts, and then the switches.
  std::shared_ptr<Log> log_ = std::make_shared<Log>();
};

}  // namespace holdfast::core
