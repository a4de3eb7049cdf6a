#include "tests/support/test_job.h"

#include <sys/wait.h>
#include <unistd.h>

#include "client/api/boundary.h"
#include "node/runtime/socket.h"

namespace holdfast::core {

RankConfig TestJob::config(uint32_t rank, const Adjust& adjust) const {
  RankConfig config{.dir = dir(),
                    .rank = rank,
                    .size = size_,
                    .site = {"node" + std::to_string(rank), ""},
                    .address = "127.0.0.1",
                    .open_timeout = kLong};
  if (adjust) adjust(config);
  return config;
}

Opened TestJob::start(uint32_t rank, const Adjust& adjust) const {
  return std::async(std::launch::async, open_rank, config(rank, adjust));
}

std::vector<Opened> TestJob::start_all(const Adjust& adjust, uint32_t first) const {
  std::vector<Opened> opening;
  for (uint32_t rank = first; rank < size_; ++rank) opening.push_back(start(rank, adjust));
  return opening;
}

Ranks TestJob::open(const Adjust& adjust, uint32_t first) const {
  Ranks ranks(first);
  for (Opened& opened : start_all(adjust, first)) ranks.push_back(opened.get());
  return ranks;
}

void Stores::leave() {
  std::vector<std::jthread> leaving;
  for (Store& store : *this) leaving.emplace_back([&store] { store.leave(); });
}

Stores TestJob::open_stores(const std::function<void(Options&)>& adjust) const {
  std::vector<std::future<Store>> opening;
  for (int rank = 0, size = static_cast<int>(size_); rank < size; ++rank) {
    Options options{.dir = dir(),
                    .rank = rank,
                    .size = size,
                    .address = "127.0.0.1",
                    .memory = "1GiB",
                    .log = "off"};
    if (adjust) adjust(options);
    opening.push_back(
        std::async(std::launch::async, [options] { return Store::open(options).value(); }));
  }
  Stores opened;
  for (auto& store : opening) opened.push_back(store.get());
  return opened;
}

Child::Child(const RankConfig& config)
    : Process([&] {
        const auto rank = open_rank(config);
        while (true) ::pause();
      }) {}

void Child::pause() const {
  signal(SIGSTOP);
  waitpid(id(), nullptr, WUNTRACED);
}

std::string free_address(const std::string& ip) {
  return address_text(local_address(listen_socket(parse_ip(ip).value_or(Address{}), {}, 0)));
}

std::string error_of(Opened opened) {
  return error_of([&] { opened.get(); });
}

std::vector<std::string> errors_of(std::vector<Opened> opening) {
  std::vector<std::string> errors;
  for (Opened& opened : opening) errors.push_back(error_of(std::move(opened)));
  return errors;
}

Outcome put(Endpoint& endpoint, std::string key, std::string_view value) {
  return endpoint.run({.op = Op::kPut, .key = std::move(key), .value = Value::copy_of(value)});
}

bool stores(Endpoint& endpoint, const std::string& key, std::string_view value) {
  return eventually([&] { return put(endpoint, key, value).status == Status::kOk; });
}

std::string fetch(Endpoint& endpoint, const std::string& key) {
  Outcome outcome;
  eventually([&] {
    outcome = endpoint.run({.op = Op::kGet, .key = key});
    return outcome.status != Status::kUnavailable;
  });
  return outcome.status == Status::kOk ? std::string(outcome.value.bytes()) : "(no value)";
}

void close_all(Ranks& ranks) {
  std::vector<std::jthread> closing;
  for (auto& rank : ranks) {
    closing.emplace_back([&rank] {
      EXPECT_EQ(rank->run({.op = Op::kClose, .timeout = kLong}).status, Status::kOk);
      rank.reset();
    });
  }
}

void crash(Store& store) { endpoint_of(store.raw()).shutdown(); }

}  // namespace holdfast::core
