#include "testing/harness/faults/network_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <future>

#include "command/system/process.h"

namespace holdfast::harness {

static NetworkNamespace unshared() {
  tools::checked(unshare(CLONE_NEWNET), "cannot make a network namespace");
  return NetworkNamespace::current();
}

NetworkNamespace::NetworkNamespace()
    : NetworkNamespace(std::async(std::launch::async, unshared).get()) {}

NetworkNamespace NetworkNamespace::current() {
  const int opened = open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
  return NetworkNamespace(tools::Descriptor(tools::checked(opened, "cannot open a namespace")));
}

std::string NetworkNamespace::path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor());
}

void NetworkNamespace::enter() const {
  tools::checked(setns(descriptor(), CLONE_NEWNET), "cannot enter a network namespace");
}

void NetworkNamespace::ip(const std::string& commands) const {
  tools::run_tool({.command = {"ip", "-batch", "-"}, .network = descriptor()}, commands + "\n");
}

void NetworkNamespace::forward_packets() const {
  tools::run_tool(
      {.command = {"sh", "-c", "cat >/proc/sys/net/ipv4/ip_forward"}, .network = descriptor()},
      "1\n");
}

}  // namespace holdfast::harness
