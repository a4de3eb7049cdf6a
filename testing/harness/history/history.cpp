#include "testing/harness/history/history.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <cstring>

#include "holdfast/result.h"

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;

Fingerprint fingerprint(std::string_view bytes, size_t size) {
  Fingerprint result{.size = static_cast<uint32_t>(size)};
  if (size == sizeof result.bits) {
    std::memcpy(&result.bits, bytes.data(), sizeof result.bits);
  } else if (size > 0) {
    result.bits = XXH3_64bits(bytes.data(), bytes.size());
  }
  return result;
}

// Wall-clock times are shown within their thousand seconds, to stay readable.
double shown_seconds(Time time) {
  return static_cast<double>(time.time_since_epoch().count() % 1'000'000'000) / 1e6;
}

}  // namespace

Fingerprint Fingerprint::of(std::string_view bytes) { return fingerprint(bytes, bytes.size()); }

Fingerprint Fingerprint::of(const core::Value& value) {
  return fingerprint(value.bytes(), value.size());
}

Request Request::of(core::Member client, const core::Call& call, Time begin) {
  return {.client = client,
          .op = call.op,
          .argument = call.argument,
          .value = Fingerprint::of(call.value),
          .timeout = call.timeout + call.retry_for,
          .begin = begin};
}

Response Response::of(const core::Outcome& outcome, Time end) {
  return {.status = outcome.status,
          .version = outcome.version,
          .number = outcome.number,
          .value = Fingerprint::of(outcome.value),
          .ticket = outcome.ticket,
          .end = end};
}

Response Response::of(const Result& result, Time end) {
  static_assert(HOLDFAST_CLOSED == static_cast<int>(Status::kLast));
  if (result.status() == holdfast::Status::kLost)
    return {.status = Status::kUnavailable, .end = end};
  if (result.status() > holdfast::Status::kClosed) result.check();
  return {.status = static_cast<Status>(result.status()),
          .version = result.version(),
          .number = result.number(),
          .value = Fingerprint::of(result.value()),
          .ticket = result.ticket(),
          .end = end};
}

size_t History::begin(std::string_view key, const Request& request) {
  const auto [entry, is_new] =
      indices_.try_emplace(std::string(key), KeyIndex{static_cast<uint32_t>(keys_.size())});
  if (is_new) keys_.emplace_back(key);
  records.push_back({.key = entry->second, .request = request});
  return records.size() - 1;
}

std::string_view name_of(Op op) {
  static constexpr std::array kNames = {"get",         "wait",    "put",      "put_if",
                                        "put_guarded", "erase",   "erase_if", "append",
                                        "add",         "restore", "settle"};
  static_assert(kNames.size() == static_cast<size_t>(Op::kSettle) + 1);
  return op <= Op::kSettle ? kNames.at(static_cast<size_t>(op)) : "other";
}

std::string_view name_of(Status status) {
  static constexpr std::array kNames = {"ok",          "not_found", "timeout",   "conflict",
                                        "unavailable", "unknown",   "cancelled", "full",
                                        "invalid",     "closed"};
  static_assert(kNames.size() == static_cast<size_t>(Status::kLast) + 1);
  return kNames.at(static_cast<size_t>(status));
}

std::string describe(const Record& record) {
  const auto version = [](core::Version number) {
    return fmt::format("{}.{}", core::generation_of(number).value,
                       number & ((uint64_t{1} << core::kSequenceBits) - 1));
  };
  const auto& [key, request, response] = record;
  std::string text = fmt::format("rank {}: {}", request.client.rank.value, name_of(request.op));
  if (request.op == Op::kPutIf || request.op == Op::kEraseIf || request.op == Op::kWait) {
    text += fmt::format("({})", version(request.argument));
  } else if (request.op == Op::kAdd || request.op == Op::kSettle) {
    text += fmt::format("({})", static_cast<int64_t>(request.argument));
  }
  text += fmt::format(" -> {}", name_of(response.status));
  if (response.version != 0) text += ", version " + version(response.version);
  if (request.op == Op::kAdd && response.status == Status::kOk) {
    text += fmt::format(", sum {}", response.number);
  }
  text += fmt::format(" [{:.6f}, ", shown_seconds(request.begin));
  return text +
         (record.returned() ? fmt::format("{:.6f}]", shown_seconds(response.end)) : "never]");
}

}  // namespace holdfast::harness
