#include "snapshot/restore.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "base/user_name.h"
#include "protocol/flow/timing.h"
#include "protocol/membership/view/restoring.h"
#include "snapshot/part_reader.h"
#include "snapshot/retrier.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kLongestHandOver = std::chrono::seconds(30);
constexpr size_t kBatchItems = size_t{1} << 14;
constexpr size_t kBatchBytes = size_t{4} << 20;
// Below every version that a store gives out, so such an item takes the place of no saved one.
constexpr Version kVersionOfAddedKey = 1;

// e3f1ec6 retired a ledger with empty seals, and a small one with only the first. After a reset
// LedgerPages takes the absence of any of the first eight for proof that it was never retired.
void add_seals_of_old_ledgers(std::vector<Item>& items) {
  constexpr int kSeals = 8;
  const std::string first = std::string(kHiddenMark) + "retired/0";
  for (size_t index = 0, saved = items.size(); index < saved; ++index) {
    if (items[index].value.size() != 0 || !items[index].key.ends_with(first)) continue;
    const std::string stem = items[index].key.substr(0, items[index].key.size() - 1);
    for (int seal = 1; seal < kSeals; ++seal) {
      items.push_back({stem + std::to_string(seal), kVersionOfAddedKey, {}});
    }
  }
}

// Small items of one range travel as one write, which is then one entry of its log.
std::vector<Call> calls_for(std::vector<Item>&& items, const Layout& layout) {
  struct Parcel {
    std::vector<Item> items;
    size_t bytes = 0;
  };
  constexpr size_t kMostParcelBytes = kLargeValueBytes - 16;  // The rest is for the list's length.
  std::vector<Call> calls;
  const auto send = [&](Parcel parcel) {
    calls.push_back({Op::kRestore, parcel.items.front().key, encode_value(parcel.items)});
  };
  std::map<RangeId, Parcel> parcels;
  for (Item& item : items) {
    const size_t bytes = encoded_size(item);
    // A parcel is stored whatever its keys hold.
    if (bytes > kMostParcelBytes / 4 || item.version == kVersionOfAddedKey) {
      calls.push_back({Op::kRestore, std::move(item.key), std::move(item.value), item.version});
      continue;
    }
    Parcel& parcel = parcels[layout.range_of(item.key)];
    if (parcel.bytes + bytes > kMostParcelBytes) send(std::exchange(parcel, {}));
    parcel.bytes += bytes;
    parcel.items.push_back(std::move(item));
  }
  for (auto& [range, parcel] : parcels) send(std::move(parcel));
  return calls;
}

// Another node would fare no better.
class Unloadable : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// The restore has ended, well or badly, or this rank was drained, while it was still loading.
class Overtaken : public std::exception {};

// One rank's part in a restore. Loading a key twice changes nothing, and primaries refuse to load
// any once they serve users. So a write can simply be repeated, and a share loaded by two ranks.
class Loader {
 public:
  Loader(Endpoint& endpoint, const Layout& layout, const RestoreRole& role)
      : endpoint_(endpoint), layout_(layout), role_(role) {}

  // `read_share` hands each item of a share to load().
  void run(absl::FunctionRef<void(Rank)> read_share) {
    std::set<Rank> tried;
    Retrier retrier(role_.timeout);
    Retrier::Clock::time_point advanced_at = Retrier::Clock::now();
    for (std::pair<uint32_t, uint32_t> progress;;) {
      // Progress shows twice in this time, so each such silence brings one more loader in.
      const Duration turn = std::max(role_.timeout / 4, Duration(1));
      const LoadOrders orders = ask({}, (Retrier::Clock::now() - advanced_at) / turn);
      if (!orders.failure.empty()) {
        // Leaving at once could take the view with the reason away from the others.
        endpoint_.run({.op = Op::kClose, .timeout = role_.timeout});
        throw SnapshotError(orders.failure);
      }
      if (has_ended(orders)) return;
      const uint32_t left = orders.shares_left;
      if (std::exchange(progress, {left, orders.steps}) != progress) {
        retrier.renew_limit();
        advanced_at = Retrier::Clock::now();
      }
      const auto share =
          std::ranges::find_if(orders.shares, [&](Rank each) { return tried.insert(each).second; });
      if (share == orders.shares.end()) {
        const uint32_t size = layout_.size();  // That of each kind of share.
        rest(retrier, fmt::format("only {} of {} shares of the snapshot were loaded",
                                  (size - left % size) % size, size));
      } else {
        load_share(*share, read_share);
        retrier.renew();
        advanced_at = Retrier::Clock::now();
      }
    }
  }

  void load(std::vector<Item>&& items) {
    show_progress();
    for (Item& item : items) {
      batch_bytes_ += item.value.size();
      batch_.push_back(std::move(item));
      if (batch_.size() == kBatchItems || batch_bytes_ >= kBatchBytes) flush();
    }
  }

 private:
  void load_share(Rank share, absl::FunctionRef<void(Rank)> read_share) {
    LoadReport report{share};
    share_ = share;
    try {
      read_share(share);
      flush();
    } catch (const Overtaken&) {
      return;
    } catch (const RestoreAbandoned&) {
      throw;
    } catch (const SnapshotError& error) {
      report.failure = fmt::format("the restore failed on rank {}: {}", role_.rank, error.what());
      const bool is_final = dynamic_cast<const Unloadable*>(&error) != nullptr ||
                            dynamic_cast<const BrokenSnapshot*>(&error) != nullptr;
      if (!is_final) report.reader = Rank{role_.rank};
      if (!is_final && role_.log)
        role_.log(fmt::format("rank {} could not load its share: {}", role_.rank, error.what()));
    }
    ask(encode_value(report));
  }

  // The ranks that wait would otherwise time out during a long share. One report serves for all.
  void show_progress() {
    const Retrier::Clock::time_point now = Retrier::Clock::now();
    if (now < shown_at_ + role_.timeout / 8) return;
    shown_at_ = now;
    const uint32_t steps = ask().steps;
    if (std::exchange(steps_, steps) < steps) return;
    ask(encode_value(LoadReport{.share = share_, .step = ++steps_}));
  }

  // It has copies by now, and perhaps a seat, so it must not just vanish.
  [[noreturn]] void leave() {
    const auto is_over = std::make_shared<bool>(false);
    endpoint_.start({.op = Op::kLeave, .argument = kAfterError},
                    [is_over](Outcome&&) { *is_over = true; });
    endpoint_.drive([&] { return *is_over; }, std::min(role_.timeout, kLongestHandOver));
    throw RestoreAbandoned("the restore was interrupted");
  }

  LoadOrders ask(Value report = {}, uint64_t extra_loaders = 0) {
    if (role_.interrupted && role_.interrupted()) leave();
    const Outcome outcome =
        endpoint_.run({.op = Op::kLoaded, .value = std::move(report), .argument = extra_loaders});
    const std::optional<LoadOrders> orders = decode_value<LoadOrders>(outcome.value);
    if (!orders || (outcome.status != Status::kOk && !has_ended(*orders))) {
      throw RestoreAbandoned("the job closed during the restore, or a restart replaced this rank");
    }
    return *orders;
  }

  static bool has_ended(const LoadOrders& orders) {
    return orders.shares_left == 0 || !orders.failure.empty();
  }

  void flush() {
    std::vector<Call> open = calls_for(std::exchange(batch_, {}), layout_);
    batch_bytes_ = 0;
    for (Retrier retrier(role_.timeout);; rest(retrier, "the store stayed unavailable")) {
      if (has_ended(ask())) throw Overtaken();
      const std::vector<Outcome> outcomes = write(open);
      std::vector<Call> calls;
      for (size_t index = 0; index < open.size(); ++index) {
        if (outcomes[index].status == Status::kFull) {
          throw Unloadable("the snapshot does not fit; use more ranks or raise HOLDFAST_MEMORY");
        }
        if (outcomes[index].status != Status::kOk) calls.push_back(std::move(open[index]));
      }
      if (calls.empty()) return;
      if (calls.size() < open.size()) {
        retrier.renew();
        show_progress();
      }
      open = std::move(calls);
    }
  }

  // A large value has as long as the whole restore may go without progress, so it gets through on
  // a link that is too slow for a put. Meanwhile an interrupt must still be noticed.
  std::vector<Outcome> write(std::vector<Call> calls) {
    struct Results {
      std::vector<Outcome> outcomes;
      size_t left;
    };
    const auto results =
        std::make_shared<Results>(std::vector<Outcome>(calls.size()), calls.size());
    for (Call& call : calls) call.timeout = call.value.large() ? role_.timeout : Duration{};
    with_source_of(calls, [&](const CallSource& source) {
      endpoint_.start(source, [results](size_t index, Outcome&& outcome) {
        results->outcomes[index] = std::move(outcome);
        --results->left;
      });
    });
    while (!endpoint_.drive([&] { return results->left == 0; }, kCallDeadline / 2)) {
      if (has_ended(ask())) throw Overtaken();
    }
    return std::move(results->outcomes);
  }

  static void rest(Retrier& retrier, std::string_view trouble) {
    if (retrier.exhausted()) {
      throw RestoreAbandoned(fmt::format(
          "the restore timed out: {}; see `holdfast status`, or start again with a longer timeout",
          trouble));
    }
    std::this_thread::sleep_for(retrier.rest());
  }

  Endpoint& endpoint_;
  const Layout& layout_;
  const RestoreRole& role_;
  std::vector<Item> batch_;
  size_t batch_bytes_ = 0;
  Rank share_;
  uint32_t steps_ = 0;
  Retrier::Clock::time_point shown_at_ = Retrier::Clock::now();
};

}  // namespace

Restore::Restore(std::string path) : path_(std::move(path)) {
  try {
    manifest_ = read_manifest(path_);
    last_reset_ = read_last_reset(path_, manifest_);
    reset_ranges_ = read_reset_ranges(path_, manifest_);
  } catch (const SnapshotError& error) {
    is_unreadable_ = dynamic_cast<const BrokenSnapshot*>(&error) == nullptr;
    problem_ = fmt::format("HOLDFAST_RESTORE names no usable snapshot: {}", error.what());
  }
}

uint64_t Restore::snapshot_id() const { return id_of(manifest_); }

void Restore::expect(uint64_t id) {
  if (!problem_.empty() || snapshot_id() == id) return;
  problem_ = fmt::format(
      "{} is not the snapshot that rank 0 restores; give every rank the same HOLDFAST_RESTORE",
      quoted_path(path_));
}

void Restore::run(Endpoint& endpoint, const Layout& layout, const RestoreRole& role) const {
  if (!manifest_.prefix.empty() && role.rank == 0 && role.log) {
    role.log(fmt::format("{} is partial: it has only the keys that start with {:?}",
                         quoted_path(path_), manifest_.prefix));
  }
  Loader loader(endpoint, layout, role);
  loader.run([&](Rank share) {
    if (is_unreadable_) throw SnapshotError(problem_);
    if (!problem_.empty()) throw Unloadable(problem_);
    const ShareKind kind = kind_of_share(share, layout.size());
    const auto load = [&](std::vector<Item>&& items) {
      add_seals_of_old_ledgers(items);
      loader.load(std::move(items));
    };
    for (size_t index = share.value % layout.size(); index < manifest_.parts.size();
         index += layout.size()) {
      const SnapshotPart& part = manifest_.parts[index];
      if (kind != ShareKind::kBlocks) read_part(path_, part, /*blocks=*/false, load);
      if (kind != ShareKind::kAllButBlocks) read_part(path_, part, /*blocks=*/true, load);
    }
  });
}

}  // namespace holdfast::core
