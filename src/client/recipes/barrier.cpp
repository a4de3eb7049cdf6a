// Ranks mark their arrival in counters that a few of them share. The lowest rank that works
// gathers those and decides, and all wait for that one key. Any rank may decide, as a conditional
// put picks the attendance, so the gatherer's death or pause only passes the work on.
#include "client/recipes/barrier.h"

#include <cstring>

#include "client/recipes/hidden_keys.h"
#include "client/recipes/shared_record.h"

namespace holdfast::core {
namespace {

// A rank adds 1 to its own bits. An add of unknown outcome may be repeated, so it has several.
constexpr uint32_t kBitsPerRank = 3;
constexpr uint32_t kRanksPerCounter = 20;
constexpr Duration kLookSpacing = milliseconds(250);
constexpr Duration kFirstErasureCheck = seconds(1);
constexpr Duration kLongestErasureCheck = seconds(16);

struct Attendance {
  uint32_t size = 0;
  std::vector<Rank> absent;  // Sorted.
  HOLDFAST_FIELDS(size, absent)
};

uint64_t unit_of(Rank rank) { return uint64_t{1} << rank.value % kRanksPerCounter * kBitsPerRank; }

bool has_arrived(uint64_t bits, Rank rank) {
  return bits / unit_of(rank) % (1U << kBitsPerRank) != 0;
}

bool has_arrived(const Outcome& counter, Rank rank) {
  uint64_t bits = 0;
  if (counter.value.size() == sizeof bits) {
    std::memcpy(&bits, counter.value.bytes().data(), sizeof bits);
  }
  return has_arrived(bits, rank);
}

// It names the job, as a snapshot brings the barriers of the job that saved it.
std::string attendance_key(Client& client, const std::string& name) {
  return hidden_key(name, fmt::format("barrier/{}/", client.crew()->job().value));
}

class Barrier {
 public:
  enum class IfErased : uint8_t { kWait, kThrow };

  Barrier(Client& client, const std::string& name, IfErased if_erased)
      : client_(client),
        prefix_(attendance_key(client, name)),
        self_(client.member().value().rank),
        if_erased_(if_erased),
        attendance_(client, prefix_) {}

  std::optional<std::vector<Rank>> pass(Time deadline) {
    counters_.resize((client_.crew()->all_ranks() + kRanksPerCounter - 1) / kRanksPerCounter);
    arrive();
    while (!is_open()) {
      check_not_erased();
      if (!is_open() && has_lost_keys()) arrive();
      if (is_open()) break;
      gathers() ? gather(deadline) : stand_by(deadline);
      if (!is_open() && client_.now() >= deadline) return std::nullopt;
    }
    std::vector<Rank> arrived;
    for (Rank rank; rank.value < attendance_->size; rank = rank.next()) {
      if (!std::ranges::binary_search(attendance_->absent, rank)) arrived.push_back(rank);
    }
    clean_up();
    return arrived;
  }

 private:
  [[nodiscard]] bool is_open() const { return attendance_.version() != 0; }
  [[nodiscard]] std::string counter_key(uint32_t counter) const {
    return fmt::format("{}{}", prefix_, counter);
  }
  [[nodiscard]] std::string hint_key() const { return prefix_ + "awaited"; }

  [[nodiscard]] bool has_lost_keys() const { return client_.crew()->losses() != losses_; }

  // While a rank was paused or cut off, or before its wait arrived, the others may have passed and
  // erased the attendance. The mark is read first, as it also goes when the barrier opens.
  void check_not_erased() {
    const Epoch epoch = client_.crew()->epoch();
    if (if_erased_ == IfErased::kWait || (marked_in_ == epoch && client_.now() < check_at_)) return;
    try {
      if (has_arrived(client_.get(counter_key(self_.value / kRanksPerCounter)), self_)) {
        note_marked(epoch);
        return;
      }
      attendance_.read();
    } catch (const CallFailed& failed) {
      if (failed.is_interruption || !ran_out_of_time(failed.outcome)) throw;
      return;  // A rank that only waits outlasts an outage.
    }
    if (!is_open() && !has_lost_keys()) throw_missing("the barrier in which this rank was waiting");
  }

  void note_marked(Epoch epoch) {
    marked_in_ = epoch;
    check_at_ = client_.now() + doubled(kFirstErasureCheck, checks_++, kLongestErasureCheck);
  }

  void arrive() {
    losses_ = client_.crew()->losses();
    note_marked(client_.crew()->epoch());
    const std::string own = counter_key(self_.value / kRanksPerCounter);
    // Threads that all found no mark would all add one, and carry into the next rank's bits.
    const std::scoped_lock lock(client_.mutex_for(own));
    bool is_marked = false;
    client_.run_all(
        2, 2,
        [&](size_t index) {
          return Call{Op::kGet, index == 0 ? own : attendance_.key()};
        },
        [&](size_t index, Outcome&& outcome) {
          if (index == 0) is_marked = has_arrived(outcome, self_);
          if (index == 1) attendance_.adopt(outcome);
        });
    if (is_open() || is_marked) return;
    const auto bits =
        static_cast<uint64_t>(client_.run({Op::kAdd, own, {}, unit_of(self_)}).number);
    if (bits == unit_of(self_)) note_written(own);
    fills_counter_ = true;
    const CrewPtr crew = client_.crew();
    const uint32_t first = self_.value - self_.value % kRanksPerCounter;
    for (Rank rank{first}; rank.value < std::min(first + kRanksPerCounter, crew->all_ranks());
         rank = rank.next()) {
      fills_counter_ &= has_arrived(bits, rank) || !crew->works(rank);
    }
  }

  [[nodiscard]] uint32_t working_ranks_below(uint32_t most) const {
    const CrewPtr crew = client_.crew();
    uint32_t count = 0;
    for (Rank rank; rank < self_ && count < most; rank = rank.next()) {
      count += crew->works(rank) ? 1 : 0;
    }
    return count;
  }

  [[nodiscard]] bool gathers() const {
    return working_ranks_below(1) == 0 && client_.crew()->works(self_);
  }

  // Decides, or else waits until the first counter that lacks a rank changes, or the view does.
  void gather(Time deadline) {
    const CrewPtr crew = client_.crew();
    const std::optional<uint32_t> lacking = try_to_decide();
    if (!lacking) return;
    watch({{counter_key(*lacking), counters_[*lacking].version}},
          std::min(deadline, strays_awaited_until_),
          [&] { return client_.crew()->epoch() != crew->epoch(); });
  }

  // The gatherer may have arrived and then given up waiting. So the others look too, each the more
  // seldom the higher its rank: in all, some 40 gets a second at 16,000 ranks. A rank that may have
  // been the last to arrive looks soon, and every rank looks before it gives up.
  void stand_by(Time deadline) {
    const uint32_t below = working_ranks_below(UINT32_MAX);
    const Duration delay = std::exchange(fills_counter_, false)
                               ? kLookSpacing + kLookSpacing * below / 1000
                               : kLookSpacing * std::max(below, 1U);
    const Time look_at = std::min(client_.now() + delay, deadline);
    watch({}, look_at, [&] { return gathers(); });
    if (!is_open() && client_.now() >= look_at) look();
  }

  // Reads one counter, unless that one is complete. A hint says which was last found lacking.
  void look() {
    if (counters_.size() > 1) {
      const uint32_t first = std::min<size_t>(
          decode_value<uint32_t>(client_.get(hint_key()).value).value_or(0), counters_.size() - 1);
      counters_[first] = client_.get(counter_key(first));
      const CrewPtr crew = client_.crew();
      const auto lacking = counters_that_lack([&](Rank rank) { return crew->works(rank); });
      if (std::ranges::binary_search(lacking, first)) return;
    }
    const std::optional<uint32_t> lacking = try_to_decide();
    if (!lacking || counters_.size() == 1) return;
    try {
      client_.run({Op::kPut, hint_key(), encode_value(*lacking)});
    } catch (const CallFailed& failed) {
      if (failed.is_interruption) throw;  // No other failure matters, as it only saves reads.
    }
    note_written(hint_key());
  }

  // The rank that decides erases all keys that it finds. One that was made later falls to its
  // maker.
  void note_written(std::string key) {
    attendance_.read();
    if (is_open()) made_late_ = std::move(key);
  }

  // Returns the first counter that still lacks a working rank, if there is one.
  std::optional<uint32_t> try_to_decide() {
    while (true) {
      const CrewPtr crew = client_.crew();
      read_open_counters();
      strays_awaited_until_ = kNever;
      const auto lacking = counters_that_lack([&](Rank rank) { return is_awaited(*crew, rank); });
      if (!lacking.empty()) return lacking.front();
      // A rank is left out only if it was down while its counter was read.
      if (absent_of(crew->all_ranks()).empty() || client_.crew()->epoch() == crew->epoch()) {
        decide(crew->all_ranks());
        return std::nullopt;
      }
    }
  }

  bool is_awaited(const Crew& crew, Rank rank) {
    if (crew.works(rank)) return true;
    const Time now = client_.now();
    const Time until = client_.strays().awaited_until(crew, rank, now);
    if (until > now) strays_awaited_until_ = std::min(strays_awaited_until_, until);
    return until > now;
  }

  void read_open_counters() {
    const std::vector<uint32_t> open = counters_that_lack([](Rank) { return true; });
    client_.run_all(
        open.size(), kSmallCallWindow,
        [&](size_t index) {
          return Call{Op::kGet, counter_key(open[index])};
        },
        [&](size_t index, Outcome&& outcome) { counters_[open[index]] = std::move(outcome); });
  }

  std::vector<uint32_t> counters_that_lack(absl::FunctionRef<bool(Rank)> counts) const {
    std::vector<uint32_t> lacking;
    for (const Rank rank : absent_of(client_.crew()->all_ranks())) {
      const uint32_t counter = rank.value / kRanksPerCounter;
      if (counts(rank) && (lacking.empty() || lacking.back() != counter))
        lacking.push_back(counter);
    }
    return lacking;
  }

  [[nodiscard]] std::vector<Rank> absent_of(uint32_t size) const {
    std::vector<Rank> absent;
    for (Rank rank; rank.value < size; rank = rank.next()) {
      if (!has_arrived(counters_[rank.value / kRanksPerCounter], rank)) absent.push_back(rank);
    }
    return absent;
  }

  void decide(uint32_t size) {
    has_decided_ = attendance_.replace({size, absent_of(size)});
    if (!has_decided_) attendance_.read();
  }

  void watch(std::vector<Client::Watch> others, Time deadline, absl::FunctionRef<bool()> is_over) {
    others.insert(others.begin(), {attendance_.key()});
    const auto changed = client_.await(others, deadline, [&] {
      check_not_erased();
      return is_open() || has_lost_keys() || is_over();
    });
    if (changed && changed->first == 0) attendance_.adopt(changed->second);
  }

  // Only the attendance stays, for ranks that come late. Nobody waits for the rest to go.
  void clean_up() {
    std::vector<Call> erases;
    for (uint32_t counter = 0; has_decided_ && counter < counters_.size(); ++counter) {
      erases.push_back({Op::kErase, counter_key(counter)});
    }
    if (has_decided_ && counters_.size() > 1) erases.push_back({Op::kErase, hint_key()});
    if (made_late_) erases.push_back({Op::kErase, *made_late_});
    if (!erases.empty()) client_.begin_flight()->start(0, std::move(erases));
  }

  Client& client_;
  const std::string prefix_;
  Rank self_;
  IfErased if_erased_;
  SharedRecord<Attendance> attendance_;
  std::vector<Outcome> counters_;  // As this rank last read them.
  uint64_t losses_ = 0;            // When it arrived. A reset may have emptied its counter since.
  Epoch marked_in_;                // When it last saw its mark.
  Time check_at_{};
  uint32_t checks_ = 0;
  Time strays_awaited_until_ = kNever;  // The first such time, of those that have yet to arrive.
  bool fills_counter_ = false;
  std::optional<std::string> made_late_;
  bool has_decided_ = false;
};

}  // namespace

std::optional<std::vector<Rank>> barrier(Client& client, const std::string& name, Time deadline) {
  check_name(name, "a barrier");
  if (!client.member()) {
    throw std::invalid_argument("a barrier is for ranks, and this process is a guest");
  }
  return Barrier(client, name, Barrier::IfErased::kThrow).pass(deadline);
}

std::optional<std::vector<Rank>> pass_barrier(Client& client, const std::string& name,
                                              Time deadline) {
  return Barrier(client, name, Barrier::IfErased::kWait).pass(deadline);
}

std::optional<bool> was_at_barrier(Client& client, const std::string& name) {
  SharedRecord<Attendance> attendance(client, attendance_key(client, name));
  attendance.read();
  if (attendance.version() == 0) return std::nullopt;
  return !std::ranges::binary_search(attendance->absent, client.member().value().rank);
}

}  // namespace holdfast::core
