#include "recipes/checkpoint_queue.h"

namespace holdfast::core {
namespace {

// Every key is promised to be usable again within this time of a failure.
constexpr Duration kPatienceOfQueuedPuts = std::chrono::seconds(30);

}  // namespace

void PutQueue::add(Place place, ArrayShape shape, PartBuffer& elements,
                   absl::FunctionRef<void()> start_worker) {
  // Allocated first, so that nothing fails once a worker has been started.
  std::list<Put> added;
  added.push_back({place, saved_.writer_for(place.part), std::move(shape)});
  std::multiset<Place> its_place{place};
  const std::scoped_lock lock(mutex_);
  if (puts_.empty()) start_worker();
  added.front().elements = std::move(elements);
  puts_.splice(puts_.end(), added);
  places_.merge(its_place);
}

void PutQueue::work() {
  std::unique_lock lock(mutex_);
  while (!puts_.empty()) {
    Put& put = puts_.front();
    lock.unlock();
    std::exception_ptr cause;
    try {
      put_patiently(put);
    } catch (const std::exception&) {
      cause = std::current_exception();
    }
    put.elements = {};
    lock.lock();
    const uint64_t life = put.writer->life();
    const Place place = put.place;
    size_t ended = 0;
    do {
      places_.erase(places_.find(puts_.front().place));
      puts_.pop_front();
      ++ended;
    } while (cause && !puts_.empty() && puts_.front().writer->life() == life);
    if (cause && failed_ && failed_life_ == life) {
      failed_->others += ended;
    } else if (cause) {
      failed_ = {place, std::move(cause), ended - 1};
      failed_life_ = life;
    }
    has_ended_.notify_all();
  }
}

// The model has moved on, and could not repeat the put, so this waits out a failover for it.
void PutQueue::put_patiently(const Put& put) {
  Client& client = saved_.series().client();
  for (Time deadline = kNever;; client.sleep(kHeartbeatPeriod)) {
    try {
      return saved_.put(*put.writer, put.place.step, put.place.part, put.shape,
                        put.elements.data());
    } catch (const CallFailed& failed) {
      deadline = std::min(deadline, client.now() + kPatienceOfQueuedPuts);
      if (!ran_out_of_time(failed.outcome) || client.now() >= deadline) throw;
    }
  }
}

bool PutQueue::wait_for_turn(Place place, Duration timeout) {
  std::unique_lock lock(mutex_);
  return has_ended_.wait_for(lock, timeout, [&] {
    return places_.empty() || (places_.begin()->step == place.step &&
                               places_.rbegin()->step == place.step && !places_.contains(place));
  });
}

bool PutQueue::wait_for_all(Duration timeout) {
  std::unique_lock lock(mutex_);
  return has_ended_.wait_for(lock, timeout, [&] { return puts_.empty(); });
}

std::optional<PutQueue::Failed> PutQueue::take_failure() {
  const std::scoped_lock lock(mutex_);
  if (saved_.has_resumed_since(failed_life_)) failed_.reset();
  return std::exchange(failed_, std::nullopt);
}

bool PutQueue::is_pending() {
  const std::scoped_lock lock(mutex_);
  return !puts_.empty() || failed_;
}

}  // namespace holdfast::core
