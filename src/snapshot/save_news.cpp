#include "snapshot/save_news.h"

#include <algorithm>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostTroubleBytes = 600;  // The news must fit in a key.

std::vector<Outcome> tell_primaries(Endpoint& endpoint, size_t ranges, const SaveNews& news) {
  const std::string key = encode(news);
  std::vector<Call> calls;
  for (uint32_t range = 0; range < ranges; ++range) {
    calls.push_back({.op = Op::kSnapshot, .key = key, .target = range});
  }
  std::vector<Outcome> outcomes(calls.size());
  endpoint.run(calls, outcomes);
  return outcomes;
}

}  // namespace

void spread_save_news(Endpoint& endpoint, size_t ranges, SaveNews news) noexcept {
  try {
    news.trouble.resize(std::min(news.trouble.size(), kMostTroubleBytes));
    tell_primaries(endpoint, ranges, news);
  } catch (const std::exception&) {
    return;  // The save's own outcome matters more.
  }
}

uint64_t exchange_highest_number(Endpoint& endpoint, size_t ranges, uint64_t number) {
  const SaveNews news{.kind = SaveNews::Kind::kNumbered, .number = number};
  for (const Outcome& outcome : tell_primaries(endpoint, ranges, news)) {
    number = std::max(number, decode_value<uint64_t>(outcome.value).value_or(0));
  }
  return number;
}

bool is_newest_view(Endpoint& endpoint, size_t ranges, Epoch epoch) {
  return std::ranges::all_of(tell_primaries(endpoint, ranges, {.kind = SaveNews::Kind::kNumbered}),
                             [&](const Outcome& outcome) {
                               return outcome.status == Status::kOk && outcome.epoch <= epoch;
                             });
}

// A directory is absolute, and news begins with its small `kind`.
bool SaveNewsLog::hear(std::string_view key) {
  if (key.starts_with('/')) return false;
  std::optional<SaveNews> news = decode<SaveNews>(key);
  if (!news) return true;
  const Instant now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  switch (news->kind) {
    case SaveNews::Kind::kUnderWay:
      under_way_ = now;
      break;
    case SaveNews::Kind::kSaved:
      saved_ = now;
      took_ = news->took;
      failed_.reset();
      trouble_.clear();
      break;
    case SaveNews::Kind::kFailing:
      failed_ = now;
      trouble_ = std::move(news->trouble);
      break;
    case SaveNews::Kind::kNumbered:
      highest_number_ = std::max(highest_number_, news->number);
      break;
  }
  return true;
}

Outcome SaveNewsLog::answer() const {
  const std::scoped_lock lock(mutex_);
  return {.value = encode_value(highest_number_)};
}

void SaveNewsLog::start() {
  const std::scoped_lock lock(mutex_);
  opened_ = std::chrono::steady_clock::now();
}

SaveStats SaveNewsLog::stats() const {
  const std::scoped_lock lock(mutex_);
  const auto since = [now = std::chrono::steady_clock::now()](const Instant& then) {
    return then ? std::optional(std::chrono::duration_cast<Duration>(now - *then)) : std::nullopt;
  };
  return {since(opened_).value_or(Duration{}),
          since(under_way_),
          since(saved_),
          since(failed_),
          took_,
          trouble_};
}

}  // namespace holdfast::core
