#include "node/runtime/page_lender.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>

#include "base/block_pool.h"

namespace holdfast::core {
namespace {

// Fewer are copied sooner than the extra system calls return.
constexpr size_t kLeastLentBytes = size_t{32} << 10;
// The pipe keeps its default size, as all the pipes of a user share one allowance. A user who has
// used that up gets smaller pipes, which are not worth using.
constexpr int kPipeBytes = 64 << 10;
// A loan is written off after one to two of these.
constexpr Duration kLoanReview = std::chrono::milliseconds(500);

// splice has no MSG_NOSIGNAL, and runs on the application's threads.
class PipeSignalHeld {
 public:
  PipeSignalHeld() {
    sigemptyset(&signal_);
    sigaddset(&signal_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signal_, &earlier_);
    sigset_t pending;
    was_pending_ = was_blocked() && sigpending(&pending) == 0 && sigismember(&pending, SIGPIPE) > 0;
  }
  PipeSignalHeld(const PipeSignalHeld&) = delete;
  PipeSignalHeld& operator=(const PipeSignalHeld&) = delete;
  ~PipeSignalHeld() {
    if (!was_blocked()) pthread_sigmask(SIG_SETMASK, &earlier_, nullptr);
  }

  // Takes the signal, if a splice has raised it. One that was there before is the application's.
  void drop() const {
    const timespec no_wait{};
    if (!was_pending_) sigtimedwait(&signal_, nullptr, &no_wait);
  }

 private:
  [[nodiscard]] bool was_blocked() const { return sigismember(&earlier_, SIGPIPE) > 0; }

  sigset_t signal_{};
  sigset_t earlier_{};
  bool was_pending_ = false;
};

}  // namespace

// A page that the value shares with its neighbour could not be given back to the kernel.
std::string_view PageLender::lendable(std::string_view bytes) {
  if (bytes.size() < kLeastLentBytes || is_refused_) return {};
  const size_t page = BlockPool::page_bytes();
  const auto address = reinterpret_cast<uintptr_t>(bytes.data());
  bytes.remove_prefix(std::min(round_up(address, page) - address, bytes.size()));
  bytes.remove_suffix(bytes.size() % page);
  return bytes.size() >= kLeastLentBytes && (inlet_ || open_pipe()) ? bytes : std::string_view();
}

bool PageLender::open_pipe() {
  std::array<int, 2> ends{};
  outlet_ =
      Descriptor([&] { return pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0 ? -1 : ends[0]; });
  if (!outlet_) return false;
  inlet_ = Descriptor([&] { return ends[1]; });
  is_refused_ = fcntl(inlet_.get(), F_GETPIPE_SZ) < kPipeBytes;
  return !is_refused_;
}

size_t PageLender::send(const Descriptor& socket, std::string_view pages, bool more_follows,
                        std::span<char> scratch) {
  const PipeSignalHeld held;
  size_t sent = 0;
  while (sent < pages.size()) {
    const iovec rest{const_cast<char*>(pages.data()) + sent, pages.size() - sent};
    const ssize_t result = vmsplice(inlet_.get(), &rest, 1, SPLICE_F_NONBLOCK);
    if (result <= 0) {
      is_refused_ = errno != EINTR && errno != ENOMEM;
      break;
    }
    const auto piped = static_cast<size_t>(result);
    const unsigned more = more_follows || piped < rest.iov_len ? SPLICE_F_MORE : 0;
    const auto taken = static_cast<size_t>(std::max<ssize_t>(
        splice(outlet_.get(), nullptr, socket.get(), nullptr, piped, SPLICE_F_NONBLOCK | more), 0));
    sent += taken;
    if (taken < piped) {
      held.drop();
      empty_pipe(piped - taken, scratch);
      break;
    }
  }
  return sent;
}

// What stayed in the pipe would go to the next socket.
void PageLender::empty_pipe(size_t bytes, std::span<char> scratch) {
  while (bytes > 0 && !is_refused_) {
    const ssize_t result = read(outlet_.get(), scratch.data(), scratch.size());
    is_refused_ = result <= 0;
    bytes -= static_cast<size_t>(std::max<ssize_t>(result, 0));
  }
}

void PageLender::write_off_old_loans(Time now) {
  review_at_ = now + kLoanReview;
  for (auto next = debtors_.begin(); next != debtors_.end();) {
    Loans& loans = **next++;  // It may leave the set.
    loans.write_off(loans.old_);
    loans.old_ = loans.loans_.size();
  }
}

void Loans::add(const Value& value, uint64_t end) {
  if (loans_.empty()) lender_.debtors_.insert(this);
  loans_.push_back({value, end});
}

void Loans::on_receipt(uint64_t position) {
  const auto unread =
      std::ranges::find_if(loans_, [&](const Loan& loan) { return loan.end > position; });
  let_go(static_cast<size_t>(unread - loans_.begin()));
}

void Loans::write_off(size_t count) {
  for (const Loan& loan : std::span(loans_).first(count)) loan.value.never_reuse_pages();
  let_go(count);
}

void Loans::let_go(size_t count) {
  if (count == 0) return;
  loans_.erase(loans_.begin(), loans_.begin() + static_cast<ptrdiff_t>(count));
  old_ -= std::min(old_, count);
  if (loans_.empty()) lender_.debtors_.erase(this);
}

}  // namespace holdfast::core
