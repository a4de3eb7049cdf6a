#include "node/directory/job_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "node/runtime/address.h"

namespace holdfast::core {
namespace {

constexpr Duration kWidenInterval = 50ms;
constexpr Duration kRepeatInterval = 250ms;
constexpr Duration kLongestGentleWait = 2s;
// How long silent contacts have to answer before a majority of refusals proves the job dead.
constexpr Duration kPatience = 3s;

}  // namespace

JobSearch::JobSearch(Reactor& reactor, JobRecord job, const Address& source,
                     std::function<void(ConnectionPtr)> found, Pace pace)
    : reactor_(reactor),
      job_(std::move(job)),
      guest_{.secret = job_.secret, .source = source},
      found_(std::move(found)),
      pace_(pace) {
  for (const Contact& contact : job_.contacts) attempts_.push_back({contact});
  std::shuffle(attempts_.begin(), attempts_.end(), std::minstd_rand(random_number()));
  std::stable_partition(attempts_.begin(), attempts_.end(),
                        [](const Attempt& each) { return each.contact.up; });
  widen();
}

void JobSearch::widen() {
  const bool wrapped = next_ == attempts_.size();
  if (wrapped) next_ = 0;
  for (size_t count = 0; count < width_; ++count) dial_next();
  if (all_refused()) return;
  if (pace_ == Pace::kGentle) {
    gentle_wait_ = std::clamp(2 * gentle_wait_, 2 * kWidenInterval, kLongestGentleWait);
    return timer_.set_after(gentle_wait_);
  }
  width_ = std::min(2 * width_, attempts_.size());
  timer_.set_after(wrapped ? kRepeatInterval : kWidenInterval);
}

void JobSearch::dial_next() {
  while (next_ < attempts_.size() && (attempts_[next_].refused || attempts_[next_].connection)) {
    ++next_;
  }
  if (next_ < attempts_.size()) dial(attempts_[next_++]);
}

void JobSearch::retry_one() {
  if (answered_ || attempts_.empty()) return;
  Attempt& attempt = attempts_[retries_++ % attempts_.size()];
  if (attempt.refused && !attempt.connection) dial(attempt);
}

void JobSearch::dial(Attempt& attempt) {
  const Contact& contact = attempt.contact;
  attempt.connection = Connection::dial(reactor_, guest_, Purpose::kGuest,
                                        {contact.rank, contact.incarnation}, contact.address);
  attempt.connection->on.ended = [this, &attempt](Ending ending) {
    attempt.connection.reset();
    const bool elsewhere = is_loopback(attempt.contact.address) && job_.host != host_name();
    attempt.refused = attempt.refused || (ending == Ending::kRefused && !elsewhere);
    dial_next();
  };
  attempt.connection->on.opened = [this, &attempt] {
    ConnectionPtr connection = std::move(attempt.connection);
    connection->on = {};
    answered_ = true;
    timer_.cancel();
    for (Attempt& other : attempts_) other.connection.reset();
    std::exchange(found_, nullptr)(std::move(connection));
  };
}

bool JobSearch::all_refused() const { return std::ranges::all_of(attempts_, &Attempt::refused); }

bool JobSearch::job_is_dead() const {
  if (all_refused()) return true;
  int lead = 0;
  for (const Attempt& attempt : attempts_) {
    if (attempt.contact.up) lead += attempt.refused ? 1 : -1;
  }
  return !answered_ && lead > 0 && reactor_.now() - started_ >= kPatience;
}

std::string JobSearch::describe_silence() const {
  const auto silent = std::ranges::count(attempts_, false, &Attempt::refused);
  if (silent == 0) return "all of its ranks have ended";
  const Contact& first = std::ranges::find(attempts_, false, &Attempt::refused)->contact;
  return fmt::format("{} of its {} listed ranks do not answer, such as rank {} at {}{}", silent,
                     attempts_.size(), first.rank.value, address_text(first.address),
                     is_loopback(first.address) ? fmt::format(" on {:?}", job_.host) : "");
}

bool is_proved_dead(const JobRecord& job) {
  Reactor reactor;
  const Time began = reactor.tick();
  bool answers = false;
  JobSearch search(reactor, job, {}, [&](ConnectionPtr) { answers = true; });
  reactor.run_until([&] { return answers || search.job_is_dead(); },
                    began + kPatience + kRepeatInterval);
  return !answers && search.job_is_dead();
}

}  // namespace holdfast::core
