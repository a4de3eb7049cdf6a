#pragma once

#include <chrono>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace holdfast::bench {

using Json = nlohmann::json;

// The same clock as Python's time.monotonic, so that the processes of a run can compare times.
inline double seconds_now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// How one caller's calls went. outcomes.py adds these up, and says what each field means.
struct Outcomes {
  std::map<std::string, uint64_t, std::less<>> endings;
  double longest = 0;
  double p99 = 0;
  double last_trouble = 0;
  double ended = 0;
  std::vector<uint64_t> ticks;

  void count(std::string_view ending, uint64_t calls = 1) {
    const auto known = endings.find(ending);
    (known != endings.end() ? known->second : endings[std::string(ending)]) += calls;
  }
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Outcomes, endings, longest, p99, last_trouble, ended, ticks)
};

}  // namespace holdfast::bench
