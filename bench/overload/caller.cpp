// A rank, a guest or a Valkey client that does what job.py orders over a Unix socket, a line of
// JSON each way. It knows Holdfast only by the C API, so it runs on any build of the library.
#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <mutex>
#include <set>
#include <thread>

#include "bench/overload/chores.h"
#include "bench/overload/load.h"
#include "bench/valkey_target.h"
#include "command/system/files.h"

namespace holdfast::bench {
namespace {

constexpr auto kWatchInterval = std::chrono::milliseconds(10);

class Caller {
 public:
  explicit Caller(const std::string& path)
      : socket_(tools::checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    tools::checked(connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
                   "cannot reach the benchmark");
  }

  void open(const std::string& role) {
    const holdfast_result result = role == "rank"    ? holdfast_open(nullptr, &store_)
                                   : role == "guest" ? holdfast_attach(nullptr, &store_)
                                                     : holdfast_result{.message = ""};
    Dl_info library{};
    dladdr(holdfast_version(), &library);
    const char* rank = std::getenv("HOLDFAST_RANK");
    send({{"rank", rank != nullptr ? std::stoi(rank) : -1},
          {"pid", getpid()},
          {"library", library.dli_fname},
          {"error", result.message}});
    if (role == "rank" && store_ != nullptr) std::thread([this] { watch(); }).detach();
  }

  // Each order has a thread, so that a light caller can run beside a flood.
  void serve() {
    FILE* input = fdopen(dup(socket_.get()), "r");
    char* line = nullptr;
    for (size_t room = 0; getline(&line, &room, input) > 0;) {
      std::thread([this, order = Json::parse(line)] { answer(order); }).detach();
    }
  }

 private:
  void answer(const Json& order) {
    try {
      send({{"id", order.at("id")}, {"answer", obey(order)}});
    } catch (const std::exception& error) {
      send({{"id", order.at("id")}, {"error", error.what()}});
    }
  }

  Json obey(const Json& order) {
    const std::string verb = order.at("do");
    if (verb == "load") return offer(order, keys_for(order), *target_for(order));
    if (verb == "batches") return run_batches(store_, keys_for(order), order);
    if (verb == "fill") return fill_and_thin(store_, order);
    if (verb == "snapshot") return save_snapshot(store_, order);
    if (verb == "leave") {
      holdfast_leave(store_);
      return Outcomes{};
    }
    const std::scoped_lock lock(state_mutex_);
    if (verb == "seen_down") return seen_down_;
    if (verb == "waits") {
      return start_waits(waiting_.emplace_back(make_queue(store_)).get(), order);
    }
    if (verb == "keys") {
      keys_.try_emplace(order.at("keys"), order.at("names"), order.at("size"));
    } else if (verb == "free_waits") {
      waiting_.clear();
    } else {
      throw std::invalid_argument(fmt::format("there is no order {:?}", verb));
    }
    return Outcomes{};
  }

  const Keys& keys_for(const Json& order) {
    const std::scoped_lock lock(state_mutex_);
    return keys_.at(order.at("keys"));
  }

  [[nodiscard]] std::unique_ptr<Target> target_for(const Json& order) const {
    if (!order.contains("valkey")) return make_queue_target(store_);
    const Json& cluster = order["valkey"];
    return connect_valkey(
        {.ports = cluster.at("ports"), .hosts = cluster.at("hosts"), .gather = true});
  }

  // Counts how often each rank goes down.
  [[noreturn]] void watch() {
    std::vector<int> ranks(holdfast_size(store_));
    for (std::set<int> before;; std::this_thread::sleep_for(kWatchInterval)) {
      const holdfast_result result = holdfast_down_ranks(store_, ranks.data(), ranks.size());
      if (result.status != HOLDFAST_OK) continue;
      std::set<int> down(ranks.data(), ranks.data() + result.size);
      const std::scoped_lock lock(state_mutex_);
      for (const int rank : down) {
        if (!before.contains(rank)) seen_down_.push_back(rank);
      }
      before = std::move(down);
    }
  }

  void send(const Json& message) {
    const std::scoped_lock lock(socket_mutex_);
    tools::write_all(socket_, message.dump() + '\n');
  }

  tools::Descriptor socket_;
  std::mutex socket_mutex_;
  holdfast_store* store_ = nullptr;
  std::mutex state_mutex_;
  std::map<std::string, Keys> keys_;
  std::vector<Queue> waiting_;
  std::vector<int> seen_down_;
};

}  // namespace
}  // namespace holdfast::bench

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("it takes a socket, and rank, guest or valkey");
  holdfast::bench::Caller caller(argv[1]);
  caller.open(argv[2]);
  caller.serve();
  _exit(0);  // An orderly exit would wait to hand the rank's copies over.
} catch (const std::exception& error) {
  fmt::print(stderr, "overload_caller: {}\n", error.what());
  return 1;
}
