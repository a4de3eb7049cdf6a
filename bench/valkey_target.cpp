#include "bench/valkey_target.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <span>
#include <utility>

#include "bench/loopback.h"
#include "bench/valkey_connection.h"

namespace holdfast::bench {
namespace {

constexpr long kEpollPwait2 = 441;  // On every architecture that has it but Alpha and MIPS.

constexpr size_t kSlots = 16384;

// CRC-16/XMODEM, which is how the cluster hashes keys.
constexpr auto kCrcTable = [] {
  std::array<uint16_t, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    size_t crc = byte << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0);
    table[byte] = static_cast<uint16_t>(crc);
  }
  return table;
}();

size_t slot_of(std::string_view key) {
  uint16_t crc = 0;
  for (const char byte : key) {
    crc = static_cast<uint16_t>(crc << 8) ^ kCrcTable[(crc >> 8) ^ static_cast<uint8_t>(byte)];
  }
  return crc % kSlots;
}

class ValkeyTarget : public Target {
 public:
  explicit ValkeyTarget(const ValkeyOptions& options)
      : shards_(options.ports.size()),
        put_offset_(options.split ? shards_ : 0),
        poller_(checked(epoll_create1(0), "epoll_create1")) {
    for (size_t index = 0; index < shards_ + put_offset_; ++index) {
      const size_t shard = index % shards_;
      sockaddr_in server = loopback_address(options.ports[shard]);
      if (!options.hosts.empty()) server.sin_addr.s_addr = inet_addr(options.hosts[shard].c_str());
      connections_.emplace_back(server, options.replicas, options.gather);
      watch(EPOLL_CTL_ADD, index, EPOLLIN);
    }
    states_.resize(connections_.size());
  }

  void get(uint32_t slot, std::string_view key) override { use(key, 0).get(slot, key); }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    use(key, put_offset_).put(slot, key, value);
  }

  void collect(Nanoseconds timeout, OnAnswer on_answer) override {
    for (const size_t index : to_send_) send(index);
    to_send_.clear();
    std::array<epoll_event, 64> events;
    const timespec limit{timeout.count() / 1'000'000'000, timeout.count() % 1'000'000'000};
    // The C library has this call only from glibc 2.35 on.
    const auto count = static_cast<int>(
        syscall(kEpollPwait2, poller_.get(), events.data(), events.size(), &limit, nullptr, 0));
    if (count < 0 && errno == EINTR) return;
    for (const epoll_event& event : std::span(events.data(), checked(count, "epoll_pwait2"))) {
      if (event.events != EPOLLOUT) connections_[event.data.u64].receive(on_answer);
      list(event.data.u64);
    }
  }

 private:
  struct State {
    bool listed = false;   // In to_send_.
    bool blocked = false;  // Watched for room to write.
  };

  ValkeyConnection& use(std::string_view key, size_t offset) {
    const size_t index = offset + slot_of(key) * shards_ / kSlots;
    list(index);
    return connections_[index];
  }

  void list(size_t index) {
    if (!std::exchange(states_[index].listed, true)) to_send_.push_back(index);
  }

  void send(size_t index) {
    const bool blocked = !connections_[index].send();
    if (blocked != states_[index].blocked) {
      watch(EPOLL_CTL_MOD, index, blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
    }
    states_[index] = {.blocked = blocked};
  }

  void watch(int operation, size_t index, uint32_t events) {
    epoll_event event{.events = events, .data = {.u64 = index}};
    checked(epoll_ctl(poller_.get(), operation, connections_[index].descriptor(), &event),
            "epoll_ctl");
  }

  size_t shards_;
  size_t put_offset_;
  Descriptor poller_;
  std::deque<ValkeyConnection> connections_;
  std::vector<State> states_;
  std::vector<size_t> to_send_;
};

}  // namespace

std::unique_ptr<Target> connect_valkey(const ValkeyOptions& options) {
  return std::make_unique<ValkeyTarget>(options);
}

}  // namespace holdfast::bench
