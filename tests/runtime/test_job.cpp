#include "test_job.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace holdfast::core {

bool eventually(const std::function<bool()>& holds) {
  for (const Time deadline = read_clock() + kLong; read_clock() < deadline;) {
    if (holds()) return true;
    std::this_thread::sleep_for(5ms);
  }
  return false;
}

Opened open_async(RankConfig config) {
  return std::async(std::launch::async, open_rank, std::move(config));
}

std::string error_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const StartError& error) {
    return error.what();
  }
  return "(no error)";
}

std::string error_of(Opened opened) {
  return error_of([&] { opened.get(); });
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

RankConfig TestJob::config(uint32_t rank) const {
  return {.dir = dir(),
          .rank = rank,
          .size = size_,
          .site = {"node" + std::to_string(rank), ""},
          .address = "127.0.0.1",
          .open_timeout = kLong};
}

Ranks TestJob::open(const std::function<void(RankConfig&)>& adjust, uint32_t first) const {
  std::vector<Opened> opening;
  for (uint32_t rank = first; rank < size_; ++rank) {
    RankConfig one = config(rank);
    if (adjust) adjust(one);
    opening.push_back(open_async(std::move(one)));
  }
  Ranks ranks(first);
  for (Opened& opened : opening) ranks.push_back(opened.get());
  return ranks;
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

Child::Child(const std::function<void()>& body) : pid_(fork()) {
  tools::checked(pid_, "fork");
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    body();
  } catch (const std::exception&) {
    _exit(1);
  }
  while (true) ::pause();
}

Child::Child(const RankConfig& config) : Child([&] { static auto rank = open_rank(config); }) {}

void Child::kill() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

void Child::pause() const {
  ::kill(pid_, SIGSTOP);
  waitpid(pid_, nullptr, WUNTRACED);
}

void Child::resume() const { ::kill(pid_, SIGCONT); }

}  // namespace holdfast::core
