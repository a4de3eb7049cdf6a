#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <utility>

#include "testing/harness/load/workload.h"

namespace holdfast::sim {

// Time as the simulated world knows it, from the job's launch. No rank can read it.
using Instant = std::chrono::nanoseconds;
using Span = std::chrono::nanoseconds;

inline double seconds_of(Span span) { return std::chrono::duration<double>(span).count(); }
inline Span span_of(double seconds) {
  return std::chrono::duration_cast<Span>(std::chrono::duration<double>(seconds));
}

// The simulator's random choices, which are the same with every standard library.
class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(harness::Random::mix(seed)) {}

  uint64_t next() { return random_.next(); }
  uint32_t below(size_t bound) { return static_cast<uint32_t>(random_.below(bound)); }
  uint32_t between(uint32_t least, uint32_t most) { return least + below(most - least + 1); }
  double fraction() { return random_.fraction(); }
  bool chance(double probability) { return probability > 0 && fraction() < probability; }

  Span up_to(Span most) { return std::chrono::duration_cast<Span>(most * fraction()); }
  // Until the next of events that come at random, `rate` a second.
  Span gap(double rate) { return span_of(random_.gap(rate)); }
  // Every order of magnitude between the two is as likely as any other.
  Span magnitude(Span least, Span most) {
    const double ratio = seconds_of(most) / seconds_of(least);
    return std::chrono::duration_cast<Span>(least * std::pow(ratio, fraction()));
  }

  template <class Choice>
  Choice one_of(std::initializer_list<Choice> choices) {
    return std::data(choices)[below(choices.size())];
  }
  template <class List>
  const auto& pick(const List& list) {
    return list[below(list.size())];
  }
  template <class List>
  void shuffle(List& list) {
    for (size_t left = list.size(); left > 1; --left) std::swap(list[left - 1], list[below(left)]);
  }

 private:
  harness::Random random_;
};

}  // namespace holdfast::sim
