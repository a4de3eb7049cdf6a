#include "node/bootstrap/collector.h"

#include <cmath>

namespace holdfast::core {
namespace {

constexpr uint32_t kShortestRun = 64;

uint32_t run_length(uint32_t size) {
  return std::max(kShortestRun, static_cast<uint32_t>(std::ceil(std::sqrt(size))));
}

}  // namespace

Rank collector_of(Rank rank, uint32_t size) { return {rank.value - rank.value % run_length(size)}; }

Collector::Collector(StartContext& start, const Meeting& meeting)
    : start_(start), secret_(meeting.secret), root_(meeting.root) {
  start_.answer_callers = [this] { advance(); };
}

Collector::~Collector() {
  start_.answer_callers = nullptr;
  if (published_) start_.directory.remove_collector(start_.launch_self.rank);
}

void Collector::publish(const std::optional<Address>& address) {
  Meeting meeting{secret_};
  if (address) meeting.addresses = {*address};
  try {
    start_.directory.write_collector(start_.launch_self.rank, meeting);
    published_ = true;
  } catch (const StartError& error) {
    // Not fatal: ranks that find no file of their collector register with rank 0 after a while.
    if (start_.config.log) start_.config.log(error.what());
  }
}

void Collector::advance() {
  for (ChannelPtr& caller : start_.callers) {
    std::optional<Registration> registration = caller->take<Registration>();
    if (!registration) continue;
    ChannelPtr sender = std::move(caller);
    // A rank registers once at a time, so any more are repeats by those that have given up.
    if (waiting_.size() == run_length(start_.config.size)) continue;
    next_batch_.all.push_back(std::move(*registration));
    waiting_.push_back(std::move(sender));
  }
  std::erase(start_.callers, nullptr);
  if (upstream_ &&
      (upstream_->has_news() || start_.net.reactor.now() > asked_at_ + kAnswerTimeout)) {
    answer_batch();
  }
  if (upstream_ || waiting_.empty() || !rank_zero_) return;
  upstream_ = start_.dial(secret_, Purpose::kStart, {root_}, *rank_zero_);
  upstream_->send(std::exchange(next_batch_, {}));
  asked_ = std::exchange(waiting_, {});
  asked_at_ = start_.net.reactor.now();
}

void Collector::answer_batch() {
  const auto answers = upstream_->take<RegistrationAnswers>();
  if (answers && answers->all.size() == asked_.size()) {
    for (size_t index = 0; index < asked_.size(); ++index) asked_[index]->send(answers->all[index]);
    start_.net.reactor.send_all();
  }
  asked_.clear();
  upstream_.reset();
}

}  // namespace holdfast::core
