#include "snapshot/save_news.h"

#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostTroubleBytes = 600;  // The news must fit in a key.

}  // namespace

void spread_save_news(Endpoint& endpoint, size_t ranges, SaveNews news) noexcept {
  try {
    news.trouble.resize(std::min(news.trouble.size(), kMostTroubleBytes));
    const std::string key = encode(news);
    std::vector<Call> calls;
    for (uint32_t range = 0; range < ranges; ++range) {
      calls.push_back({.op = Op::kSnapshot, .key = key, .target = range});
    }
    std::vector<Outcome> outcomes(calls.size());
    endpoint.run(calls, outcomes);
  } catch (const std::exception&) {
    return;  // The save's own outcome matters more.
  }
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
  }
  return true;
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
