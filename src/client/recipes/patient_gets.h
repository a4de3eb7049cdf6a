#pragma once

#include <numeric>

#include "client/recipes/client.h"
#include "protocol/flow/timing.h"
#include "wire/late_answer.h"

namespace holdfast::core {

// Like Client::run_all, for gets that together may be more than the link carries in a call's time.
// If some run out of time while data still arrives, it asks for the rest again, fewer at once. Had
// the whole read failed instead, its repeat would ask for as much, and fail in the same way.
inline void get_patiently(Client& client, size_t count, size_t window, Client::Make make,
                          Client::Take take) {
  // A read ends if its values keep arriving too slowly for any to be whole in this time.
  constexpr Duration kLongestValueRead = std::chrono::seconds(60);
  constexpr size_t kNarrowing = 8;

  std::vector<size_t> needed(count);
  std::iota(needed.begin(), needed.end(), 0);
  std::vector<bool> has_arrived(count);
  for (Time last_arrival = client.now(); !needed.empty();) {
    const Time began = client.now();
    try {
      client.run_all(
          needed.size(), window, [&](size_t place) { return make(needed[place]); },
          [&](size_t place, Outcome&& got) {
            last_arrival = client.now();
            has_arrived[needed[place]] = true;
            take(needed[place], std::move(got));
          });
    } catch (const CallFailed& failed) {
      // If a range is down and the link is fast, all other answers come at once.
      const bool is_slow = was_arriving(failed.outcome) || last_arrival > began + kCallDeadline / 8;
      if (failed.is_interruption || !ran_out_of_time(failed.outcome) || !is_slow ||
          client.now() - last_arrival >= kLongestValueRead) {
        throw;
      }
      window = std::max<size_t>(std::min(window, needed.size()) / kNarrowing, 1);
    }
    std::erase_if(needed, [&](size_t index) { return static_cast<bool>(has_arrived[index]); });
  }
}

}  // namespace holdfast::core
