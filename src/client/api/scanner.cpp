#include "client/api/scanner.h"

#include <utility>

#include "base/memory_reserve.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kWindowPages = 32;
constexpr Duration kStepTimeout = std::chrono::seconds(1);

}  // namespace

// Touched only under the endpoint's lock: by its callbacks, and by the test given to drive.
struct Scanner::Arrivals {
  std::vector<std::pair<Position, Outcome>> pages;
};

Scanner::Scanner(Endpoint& endpoint, uint32_t ranges, std::string prefix, Duration retry_for,
                 Listed listed)
    : endpoint_(endpoint),
      prefix_(std::move(prefix)),
      retry_for_(retry_for),
      listed_(listed),
      arrivals_(std::make_shared<Arrivals>()) {
  for (uint32_t range = 0; range < ranges; ++range) unread_.push_back({range});
}

Status Scanner::step(std::vector<Item>& items) {
  items.clear();
  std::vector<ScannedPage> pages;
  const Status status = step(pages);
  for (const ScannedPage& page : pages) {
    for (const ItemView& item : page.items) items.push_back({std::string(item.key), item.version});
  }
  return status;
}

Status Scanner::step(std::vector<ScannedPage>& pages) {
  pages.clear();
  if (failure_ == Status::kOk) {
    if (unread_.empty() && asked_ == 0) return Status::kNotFound;
    ask_more();
    take_arrivals(pages);
  }
  return pages.empty() ? std::exchange(failure_, Status::kOk) : Status::kOk;
}

void Scanner::ask_more() {
  const size_t window = reserve::is_drawn_on() ? 1 : kWindowPages;
  for (; asked_ < window && !unread_.empty(); ++asked_) {
    const Position position = unread_.front();
    endpoint_.start({.op = Op::kScan,
                     .key = prefix_,
                     .value = position.key,
                     .argument = static_cast<uint64_t>(listed_),
                     .target = position.range,
                     .retry_for = retry_for_},
                    [arrivals = arrivals_, position](Outcome&& outcome) {
                      arrivals->pages.emplace_back(position, std::move(outcome));
                    });
    unread_.pop_front();
  }
}

bool Scanner::is_repeated_folder(std::string_view name) {
  return listed_ == Listed::kOneLevel && name.size() > prefix_.size() && name.ends_with('/') &&
         !folders_.emplace(name).second;
}

void Scanner::take_arrivals(std::vector<ScannedPage>& pages) {
  std::vector<std::pair<Position, Outcome>> arrived;
  endpoint_.drive(
      [&] {
        if (arrived.empty()) arrived.swap(arrivals_->pages);
        return !arrived.empty();
      },
      kStepTimeout);
  for (const auto& [position, outcome] : arrived) {
    --asked_;
    // While memory is short, keep one page, and drop the others to read them again later.
    if (!pages.empty() && reserve::is_drawn_on()) {
      unread_.push_back(position);
      continue;
    }
    auto page =
        outcome.status == Status::kOk ? decode_value<PageView>(outcome.value) : std::nullopt;
    if (!page) {
      is_lost_ = outcome.is_lost;
      failure_ = outcome.status == Status::kClosed ? Status::kClosed : Status::kUnavailable;
      unread_.push_back(position);
      continue;
    }
    ++pages_read_;
    std::erase_if(page->items, [&](const ItemView& item) { return is_repeated_folder(item.key); });
    if (!page->items.empty()) pages.push_back({outcome.value, std::move(page->items)});
    if (!page->last) unread_.push_back({position.range, Value::copy_of(page->next_key)});
  }
}

}  // namespace holdfast::core
