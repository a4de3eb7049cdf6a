#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "base/types.h"
#include "base/value.h"
#include "node/runtime/descriptor.h"

// A large value is sent without a copy: the socket is given references to its pages. The kernel
// reads them until the receiver has read the bytes, which on one machine can be long after TCP has
// acknowledged them. So the memory must not be used again until the receiver has sent a
// ReadReceipt.
namespace holdfast::core {

class Loans;

// Passes pages to sockets through a pipe. One serves all the connections of a reactor.
class PageLender {
 public:
  // The whole pages within `bytes`, if there are enough to be worth lending; else no bytes.
  [[nodiscard]] std::string_view lendable(std::string_view bytes);
  // Returns how many bytes the socket took. It reports no errors: a plain send of the rest will.
  // `scratch` may be overwritten.
  size_t send(const Descriptor& socket, std::string_view pages, bool more_follows,
              std::span<char> scratch);

  // Call in every turn. It writes off the loans that have waited long for a receipt.
  void review(Time now) {
    if (now >= review_at_) write_off_old_loans(now);
  }

 private:
  friend class Loans;

  bool open_pipe();
  void empty_pipe(size_t bytes, std::span<char> scratch);
  void write_off_old_loans(Time now);

  Descriptor outlet_;
  Descriptor inlet_;
  bool is_refused_ = false;  // The system does not let this process lend pages.
  absl::flat_hash_set<Loans*> debtors_;
  Time review_at_;
};

// Keeps the values whose pages one connection has lent. Those that get no receipt are written off:
// they are let go, but their pages go back to the kernel instead of being used again.
class Loans {
 public:
  explicit Loans(PageLender& lender) : lender_(lender) {}
  Loans(const Loans&) = delete;
  Loans& operator=(const Loans&) = delete;
  ~Loans() { write_off_all(); }

  // The lent bytes end at this position in the connection's stream, or before it.
  void add(const Value& value, uint64_t end);
  void on_receipt(uint64_t position);
  void write_off_all() { write_off(loans_.size()); }

 private:
  friend class PageLender;

  struct Loan {
    Value value;
    uint64_t end = 0;
  };

  void write_off(size_t count);
  void let_go(size_t count);

  PageLender& lender_;
  std::vector<Loan> loans_;  // Oldest first.
  size_t old_ = 0;           // So many were there at the last review.
};

}  // namespace holdfast::core
