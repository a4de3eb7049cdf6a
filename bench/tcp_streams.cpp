// What plain TCP streams carry on these cores: the ceiling for large gets. Senders cycle through
// as many bytes as a store would hold, and receivers check each value as the benchmark does.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>

#include "bench/loopback.h"
#include "testing/harness/bench/plan.h"

namespace holdfast::bench {
namespace {

void send_until_closed(Descriptor descriptor, const std::vector<std::string>& values) {
  for (size_t next = 0;; ++next) {
    const std::string& value = values[next % values.size()];
    const ssize_t sent = send(descriptor.get(), value.data(), value.size(), MSG_NOSIGNAL);
    if (sent != static_cast<ssize_t>(value.size())) break;
  }
}

Tally receive(Descriptor descriptor, const ValuePattern& pattern, Clock::time_point start,
              Clock::time_point end) {
  Tally tally{.seconds = std::chrono::duration<double>(end - start).count()};
  std::string value(pattern.size(), '\0');
  for (auto now = Clock::now(); now < end; now = Clock::now()) {
    checked(recv(descriptor.get(), value.data(), value.size(), MSG_WAITALL), "recv");
    if (!pattern.check(value)) ++tally.wrong;
    if (now >= start) ++tally.gets;
  }
  return tally;
}

Tally run_streams(const Plan& plan) {
  const ValuePattern pattern(plan.value_bytes);
  std::vector<std::vector<std::string>> values(plan.clients);
  for (uint32_t key = 0; key < std::max<uint64_t>(plan.load().keys, plan.clients); ++key) {
    pattern.fill(values[key % plan.clients].emplace_back(), {.key = key});
  }

  const Descriptor listener(checked(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  sockaddr_in address = loopback_address(0);
  socklen_t size = sizeof address;
  checked(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  checked(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  checked(listen(listener.get(), 1), "listen");

  const auto start = Clock::now() + length_of(plan.warm_up_seconds);
  std::vector<std::future<void>> senders;
  std::vector<std::future<Tally>> receivers;
  for (const auto& share : values) {
    Descriptor sending = connect_loopback(ntohs(address.sin_port));
    Descriptor receiving(checked(accept(listener.get(), nullptr, nullptr), "accept"));
    senders.push_back(
        std::async(std::launch::async, send_until_closed, std::move(sending), std::cref(share)));
    receivers.push_back(std::async(std::launch::async, receive, std::move(receiving),
                                   std::cref(pattern), start, start + length_of(plan.seconds)));
  }
  Tally total;
  for (auto& receiver : receivers) total.merge(receiver.get());
  return total;
}

}  // namespace
}  // namespace holdfast::bench

int main(int argc, char** argv) try {
  CLI::App app("Plain TCP streams on loopback, one for each of --ranks");
  holdfast::bench::Plan plan;
  plan.declare(app);
  CLI11_PARSE(app, argc, argv);
  const holdfast::bench::Tally tally = holdfast::bench::run_streams(plan);
  fmt::print("{{\"load\":{}}}\n", summarize(tally, plan.value_bytes).dump());
  return tally.wrong == 0 ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench_tcp: {}\n", error.what());
  return 1;
}
