#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "flow/timing.h"
#include "storage/table.h"

namespace holdfast::core {

// The keys of the calls that last ran out of time, and how long each has waited in all its tries.
// A repeated call keeps that age. Otherwise each try under a lasting overload would have the same
// odds, and a caller could lose for half a minute. Any later call on a key looks like a repeat,
// so the age fades with the time between the two.
class Refusals {
 public:
  void note(std::string_view key, Duration waited, Time now) {
    places_.resize(kPlaces);
    const uint64_t hash = position_of(key);
    places_[hash % kPlaces] = {hash, waited, now};
    forget_at_ = now + kExpectedBack;
  }

  // Zero unless the key is among them, which it then no longer is. The new call was `made` then,
  // as far as its caller could help it: waits for a processor do not fade the age.
  Duration take(std::string_view key, Time made) {
    if (places_.empty()) return {};
    if (made >= forget_at_) {
      places_ = std::vector<Place>();
      return {};
    }
    const uint64_t hash = position_of(key);
    Place& place = places_[hash % kPlaces];
    if (place.hash != hash) return {};
    const Place taken = std::exchange(place, {});
    const Duration pause = std::max(made - taken.refused, Duration{});
    return taken.waited * kHalfLife.count() / (kHalfLife + pause).count();
  }

 private:
  struct Place {
    uint64_t hash = 0;
    Duration waited{};
    Time refused;
  };
  static constexpr size_t kPlaces = 4096;

  std::vector<Place> places_;
  Time forget_at_;
};

}  // namespace holdfast::core
