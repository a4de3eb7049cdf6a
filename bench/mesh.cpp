// What plain TCP carries between machines that all send to each other: the limit for a job on them.
// Each connection sends a request and awaits a short answer, again and again.
#include <fmt/format.h>
#include <netdb.h>

#include <CLI/CLI.hpp>
#include <future>
#include <numeric>

#include "bench/loopback.h"
#include "testing/harness/history/history_file.h"
#include "testing/harness/load/histogram.h"
#include "testing/harness/load/machine_gauge.h"

namespace holdfast::bench {
namespace {

using harness::Duration;
using harness::Histogram;
using harness::Time;
using harness::wall_time;

constexpr size_t kAnswerBytes = 64;

struct Options {
  std::vector<std::string> others;
  uint16_t port = 9100;
  size_t bytes = 128;
  int64_t start_at = 0;
  int64_t seconds = 5;
};

bool send_whole(const Descriptor& link, std::string_view bytes) {
  return send(link.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

bool receive_whole(const Descriptor& link, std::string& bytes) {
  return recv(link.get(), bytes.data(), bytes.size(), MSG_WAITALL) == std::ssize(bytes);
}

void answer(Descriptor link, size_t bytes) {
  std::string request(bytes, '\0');
  const std::string reply(kAnswerBytes, 'a');
  while (receive_whole(link, request) && send_whole(link, reply)) {
  }
}

Histogram ask(const std::string& host, const Options& options, Time end) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(options.port).c_str(), &hints, &found) != 0) {
    throw std::runtime_error(fmt::format("{:?} has no IPv4 address", host));
  }
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  freeaddrinfo(found);
  const Descriptor link = connect_to(address);
  const std::string request(options.bytes, 'r');
  std::string reply(kAnswerBytes, '\0');
  Histogram latencies;
  for (Time begin = wall_time(); begin < end; begin = wall_time()) {
    if (!send_whole(link, request) || !receive_whole(link, reply)) {
      throw std::runtime_error(fmt::format("{:?} closed its connection", host));
    }
    latencies.add(wall_time() - begin);
  }
  return latencies;
}

void run(const Options& options) {
  const Descriptor listener(checked(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  const int on = 1;
  checked(setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(options.port)};
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  const Time start{std::chrono::seconds(options.start_at)};
  std::this_thread::sleep_for(start - wall_time());

  harness::MachineGauge gauge;
  std::vector<std::future<Histogram>> askers;
  std::vector<std::jthread> answerers;
  for (const std::string& host : options.others) {
    askers.push_back(std::async(std::launch::async, ask, host, options,
                                start + std::chrono::seconds(options.seconds)));
  }
  while (answerers.size() < options.others.size()) {
    answerers.emplace_back(answer,
                           Descriptor(checked(accept(listener.get(), nullptr, nullptr), "accept")),
                           options.bytes);
  }
  Histogram latencies;
  for (auto& asker : askers) latencies.merge(asker.get());
  const double seconds = std::chrono::duration<double>(wall_time() - start).count();
  harness::MachineReading cores;
  for (const harness::MachineReading& reading : gauge.finish()) cores.add(reading);
  const auto exchanges =
      static_cast<double>(std::reduce(latencies.counts.begin(), latencies.counts.end()));
  const auto busy_us = static_cast<double>((cores.user + cores.kernel).count());
  fmt::print("{:.0f} exchanges/s, {:.1f} MB/s, median {} us, {:.1f} core-us each\n",
             exchanges / seconds, exchanges * static_cast<double>(options.bytes) / seconds / 1e6,
             latencies.quantile(0.5).count() / 1000, busy_us / exchanges);
}

}  // namespace
}  // namespace holdfast::bench

int main(int argc, char** argv) try {
  CLI::App app("Plain TCP between machines. Each must be named as often as it names others");
  holdfast::bench::Options options;
  app.add_option("others", options.others, "Hosts to ask, one connection each")->required();
  app.add_option("--start-at", options.start_at, "Unix time by which all machines listen")
      ->required();
  app.add_option("--bytes", options.bytes, "In a request")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--port", options.port);
  CLI11_PARSE(app, argc, argv);
  holdfast::bench::run(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench_mesh: {}\n", error.what());
  return 1;
}
