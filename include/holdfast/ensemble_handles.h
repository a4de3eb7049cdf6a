// The C++ API's checkpoints and ledger. ensemble.h is the contract of their calls.
#pragma once

#include <iterator>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/array.h"
#include "holdfast/checkpoints_handle.h"
#include "holdfast/handles.h"
#include "holdfast/log_handle.h"

namespace holdfast {

// A task that this process has claimed. It must not outlive its Ledger.
class Claim {
 public:
  Claim(holdfast_ledger* ledger, holdfast_claim claim) : ledger_(ledger), claim_(claim) {}

  [[nodiscard]] std::int64_t index() const { return claim_.index; }
  Expected<bool> renew() { return truth(holdfast_ledger_renew(ledger_, &claim_)); }
  Expected<bool> finish(Bytes result = "") {
    return truth(holdfast_ledger_finish(ledger_, &claim_, result.data, result.size));
  }
  // `more` is a list of payloads, such as a std::vector<std::string>.
  template <std::ranges::forward_range List = std::initializer_list<Bytes>>
  Expected<bool> finish(Bytes result, const List& more) {
    std::vector<std::string> copies;  // A view may make each element in the place of the last.
    for (auto&& element : more) {
      const Bytes each = element;
      copies.emplace_back(std::string_view(static_cast<const char*>(each.data), each.size));
    }
    std::vector<holdfast_payload> payloads;
    payloads.reserve(copies.size());
    for (const std::string& each : copies) payloads.push_back({each.data(), each.size()});
    return truth(holdfast_ledger_finish_with(ledger_, &claim_, result.data, result.size,
                                             payloads.data(), payloads.size()));
  }
  Result payload() { return Result(holdfast_ledger_payload(ledger_, claim_.index)); }

 private:
  static Expected<bool> truth(const holdfast_result& raw) { return {Result(raw), raw.number != 0}; }

  holdfast_ledger* ledger_;
  holdfast_claim claim_;
};

// Take tasks with claim(), or use `for (Claim& task : ledger)`, which throws Error rather than end
// early.
class Ledger {
 public:
  explicit Ledger(holdfast_ledger* raw) : raw_(raw, holdfast_ledger_free) {}

  Result set_max_crashes(std::int64_t count) {
    return Result(holdfast_ledger_set_max_crashes(raw_.get(), count));
  }
  Expected<Claim> claim() {
    holdfast_claim claim{};
    Result result(holdfast_ledger_claim(raw_.get(), &claim));
    return {std::move(result), Claim(raw_.get(), claim)};
  }
  Result result(std::int64_t index) { return Result(holdfast_ledger_result(raw_.get(), index)); }
  // Those of the finished tasks in that span, read many at a time.
  RecordStream results(std::int64_t from = 0, std::int64_t stop = INT64_MAX) {
    return {from, [ledger = raw_.get(), stop](std::int64_t next, holdfast_records* records) {
              return holdfast_ledger_results(ledger, next, stop, records);
            }};
  }
  // The finished tasks are number().
  Result progress() { return Result(holdfast_ledger_progress(raw_.get())); }
  Expected<std::vector<std::int64_t>> failed() {
    for (std::vector<std::int64_t> indices;;) {
      Result result(holdfast_ledger_failed(raw_.get(), indices.data(), indices.size()));
      const bool has_all = result.size() <= indices.size();
      indices.resize(result.size());
      if (has_all) return {std::move(result), std::move(indices)};
    }
  }
  // The tasks that were put back are number().
  Result retry_failed() { return Result(holdfast_ledger_retry_failed(raw_.get())); }
  // For a ledger that grows. The new task's index is number().
  Result add(Bytes payload) {
    return Result(holdfast_ledger_add(raw_.get(), payload.data, payload.size));
  }
  Result seal() { return Result(holdfast_ledger_seal(raw_.get())); }
  Result payload(std::int64_t index) { return Result(holdfast_ledger_payload(raw_.get(), index)); }
  Result retire() { return Result(holdfast_ledger_retire(raw_.get())); }

  class Iterator {
   public:
    explicit Iterator(Ledger& ledger) : ledger_(&ledger) { ++*this; }
    Claim& operator*() { return *claim_; }
    Iterator& operator++() {
      Expected<Claim> next = ledger_->claim();
      claim_.reset();
      if (next.status() != Status::kNotFound) claim_ = next.value();
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return !claim_; }

   private:
    Ledger* ledger_;
    std::optional<Claim> claim_;
  };

  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  detail::Handle<holdfast_ledger> raw_;
};

}  // namespace holdfast
