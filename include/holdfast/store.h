// Holdfast's C++20 API: ownership and types over the C API, whose comments in holdfast.h are the
// contract of each call.
//
//   holdfast::Store store = holdfast::Store::open().value();
//   store.put("member/7", block).check();
//   if (holdfast::Result item = store.get("member/7")) use(item.value(), item.version());
//   store.close().check();
//
// If the destructor closes the store and that fails, as after a failed last snapshot, the cause
// goes to stderr and the process exits with 1.
#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>
#include <forward_list>
#include <iterator>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "holdfast/binding.h"
#include "holdfast/call.h"
#include "holdfast/ensemble_handles.h"
#include "holdfast/handles.h"
#include "holdfast/holdfast.h"
#include "holdfast/result.h"

namespace holdfast {

// A field left as it is comes from the environment, as holdfast_options describes.
struct Options {
  std::string dir{};
  int rank = -1;
  int size = 0;
  std::string node{};
  std::string domain{};
  std::string topology{};
  std::string address{};
  std::string ports{};
  int copies = 0;
  std::string memory{};
  int links = 0;
  std::string restore{};
  std::string log{};
  Seconds timeout{};
  Seconds retry_for{};

  // Points into these options.
  [[nodiscard]] holdfast_options raw() const {
    holdfast_options raw = holdfast_default_options();
    raw.dir = dir.c_str();
    raw.rank = rank;
    raw.size = size;
    raw.node = node.c_str();
    raw.domain = domain.c_str();
    raw.topology = topology.c_str();
    raw.address = address.c_str();
    raw.ports = ports.c_str();
    raw.copies = copies;
    raw.memory = memory.c_str();
    raw.links = links;
    raw.restore = restore.c_str();
    raw.log = log.c_str();
    raw.timeout = timeout.count();
    raw.retry_for = retry_for.count();
    return raw;
  }
};

enum class Access : int { kReadWrite, kReadOnly };

// One rank of a job, or a guest. Thread-safe.
class Store {
 public:
  static Expected<Store> open(const Options& options = {}) {
    const holdfast_options raw = options.raw();
    return make<Store, holdfast_store>([&](auto** out) { return holdfast_open(&raw, out); });
  }
  static Expected<Store> attach(const Options& options = {}) {
    const holdfast_options raw = options.raw();
    return make<Store, holdfast_store>([&](auto** out) { return holdfast_attach(&raw, out); });
  }
  static Expected<Store> open_snapshot(const std::string& path) {
    return make<Store, holdfast_store>(
        [&](auto** out) { return holdfast_open_snapshot(path.c_str(), out); });
  }

  // Takes over a handle from the C API.
  explicit Store(holdfast_store* store) : store_(store, holdfast_free) {}
  Store(Store&&) noexcept = default;
  Store& operator=(Store&&) = delete;
  // Closes, so that a rank that finishes early keeps serving its share. While an exception unwinds
  // it leaves instead, as the other ranks may be waiting for this one.
  ~Store() {
    if (!store_) return;
    if (std::uncaught_exceptions() <= exceptions_) {
      holdfast_close_implicitly(raw());
    } else {
      leave_after_error();
    }
  }

  Result close(Seconds timeout = kForever) {
    return Result(holdfast_close(raw(), timeout.count()));
  }
  void leave() { holdfast_leave(raw()); }
  void leave_after_error() { holdfast_leave_after_error(raw()); }

  // Another handle, which works for as long as this store is open. Its own end closes nothing else.
  Expected<Store> confined(std::string_view prefix, Access access = Access::kReadWrite) {
    return make<Store, holdfast_store>([&](auto** out) {
      return holdfast_confine(raw(), prefix.data(), prefix.size(), static_cast<int>(access), out);
    });
  }

  [[nodiscard]] int rank() const { return holdfast_rank(raw()); }
  [[nodiscard]] int size() const { return holdfast_size(raw()); }
  Expected<std::vector<int>> down_ranks() {
    std::vector<int> ranks(static_cast<std::size_t>(size()));
    Result result(holdfast_down_ranks(raw(), ranks.data(), ranks.size()));
    if (result.size() < ranks.size()) ranks.resize(result.size());
    return {std::move(result), std::move(ranks)};
  }
  Result alive() { return Result(holdfast_alive(raw())); }
  Expected<std::vector<holdfast_member>> members() {
    std::vector<holdfast_member> all(static_cast<std::size_t>(size()));
    Result result(holdfast_members(raw(), all.data(), all.size()));
    if (result.size() < all.size()) all.resize(result.size());
    return {std::move(result), std::move(all)};
  }

  Result get(std::string_view key) { return run(Call::get(key)); }
  Result get_into(std::string_view key, Buffer buffer) { return run(Call::get_into(key, buffer)); }
  Result get_range(std::string_view key, std::int64_t offset, std::size_t size = SIZE_MAX) {
    return run(Call::get_range(key, offset, size));
  }
  Result get_range_into(std::string_view key, std::int64_t offset, Buffer buffer) {
    return run(Call::get_range_into(key, offset, buffer));
  }
  Expected<Stat> stat(std::string_view key) {
    holdfast_array array{};
    Result result(holdfast_stat(raw(), key.data(), key.size(), &array));
    Stat found{result.size(),
               result.version(),
               array.type,
               {array.shape, array.shape + array.dimensions},
               static_cast<Order>(array.order)};
    return {std::move(result), std::move(found)};
  }
  Result put(std::string_view key, Bytes value) { return run(Call::put(key, value)); }
  Result put_if(std::string_view key, Bytes value, std::uint64_t version) {
    return run(Call::put_if(key, value, version));
  }
  Result erase(std::string_view key) { return run(Call::erase(key)); }
  Result erase_if(std::string_view key, std::uint64_t version) {
    return run(Call::erase_if(key, version));
  }
  Result add(std::string_view key, std::int64_t amount = 1) { return run(Call::add(key, amount)); }
  Result wait(std::string_view key, std::uint64_t newer_than = 0, Seconds timeout = Seconds(2)) {
    return run(Call::wait(key, newer_than, timeout));
  }
  Result wait_version(std::string_view key, std::uint64_t newer_than = 0,
                      Seconds timeout = Seconds(2)) {
    return run(Call::wait_version(key, newer_than, timeout));
  }
  Result settle(std::uint64_t ticket) { return run(Call::settle(ticket)); }
  Result run(const Call& call) { return Result(holdfast_run(raw(), Call::raw(&call))); }

  // A result for each call, in order.
  [[nodiscard]] std::vector<Result> batch(std::span<const Call> calls) {
    std::vector<holdfast_result> results(calls.size());
    holdfast_batch(raw(), Call::raw(calls.data()), calls.size(), results.data());
    return detail::adopt(results);
  }
  // `keys` is a container or a view of strings.
  template <class Keys = std::vector<std::string_view>>
  [[nodiscard]] std::vector<Result> get_many(const Keys& keys) {
    return batch_over(keys, [](const auto& key) { return Call::get(key); });
  }
  // `pairs` is a container or a view of keys and values, such as a std::map. A view is copied
  // and sent in batches of about 64 MiB, unless it is contiguous.
  template <class Pairs = std::vector<KeyValue>>
  [[nodiscard]] std::vector<Result> put_many(const Pairs& pairs) {
    return batch_over(pairs, [](const auto& pair) {
      const auto& [key, value] = pair;
      return Call::put(key, value);
    });
  }

  // The non-blocking form of batch().
  Expected<Task> start(std::span<const Call> calls) {
    holdfast_task* task = nullptr;
    Result result(holdfast_start(raw(), Call::raw(calls.data()), calls.size(), &task));
    return {std::move(result), Task(task, calls.size())};
  }
  Expected<Task> start(const Call& call) { return start({&call, 1}); }
  Expected<Queue> queue() {
    return make<Queue, holdfast_queue>(
        [&](auto** out) { return holdfast_queue_create(raw(), out); });
  }

  Expected<Cursor> scan(std::string_view prefix = {}) {
    return make<Cursor, holdfast_cursor>(
        [&](auto** out) { return holdfast_scan(raw(), prefix.data(), prefix.size(), out); });
  }
  Expected<Cursor> scan_level(std::string_view prefix = {}) {
    return make<Cursor, holdfast_cursor>(
        [&](auto** out) { return holdfast_scan_level(raw(), prefix.data(), prefix.size(), out); });
  }
  Expected<Task> erase_prefix(std::string_view prefix) {
    return make<Task, holdfast_task>([&](auto** out) {
      return holdfast_erase_prefix(raw(), prefix.data(), prefix.size(), out);
    });
  }
  Expected<Task> snapshot(const std::string& path) {
    return make<Task, holdfast_task>(
        [&](auto** out) { return holdfast_snapshot(raw(), path.c_str(), out); });
  }
  Expected<Task> snapshot(const std::string& path, std::string_view prefix) {
    return make<Task, holdfast_task>([&](auto** out) {
      return holdfast_snapshot_prefix(raw(), path.c_str(), prefix.data(), prefix.size(), out);
    });
  }

  // The text of `holdfast status --json` is value().
  Result status(Seconds interval = Seconds(0.1)) {
    return Result(holdfast_status_json(raw(), interval.count()));
  }

  template <class T>
  Result put_array(std::string_view key, const ArrayView<T>& elements) {
    const holdfast_array array = elements.raw();
    return Result(holdfast_put_array(raw(), key.data(), key.size(), &array));
  }
  template <class T>
  Expected<Array<T>> get_array(std::string_view key, const Slices& slices = {},
                               Order order = Order::kAny) {
    return Array<T>::read(order, [&](holdfast_array* array) {
      return holdfast_get_array(raw(), key.data(), key.size(), slices.data(), slices.size(), array);
    });
  }
  template <class T>
  Result get_array(std::string_view key, const ArrayView<T>& into, const Slices& slices = {}) {
    static_assert(!std::is_const_v<T>);
    holdfast_array array = into.raw();
    return Result(
        holdfast_get_array(raw(), key.data(), key.size(), slices.data(), slices.size(), &array));
  }
  Result erase_array(std::string_view key) {
    return Result(holdfast_erase_array(raw(), key.data(), key.size()));
  }

  Expected<Checkpoints> checkpoints(std::string_view name, std::int64_t parts,
                                    std::int64_t keep = 2) {
    return make<Checkpoints, holdfast_checkpoints>([&](auto** out) {
      return holdfast_checkpoints_open(raw(), name.data(), name.size(), parts, keep, out);
    });
  }
  Expected<std::vector<int>> barrier(std::string_view name, Seconds timeout = kForever) {
    std::vector<int> ranks(static_cast<std::size_t>(size()));
    Result result(holdfast_barrier(raw(), name.data(), name.size(), timeout.count(), ranks.data(),
                                   ranks.size()));
    if (result.size() < ranks.size()) ranks.resize(result.size());
    return {std::move(result), std::move(ranks)};
  }
  Expected<Log> log(std::string_view name) {
    return make<Log, holdfast_log>(
        [&](auto** out) { return holdfast_log_open(raw(), name.data(), name.size(), out); });
  }
  Expected<Ledger> ledger(std::string_view name, std::int64_t count, Seconds lease = Seconds(60)) {
    return make<Ledger, holdfast_ledger>([&](auto** out) {
      return holdfast_ledger_open(raw(), name.data(), name.size(), count, lease.count(), out);
    });
  }
  Expected<Ledger> growing_ledger(std::string_view name, std::int64_t count = 0,
                                  Seconds lease = Seconds(60)) {
    return make<Ledger, holdfast_ledger>([&](auto** out) {
      return holdfast_ledger_open_growing(raw(), name.data(), name.size(), count, lease.count(),
                                          out);
    });
  }

  // The handle, for the C API. This object still owns it.
  [[nodiscard]] holdfast_store* raw() const { return store_.get(); }

 private:
  template <class Range, class CallOn>
  std::vector<Result> batch_over(const Range& range, const CallOn& call_on) {
    // A Call only points at its key and value. A view may make each element on the fly or reuse
    // one, as a stream does, and a cursor's point into a page that it will free.
    constexpr bool kElementsLast =
        std::is_reference_v<decltype(*std::begin(range))> &&
        std::forward_iterator<decltype(std::begin(range))> &&
        (!std::ranges::view<Range> || std::ranges::contiguous_range<Range>);
    std::vector<Call> calls;
    if constexpr (kElementsLast) {
      for (const auto& element : range) calls.push_back(call_on(element));
      return batch(calls);
    } else {
      constexpr std::size_t kMostCopiedBytes = std::size_t{64} << 20;
      std::vector<Result> results;
      std::forward_list<std::string> copies;
      std::size_t bytes = 0;
      const auto send = [&] {
        for (Result& result : batch(calls)) results.push_back(std::move(result));
        calls.clear();
        copies.clear();
        bytes = 0;
      };
      for (const auto& element : range) {
        Call& call = calls.emplace_back(call_on(element));
        bytes += call.raw_.key_size + call.raw_.value_size;
        if (bytes > kMostCopiedBytes || calls.size() == HOLDFAST_MAX_BATCH) {
          send();  // This element is still there, and needs no copy.
        } else {
          call.point_at_copies(copies);
        }
      }
      send();
      return results;
    }
  }

  template <class Wrapper, class Raw, class Create>
  static Expected<Wrapper> make(const Create& create) {
    Raw* handle = nullptr;
    Result result(create(&handle));
    return {std::move(result), Wrapper(handle)};
  }

  detail::Handle<holdfast_store> store_;
  int exceptions_ = std::uncaught_exceptions();
};

}  // namespace holdfast
