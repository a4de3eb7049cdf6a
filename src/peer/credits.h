#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "flow/window.h"
#include "membership/context.h"
#include "membership/view/view_news.h"

namespace holdfast::core {

// Credit is kept apart for each neighbour and each kind: these bits.
inline constexpr uint8_t kHeavyKind = 1;
inline constexpr uint8_t kForwardedKind = 2;
inline constexpr uint8_t kCreditKinds = 4;
using Account = std::pair<Rank, uint8_t>;

// From this weight on a call is of the heavy kind, and lighter ones pass it.
inline constexpr uint64_t kHeavyWeight = uint64_t{8} << 10;

inline Account account_for(Rank neighbour, bool is_forwarded, uint64_t weight) {
  return {neighbour,
          (is_forwarded ? kForwardedKind : 0) | (weight >= kHeavyWeight ? kHeavyKind : 0)};
}

// The sending side: what this rank may send to each neighbour, for its own calls and as a hop.
// A share, renewed by every reply, bounds the bytes that are out. Calls that wait are reported, and
// granted by number.
class Wallet {
 public:
  struct Debit {
    Account account;
    uint32_t bytes = 0;
    bool is_unscheduled = false;
  };

  explicit Wallet(const Context& context);

  std::optional<Debit> take(Account account, uint64_t bytes);
  void repay(Debit& debit);
  // So many more calls wait for credit, or fewer.
  void note_waiting(Account account, int64_t calls, uint64_t bytes_each);
  // The neighbour's whole allowance, as last heard.
  [[nodiscard]] uint64_t allowance(Account account) const;

  void on(Rank from, const Grant& grant);
  void on_view(const ViewNews& news);
  void on_link_lost(Rank peer);
  // Call after all who wait have had their turn. `send` gets the asks.
  Time tick(absl::FunctionRef<void(Rank, const Ask&)> send);

 private:
  struct Balance {
    Grant last;
    Time heard = Time::min();
    uint64_t out = 0;
    uint32_t calls = 0;     // Granted, and good for this tick only.
    bool owes_ask = false;  // The neighbour keeps room for those calls until it gets one.
    Ask waiting;
    Time ask_again_at = Time::min();
  };

  const Context& context_;
  uint64_t start_;  // The unscheduled bytes for all neighbours together, in each lane.
  std::array<uint64_t, 2> unscheduled_{};
  absl::btree_map<Account, Balance> balances_;
  absl::btree_set<Account> active_;  // Those that may have an ask to send.
};

// The receiving side. One allowance for the calls that this rank serves, and one for those that it
// forwards, follow the time from a request's arrival to its reply, and from a grant to its use.
class Grantor {
 public:
  explicit Grantor(const Context& context);

  void on_request(Rank from, const Request& request);
  Grant on_reply(const ReturnPath& path);
  void on(Rank from, const Ask& ask);
  // A new generation drops requests without an answer.
  void on_view();
  Time tick(absl::FunctionRef<void(Rank, const Grant&)> send);

 private:
  using Name = std::pair<Member, uint64_t>;
  struct Service {
    Account account;
    Window::Ticket ticket = Window::kNoTicket;
    uint64_t pulled_bytes = 0;
    Time began;
  };
  struct Sender {
    Time heard;
    Ask waiting;
    bool is_in_line = false;
    Window::Ticket reserved = Window::kNoTicket;
  };

  Window& window_of(uint8_t kind) { return windows_.at(kind / kForwardedKind); }
  Window::Ticket take(Account account, uint64_t bytes, Window::Destination destination);
  Sender& hear(Account account);
  Grant grant_for(uint8_t kind);
  void sweep();

  const Context& context_;
  std::array<Window, 2> windows_;
  absl::btree_map<Name, Service> services_;
  absl::btree_map<Account, Sender> senders_;
  std::array<uint32_t, kCreditKinds> sender_counts_{};
  std::array<std::deque<Account>, kCreditKinds> lines_;
  Time sweep_at_;
};

}  // namespace holdfast::core
