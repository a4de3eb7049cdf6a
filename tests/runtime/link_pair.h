#pragma once

#include <numeric>

#include "tests/runtime/link_end.h"

namespace holdfast::core {

constexpr Member member(uint32_t rank) { return {{rank}, {}}; }

inline std::vector<uint64_t> first_numbers(size_t count) {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

class LinkPair : public testing::Test {
 protected:
  bool run(const std::function<bool()>& holds) { return core::run({&a, &b}, holds); }
  bool arrives(uint64_t number) {
    a.send(b, number);
    return run([&] { return !at_b.empty() && at_b.back() == number; });
  }
  Descriptor stranger_sends(std::string_view bytes) {
    Descriptor socket = dial_socket(b.address, {});
    EXPECT_TRUE(
        run([&] { return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0; }));
    return socket;
  }

  Secret secret = random_secret();
  LinkEnd a{member(0), secret};
  LinkEnd b{member(1), secret};
  std::vector<uint64_t>& at_a = a.received[b.self()];
  std::vector<uint64_t>& at_b = b.received[a.self()];
};

}  // namespace holdfast::core
