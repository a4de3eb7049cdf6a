#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "flow/timing.h"
#include "storage/table.h"

namespace holdfast::core {

// The keys of the calls that last ran out of time, and since when each has been tried. A repeated
// call keeps that age. Otherwise each try under a lasting overload would have the same odds, and a
// caller could lose for half a minute.
class Refusals {
 public:
  void note(std::string_view key, Time first_try, Time now) {
    places_.resize(kPlaces);
    const uint64_t hash = position_of(key);
    places_[hash % kPlaces] = {hash, first_try};
    forget_at_ = now + kExpectedBack;
  }

  // The first try, if the key is among them, which it then no longer is.
  std::optional<Time> take(std::string_view key, Time now) {
    if (places_.empty()) return std::nullopt;
    if (now >= forget_at_) {
      places_ = std::vector<Place>();
      return std::nullopt;
    }
    const uint64_t hash = position_of(key);
    Place& place = places_[hash % kPlaces];
    if (place.hash != hash) return std::nullopt;
    return std::exchange(place, {}).first_try;
  }

 private:
  struct Place {
    std::optional<uint64_t> hash;
    Time first_try;
  };
  static constexpr size_t kPlaces = 4096;

  std::vector<Place> places_;
  Time forget_at_;
};

}  // namespace holdfast::core
