// The half of Router that keeps its buckets filled: FIND_NODE, lookups and refills.

#include <algorithm>
#include <utility>

#include "protocol/kademlia/router.h"
#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

// A bucket runs short when it has no spare left. Refilling at every lost contact would have
// nearly every rank look up several buckets after a chassis is lost.
constexpr ptrdiff_t kEnoughContacts = 2;
constexpr Duration kRefillGap = std::chrono::milliseconds(100);
// Refills begin at scattered times, and not in the instant when the job is busy failing over.
constexpr uint32_t kRefillSpreadMicroseconds = 1'000'000;
constexpr uint32_t kMaxBackoffDoublings = 5;

}  // namespace

std::vector<Rank> Router::closest_contacts(KademliaId target) const {
  std::vector<Rank> ranks;
  std::ranges::copy_if(buckets_.home(), std::back_inserter(ranks), up());
  for (uint32_t bucket = 0; bucket < buckets_.count(); ++bucket) {
    std::ranges::copy_if(buckets_.contacts(bucket), std::back_inserter(ranks), up());
  }
  // Twice what a lookup returns, so that ranks that are dead but not yet suspended leave room.
  const auto kept = static_cast<ptrdiff_t>(std::min(ranks.size(), 2 * Lookup::kResults));
  std::ranges::partial_sort(ranks, ranks.begin() + kept, {},
                            [&](Rank rank) { return distance(layout_.id_of(rank), target); });
  ranks.resize(kept);
  return ranks;
}

void Router::lookup(KademliaId target, std::function<void(std::vector<Rank>)> done) {
  if (searches_.size() >= kMaxLookups) return done({});
  search(target, [this, done = std::move(done)](const Lookup& over) { done(over.results(up())); });
}

void Router::search(KademliaId target, std::function<void(const Lookup&)> done) {
  Lookup lookup(layout_, target);
  lookup.on_answer(self_);
  for (const Rank rank : closest_contacts(target)) lookup.hear_of(rank);
  searches_.emplace(++last_search_, Search{std::move(lookup), std::move(done)});
  advance(last_search_);
}

void Router::advance(uint64_t number) {
  const auto found = searches_.find(number);
  Lookup& lookup = found->second.lookup;
  const Time next = lookup.advance(host_.now(), up(), [&](Rank rank) {
    host_.send_routing(rank, FindNode{number, lookup.target()});
  });
  searches_due_ = std::min(searches_due_, next);
  if (next != kNever) return;
  const Search over = std::move(searches_.extract(found).mapped());
  over.done(over.lookup);
}

void Router::on_message(Rank from, const RoutingMessage& message) {
  if (from.value >= layout_.size()) return;
  if (host_.is_up(from)) buckets_.offer(from, up());
  if (const auto* find = std::get_if<FindNode>(&message)) {
    host_.send_routing(from, FoundNodes{find->lookup, closest_contacts(find->target)});
    return;
  }
  const auto& answer = std::get<FoundNodes>(message);
  const auto found = searches_.find(answer.lookup);
  if (found == searches_.end() || answer.closest.size() > 2 * Lookup::kResults) return;
  found->second.lookup.on_answer(from);
  for (const Rank rank : answer.closest) {
    if (rank.value < layout_.size()) found->second.lookup.hear_of(rank);
  }
  advance(answer.lookup);
}

bool Router::runs_short(uint32_t bucket) const {
  const auto contacts = buckets_.contacts(bucket);
  if (contacts.size() < Buckets::kContacts) return false;
  ptrdiff_t alive = 0;
  for (const Rank rank : contacts) {
    if (host_.is_up(rank) && ++alive == kEnoughContacts) return false;
  }
  return buckets_.population(bucket).size() > contacts.size();
}

void Router::on_down(Rank rank) {
  last_down_ = host_.now();
  const uint32_t bucket = buckets_.index_of(rank);
  if (bucket == buckets_.count()) return;
  if (std::ranges::count(buckets_.contacts(bucket), rank) == 0 || !runs_short(bucket)) return;
  schedule_refill(bucket, Duration(scatter(self_.value, kRefillSpreadMicroseconds)));
}

void Router::on_up(Rank rank) {
  std::erase_if(lost_links_, [&](const LostLink& lost) { return lost.rank == rank; });
  const uint32_t bucket = buckets_.index_of(rank);
  if (bucket != buckets_.count() && runs_short(bucket)) buckets_.offer(rank, up());
}

void Router::schedule_refill(uint32_t from_bucket, Duration delay) {
  sweep_next_ = std::min(sweep_next_, from_bucket);
  sweep_due_ = std::min(sweep_due_, host_.now() + delay);
}

void Router::refill() {
  sweep_due_ = kNever;
  while (sweep_next_ < buckets_.count() && !runs_short(sweep_next_)) ++sweep_next_;
  if (sweep_next_ == buckets_.count()) {
    const uint32_t again = std::exchange(sweep_again_from_, buckets_.count());
    if (again == buckets_.count()) {
      failed_sweeps_ = 0;
    } else {
      schedule_refill(again,
                      std::chrono::seconds(1 << std::min(failed_sweeps_++, kMaxBackoffDoublings)));
    }
    return;
  }
  const uint32_t bucket = sweep_next_++;
  refilling_ = true;
  // The ranks that answer enter their buckets in on_message.
  search(layout_.id_of(buckets_.contacts(bucket).front()), [this, bucket](const Lookup& over) {
    refilling_ = false;
    if (over.met_silence() && runs_short(bucket)) {
      sweep_again_from_ = std::min(sweep_again_from_, bucket);
    }
    sweep_due_ = host_.now() + kRefillGap;
  });
}

Time Router::tick() {
  const Time now = host_.now();
  if (!lost_links_.empty() && lost_links_.back().until <= now) lost_links_.clear();
  if (searches_due_ <= now) {
    searches_due_ = kNever;
    for (auto next = searches_.begin(); next != searches_.end();) {
      const uint64_t number = next->first;
      advance(number);
      next = searches_.upper_bound(number);
    }
  }
  if (!refilling_ && sweep_due_ <= now) refill();
  return std::min(searches_due_, refilling_ ? kNever : sweep_due_);
}

}  // namespace holdfast::core
