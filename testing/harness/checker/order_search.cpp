#include "testing/harness/checker/order_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "testing/harness/checker/key_order.h"

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;
using core::Version;

constexpr size_t kStepsForEachCall = 16;
constexpr size_t kSpareSteps = 20'000;
constexpr Version kAnyVersion = std::numeric_limits<Version>::max();

bool is_unresolved(const Record& call) {
  return call.response.status == Status::kUnknown && core::is_write(call.request.op);
}

bool says_something(const Record& call) {
  const Status status = call.response.status;
  return status == Status::kOk || status == Status::kNotFound || status == Status::kConflict ||
         (status == Status::kTimeout && call.request.op == Op::kWait);
}

// The key between two calls. After an unresolved write its version is known only within bounds.
struct Register {
  std::optional<Fingerprint> value;
  Version least = 0;
  Version most = 0;

  bool operator==(const Register&) const = default;

  // Each of these says whether the key can be so, and narrows the bounds if it can.
  bool is_at(Version version) {
    if (version == 0) return !value;
    if (!value || version < least || version > most) return false;
    least = most = version;
    return true;
  }

  bool is_not_above(Version version) {
    if (value) most = std::min(most, version);
    return least <= most;
  }

  bool takes(const Request& write) {
    if (is_conditional(write.op) && !is_at(write.argument)) return false;
    if (is_erase(write.op)) return std::exchange(value, std::nullopt).has_value();
    if (is_put(write.op)) {
      value = write.value;
    } else {
      if (value && value->size != sizeof(int64_t)) return false;
      value = {value.value_or(Fingerprint{}).bits + write.argument, sizeof(int64_t)};
    }
    return true;
  }

  bool follows(const Record& call) {
    const auto& [key, request, response] = call;
    if (response.status == Status::kTimeout) return is_not_above(request.argument);
    if (response.status == Status::kNotFound) return is_at(0);
    if (response.status == Status::kConflict) return is_at(response.version);
    if (!core::is_write(request.op)) return is_at(response.version) && value == response.value;
    if (!takes(request)) return false;
    ++least;
    most = kAnyVersion;
    if (is_unresolved(call)) return true;
    if (response.version < least) return false;
    least = most = response.version;
    return request.op != Op::kAdd ||
           value == Fingerprint{static_cast<uint64_t>(response.number), sizeof(int64_t)};
  }
};

// Wing and Gong's search, which remembers the positions that it has been in.
class Search {
 public:
  explicit Search(std::span<const Record> calls) {
    for (const Record& call : calls) {
      if (is_unresolved(call) || says_something(call)) calls_.push_back(&call);
    }
    std::ranges::sort(calls_, {}, [](const Record* call) { return call->request.begin; });
    std::mt19937_64 random(calls_.size());
    for (size_t index = 0; index < calls_.size(); ++index) {
      marks_.emplace_back(random(), random());
      toggle(index);
    }
  }

  SearchResult run() {
    std::vector<Position> path = {{.moves = moves_from({})}};
    for (size_t left = kSpareSteps + kStepsForEachCall * calls_.size(); left > 0; --left) {
      if (answers_.empty()) return {};
      Position& position = path.back();
      if (position.moves.empty()) {
        if (path.size() == 1) return {SearchResult::Kind::kNone, calls_[furthest_]};
        toggle(position.reached_by);
        path.pop_back();
        continue;
      }
      const Move move = position.moves.back();
      position.moves.pop_back();
      toggle(move.call);
      if (is_new(move.after)) {
        path.push_back({move.call, moves_from(move.after)});
      } else {
        toggle(move.call);
      }
    }
    return {SearchResult::Kind::kGaveUp};
  }

 private:
  struct Move {
    size_t call;
    Register after;
  };

  struct Position {
    size_t reached_by = 0;
    std::vector<Move> moves;  // Those left to try, the likeliest last.
  };

  using Mark = std::pair<uint64_t, uint64_t>;

  // Puts a call into the order, or takes it out again.
  void toggle(size_t index) {
    const auto flip = [](auto& set, auto entry) {
      if (set.erase(entry) == 0) set.insert(entry);
    };
    const Record& call = *calls_[index];
    flip(is_unresolved(call) ? unresolved_ : answers_, index);
    if (call.response.version != 0) flip(versions_, std::pair(call.response.version, index));
    placed_ = {placed_.first ^ marks_[index].first, placed_.second ^ marks_[index].second};
  }

  bool is_new(const Register& state) {
    const Fingerprint value = state.value.value_or(Fingerprint{});
    return visited_
        .emplace(placed_, state.value.has_value(), value.bits, value.size, state.least, state.most)
        .second;
  }

  // The key cannot go past a version that some other answer has yet to name.
  [[nodiscard]] std::optional<Register> after(size_t index, Register state) const {
    if (!state.follows(*calls_[index])) return std::nullopt;
    if (!versions_.empty() && versions_.begin()->first < state.least) return std::nullopt;
    return state;
  }

  std::vector<Move> moves_from(const Register& state) {
    if (answers_.empty()) return {};
    furthest_ = std::max(furthest_, *answers_.begin());
    Time deadline = core::kNever;
    std::vector<size_t> due;
    std::vector<Move> answered;
    for (const size_t index : answers_) {
      if (calls_[index]->request.begin > deadline) break;
      deadline = std::min(deadline, calls_[index]->response.end);
      due.push_back(index);
      const auto next = after(index, state);
      if (next == state) return {{index, state}};  // It changes nothing, so now is as good as any.
      if (next) answered.push_back({index, *next});
    }

    std::vector<Move> moves;
    std::vector<Move> wanted;
    for (const size_t index : unresolved_) {
      if (calls_[index]->request.begin > deadline) break;
      const auto next = after(index, state);
      if (!next) continue;
      const auto fits = [&](size_t answer) { return after(answer, *next).has_value(); };
      (std::ranges::any_of(due, fits) ? wanted : moves).push_back({index, *next});
    }
    moves.insert(moves.end(), wanted.begin(), wanted.end());
    moves.insert(moves.end(), answered.rbegin(), answered.rend());
    return moves;
  }

  std::vector<const Record*> calls_;  // By their start.
  std::vector<Mark> marks_;           // Random, so that their sum stands for a set of calls.
  Mark placed_;
  // The calls that are not in the order yet.
  std::set<size_t> answers_;
  std::set<size_t> unresolved_;
  std::set<std::pair<Version, size_t>> versions_;
  absl::flat_hash_set<std::tuple<Mark, bool, uint64_t, uint32_t, Version, Version>> visited_;
  size_t furthest_ = 0;
};

}  // namespace

SearchResult search_order(std::span<const Record> calls) { return Search(calls).run(); }

}  // namespace holdfast::harness
