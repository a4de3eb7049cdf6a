#pragma once

#include <array>
#include <limits>
#include <string_view>
#include <type_traits>

#include "base/types.h"

// The three fixed-size messages that open a connection: the dialer's hello, the listener's answer,
// and the dialer's proof. Each end signs the other's fresh nonce with the job's secret. The hello
// names the connection, so that a stranger who is dialed cannot pass the messages on to a rank.
namespace holdfast::core {

using Secret = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 32>;

bool same_signature(const Signature& a, const Signature& b);  // In constant time.
Secret random_secret();
Secret secret_from(std::string_view text);
uint64_t random_number();

// A guest's name for itself, and for whichever rank may listen at an address.
inline constexpr Member kAnyone{{std::numeric_limits<uint32_t>::max()}, {}};

enum class Purpose : uint32_t {
  kSmallLane,
  kBulkLane,
  kGuest,
  kStart,
  kProbe,
  kEndNotice,
  kLast = kEndNotice
};

// A connection, as one of its ends sees it.
struct Ends {
  Address dialer;
  Address listener;
  uint64_t stack = 0;  // Its own network stack. 0 if unknown, or if a dial leaves it.
};

// A hello or an answer. They are equally long, so a socket that TCP has connected to itself fails
// at once on its own hello.
struct Greeting {
  std::array<char, 8> protocol{'h', 'o', 'l', 'd', 'f', 's', 't', '3'};
  Purpose purpose = Purpose::kProbe;
  Member from;
  Member to;
  Address dialer;  // A hello has these three from its dialer's Ends.
  Address listener;
  uint64_t stack = 0;
  std::array<uint8_t, 16> nonce{};
  Signature signature{};

  [[nodiscard]] bool speaks_protocol() const { return protocol == Greeting{}.protocol; }
  // A guest also takes the rank that has the address by now.
  [[nodiscard]] bool is_for(Member who) const {
    return to == kAnyone || to == who || purpose == Purpose::kGuest;
  }
};
static_assert(std::has_unique_object_representations_v<Greeting>);

class Handshake {
 public:
  explicit Handshake(const Secret& secret) : secret_(secret) {}

  // The dialer's steps.
  void make_hello(Purpose purpose, Member from, Member to, const Ends& ends);
  [[nodiscard]] bool take_answer(const Greeting& answer);
  [[nodiscard]] Signature proof() const;

  // The listener's steps.
  [[nodiscard]] bool take_hello(const Greeting& hello);
  // Whether the hello was made for this end of the connection.
  [[nodiscard]] bool was_dialed(const Ends& ends) const;
  void make_answer(Member self, const Address& source);
  [[nodiscard]] bool take_proof(const Signature& proof) const;

  // The answer ends this connection, and asks for a new one that names its sender.
  [[nodiscard]] bool asks_for_name() const { return answer_.dialer != Address{}; }
  [[nodiscard]] const Greeting& hello() const { return hello_; }
  [[nodiscard]] const Greeting& answer() const { return answer_; }

 private:
  enum class Step : uint8_t { kHello, kAnswer, kProof };
  [[nodiscard]] Signature sign(Step step) const;

  Secret secret_;
  Greeting hello_;
  Greeting answer_;
};

}  // namespace holdfast::core
