#include "bench/overload/burst.h"

#include <numeric>
#include <thread>

#include "bench/overload/queue_target.h"
#include "holdfast/ensemble.h"

namespace holdfast::bench {
namespace {

constexpr auto kPauseBeforeRepeat = std::chrono::milliseconds(10);

class Burst {
 public:
  Burst(holdfast_store* store, const Keys& keys, const Json& order)
      : store_(store),
        keys_(keys),
        way_(order.at("way")),
        puts_(order.at("puts")),
        end_(seconds_now() + order.at("seconds").get<double>()) {}

  Outcomes run() {
    const size_t together = way_ == "batch" ? keys_.names.size() : 1;
    for (size_t first = 0; first < keys_.names.size(); first += together) {
      std::vector<size_t> left(together);
      std::iota(left.begin(), left.end(), first);
      const double began = seconds_now();
      while (seconds_now() < end_) {
        left = try_once(left);
        if (left.empty()) break;
        std::this_thread::sleep_for(kPauseBeforeRepeat);
      }
      outcomes_.longest = std::max(outcomes_.longest, seconds_now() - began);
    }
    outcomes_.ended = seconds_now();
    return outcomes_;
  }

 private:
  // Returns the keys whose calls failed.
  std::vector<size_t> try_once(const std::vector<size_t>& keys) {
    if (way_ == "batch") return try_batch(keys);
    const bool is_done = way_ == "array" ? try_array(keys.front()) : try_single(keys.front());
    return is_done ? std::vector<size_t>() : keys;
  }

  bool try_single(size_t key) {
    const std::string& name = keys_.names[key];
    const std::string& value = keys_.values[key];
    holdfast_result result =
        puts_ ? holdfast_put(store_, name.data(), name.size(), value.data(), value.size())
              : holdfast_get(store_, name.data(), name.size());
    return conclude(key, result, value_in(result));
  }

  bool try_array(size_t key) {
    const std::string& name = keys_.names[key];
    const std::string& value = keys_.values[key];
    got_.resize(puts_ ? 0 : value.size());
    holdfast_array array{puts_ ? const_cast<char*>(value.data()) : got_.data(),
                         "u1",
                         HOLDFAST_C_ORDER,
                         1,
                         {static_cast<int64_t>(value.size())}};
    holdfast_result result =
        puts_ ? holdfast_put_array(store_, name.data(), name.size(), &array)
              : holdfast_get_array(store_, name.data(), name.size(), nullptr, 0, &array);
    return conclude(key, result, got_);
  }

  std::vector<size_t> try_batch(const std::vector<size_t>& keys) {
    std::vector<holdfast_call> calls;
    calls.reserve(keys.size());
    for (const size_t key : keys) {
      calls.push_back(puts_ ? call_on(HOLDFAST_PUT, keys_.names[key], keys_.values[key])
                            : call_on(HOLDFAST_GET, keys_.names[key]));
    }
    std::vector<holdfast_result> results(calls.size());
    holdfast_batch(store_, calls.data(), calls.size(), results.data());
    std::vector<size_t> failed;
    for (size_t index = 0; index < keys.size(); ++index) {
      if (!conclude(keys[index], results[index], value_in(results[index]))) {
        failed.push_back(keys[index]);
      }
    }
    return failed;
  }

  // Counts and releases the result. Returns whether it was an answer.
  bool conclude(size_t key, holdfast_result& result, std::string_view got) {
    const bool is_ok = result.status == HOLDFAST_OK;
    const bool is_wrong =
        result.status == HOLDFAST_NOT_FOUND || (is_ok && !puts_ && got != keys_.values[key]);
    outcomes_.count(is_wrong ? "wrong" : holdfast_status_name(result.status));
    holdfast_release(&result);
    return is_ok || is_wrong;
  }

  holdfast_store* store_;
  const Keys& keys_;
  std::string way_;
  bool puts_;
  double end_;
  std::string got_;  // The array that was read last.
  Outcomes outcomes_;
};

}  // namespace

Outcomes run_burst(holdfast_store* store, const Keys& keys, const Json& order) {
  return Burst(store, keys, order).run();
}

}  // namespace holdfast::bench
