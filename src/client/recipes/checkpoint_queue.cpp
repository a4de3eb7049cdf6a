#include "client/recipes/checkpoint_queue.h"

namespace holdfast::core {
namespace {

// Every key is promised to be usable again within this time of a failure.
constexpr Duration kPatienceOfQueuedPuts = std::chrono::seconds(30);

}  // namespace

void PutQueue::add(Place place, ArrayShape shape, PartBuffer& elements,
                   absl::FunctionRef<void()> start_worker) {
  // Allocated first, so that nothing fails once a worker has been started.
  std::list<Put> added;
  added.push_back({place, saved_.writer_for(place.step, place.part), std::move(shape)});
  std::multiset<Place> its_place{place};
  const std::scoped_lock lock(mutex_);
  if (puts_.empty()) start_worker();
  added.front().elements = std::move(elements);
  puts_.splice(puts_.end(), added);
  places_.merge(its_place);
  is_under_way_ = true;
}

void PutQueue::work(absl::FunctionRef<void()> after_each) {
  std::unique_lock lock(mutex_);
  while (!puts_.empty()) {
    Put& put = puts_.front();
    lock.unlock();
    std::exception_ptr cause;
    bool was_refused = false;
    try {
      put_patiently(put);
    } catch (const PutInDoubt& doubt) {
      cause = std::make_exception_ptr(CallFailed({Status::kUnknown}, doubt.what()));
      was_refused = true;
    } catch (const CallFailed& failed) {
      cause = std::current_exception();
      was_refused = failed.outcome.status == Status::kConflict;
    } catch (const std::exception&) {
      cause = std::current_exception();
    }
    put.elements = {};
    lock.lock();
    const uint64_t life = put.writer->life();
    const Place place = put.place;
    const bool counts = cause && !(was_refused && put.is_excused);
    size_t ended = 0;
    do {
      places_.erase(places_.find(puts_.front().place));
      puts_.pop_front();
      ++ended;
    } while (cause && !puts_.empty() && puts_.front().writer->life() == life);
    if (counts && failed_) {
      failed_->others += ended;
      if (!was_refused || refused_life_ != life) refused_life_.reset();
    } else if (counts) {
      failed_ = {place, std::move(cause), ended - 1};
      refused_life_ = was_refused ? std::optional(life) : std::nullopt;
      has_failure_ = true;
    }
    is_under_way_ = !puts_.empty();
    after_each();
  }
}

// The model has moved on, and could not repeat the put, so this waits out a failover for it.
void PutQueue::put_patiently(const Put& put) {
  Client& client = saved_.series().client();
  bool may_be_saved = false;
  for (Time deadline = kNever;; client.sleep(kHeartbeatPeriod)) {
    try {
      return saved_.put(*put.writer, put.place.step, put.place.part, put.shape,
                        put.elements.data());
    } catch (const PutInDoubt&) {
      throw;
    } catch (const CallFailed& failed) {
      deadline = std::min(deadline, client.now() + kPatienceOfQueuedPuts);
      may_be_saved |= failed.outcome.status == Status::kUnknown;
      if (ran_out_of_time(failed.outcome) && client.now() < deadline) continue;
      // The program sees one put, so the last try must not deny what an earlier one did.
      if (may_be_saved && failed.outcome.status != Status::kConflict) throw_after_write(failed);
      throw;
    }
  }
}

bool PutQueue::is_turn_of(Place place) {
  const std::scoped_lock lock(mutex_);
  return places_.empty() || (places_.begin()->step == place.step &&
                             places_.rbegin()->step == place.step && !places_.contains(place));
}

void PutQueue::excuse_earlier_lives() {
  const std::scoped_lock lock(mutex_);
  for (Put& put : puts_) {
    if (!saved_.has_resumed_since(put.writer->life())) break;
    put.is_excused = true;
  }
  if (!failed_ || !refused_life_ || !saved_.has_resumed_since(*refused_life_)) return;
  failed_.reset();
  has_failure_ = false;
}

std::optional<PutQueue::Failed> PutQueue::take_failure() {
  const std::scoped_lock lock(mutex_);
  has_failure_ = false;
  return std::exchange(failed_, std::nullopt);
}

}  // namespace holdfast::core
