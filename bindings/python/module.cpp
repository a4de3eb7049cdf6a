// holdfast._native: the C API's handles as Python objects. holdfast/*.py gives them their names.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>
#include <deque>
#include <map>
#include <memory>

#include "arguments.h"
#include "batch.h"
#include "gil.h"
#include "holdfast/store.h"
#include "outcomes.h"

namespace holdfast::python {
namespace {

using detail::Handle;

// Only the main thread runs signal handlers. Their exception stays set until the call returns.
int interrupted(void* main_thread) {
  if (PyThread_get_thread_ident() != reinterpret_cast<uintptr_t>(main_thread)) return 0;
  const py::gil_scoped_acquire gil;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0 ? 1 : 0;
}

template <class Raw, class Create>
Handle<Raw> create(void (*free)(Raw*), const Create& create) {
  Raw* raw = nullptr;
  const holdfast_result result = without_gil([&] { return create(&raw); });
  Handle<Raw> handle(raw, free);
  checked(result);
  return handle;
}

// A huge batch is several of the library's tasks, one for each slice.
struct Task {
  static Task of(Handle<holdfast_task> job) {
    Task task{std::make_unique<Batch>()};
    task.parts.push_back(std::move(job));
    return task;
  }

  [[nodiscard]] bool done() const {
    const auto ended = [](const auto& part) { return holdfast_task_done(part.get()) != 0; };
    return without_gil([&] { return std::ranges::all_of(parts, ended); });
  }

  [[nodiscard]] int64_t wait(py::handle timeout) const {
    const double seconds = seconds_of(timeout);
    const auto began = rough_now();
    double left = seconds;
    int64_t number = 0;
    for (const auto& part : parts) {
      number = checked(without_gil([&] { return holdfast_task_wait(part.get(), left); })).number;
      left = std::max(0.0, seconds - std::chrono::duration<double>(rough_now() - began).count());
    }
    return number;
  }

  [[nodiscard]] py::list results() const {
    std::vector<holdfast_result> raw(batch->calls.size());
    std::span<holdfast_result> rest(raw);
    for (const auto& part : parts) {
      const auto take = [&] { return holdfast_task_results(part.get(), rest.data(), rest.size()); };
      rest = rest.subspan(checked(without_gil(take)).size);
    }
    return batch->outcomes(raw);
  }

  std::unique_ptr<Batch> batch;
  std::vector<Handle<holdfast_task>> parts{};
};

struct Queue {
  struct Submitted {
    std::shared_ptr<Batch> batch;
    size_t unfinished = 0;
  };
  static constexpr size_t kCollected = 128;

  // Returns the first call's tag, and the one after the last's.
  std::pair<uint64_t, uint64_t> submit(const py::iterable& each) {
    const auto batch = std::make_shared<Batch>(each, each);
    const size_t count = batch->calls.size() + batch->skipped;
    // The library sees one slice at a time, and no skipped calls.
    if (count <= HOLDFAST_MAX_BATCH && uncollected + count > HOLDFAST_MAX_IN_FLIGHT) {
      raise({.status = HOLDFAST_INVALID_ARGUMENT,
             .message = "more than 131072 calls would be in flight; collect some, or start fewer"});
    }
    const uint64_t first = std::exchange(next_tag, next_tag + count);
    uncollected += count;
    // Another thread may collect before this one is back.
    const size_t converted = batch->calls.size();
    if (count > 0) in_flight[first] = {batch, converted};
    uint64_t tag = first;
    const holdfast_result result = batch->start_slices([&](std::span<holdfast_call> slice) {
      for (holdfast_call& call : slice) call.tag = tag++;
      return holdfast_submit(queue.get(), slice.data(), slice.size());
    });
    const size_t started = result.status == HOLDFAST_OK ? batch->calls.size() : 0;
    if (started < converted) count_off(in_flight.find(first), converted - started);
    if (result.status != HOLDFAST_OK) {
      uncollected -= count;
      raise(result);
    }
    if (started < count) skipped.emplace_back(first + started, first + count);
    return {first, first + count};
  }

  py::list collect(py::handle timeout) {
    double seconds = seconds_of(timeout);
    if (!skipped.empty()) seconds = std::min(seconds, 0.0);
    std::array<holdfast_result, kCollected> raw{};
    const holdfast_result result =
        without_gil([&] { return holdfast_collect(queue.get(), raw.data(), raw.size(), seconds); });
    if (result.status != HOLDFAST_TIMEOUT) checked(result);
    py::list finished;
    for (const holdfast_result& one : std::span(raw).first(result.size)) {
      finished.append(py::make_tuple(one.tag, finish(one)));
    }
    if (!skipped.empty()) hand_over_skipped(finished);
    return finished;
  }

  // Making an object can let another thread in, so these two settle the books first.
  py::object finish(const holdfast_result& result) {
    const auto entry = std::prev(in_flight.upper_bound(result.tag));
    const std::shared_ptr<Batch> batch = entry->second.batch;
    const Argument& argument = batch->arguments[result.tag - entry->first];
    count_off(entry, 1);
    --uncollected;
    return outcome_of(argument.answers, argument.delivered(result));
  }

  void hand_over_skipped(py::list& finished) {
    const auto [first, last] = skipped.front();
    const uint64_t end = std::min(last, first + kCollected);
    skipped.front().first = end;
    if (end == last) skipped.pop_front();
    uncollected -= end - first;
    const py::object error = skipped_outcome();
    for (uint64_t tag = first; tag < end; ++tag) finished.append(py::make_tuple(tag, error));
  }

  void count_off(std::map<uint64_t, Submitted>::iterator entry, size_t calls) {
    entry->second.unfinished -= calls;
    if (entry->second.unfinished == 0) in_flight.erase(entry);
  }

  Handle<holdfast_queue> queue;
  std::map<uint64_t, Submitted> in_flight{};            // By the first call's tag.
  std::deque<std::pair<uint64_t, uint64_t>> skipped{};  // Ranges of tags.
  size_t uncollected = 0;
  uint64_t next_tag = 0;
};

struct Cursor {
  // A list of keys, or None after the last.
  py::object next() {
    if (std::exchange(busy, true)) throw py::value_error("another thread is advancing this scan");
    const holdfast_entry* entries = nullptr;
    const auto result = without_gil([&] { return holdfast_cursor_next(cursor.get(), &entries); });
    busy = false;
    if (result.status == HOLDFAST_NOT_FOUND) return py::none();
    py::list keys;
    for (const holdfast_entry& entry : std::span(entries, checked(result).size)) {
      keys.append(py::bytes(entry.key, entry.key_size));
    }
    return keys;
  }

  Handle<holdfast_cursor> cursor;
  bool busy = false;  // Another step would free this one's entries.
};

struct Store {
  static Store open(const Options& options, py::handle timeout, bool guest, uintptr_t main_thread) {
    holdfast_options raw = options.raw();
    raw.timeout = seconds_of(timeout);
    raw.interrupted = interrupted;
    raw.context = reinterpret_cast<void*>(main_thread);  // NOLINT(performance-no-int-to-ptr)
    return {create(holdfast_free, [&](holdfast_store** out) {
      return guest ? holdfast_attach(&raw, out) : holdfast_open(&raw, out);
    })};
  }

  void close(py::handle timeout) const {
    const double seconds = seconds_of(timeout);
    checked(without_gil([&] { return holdfast_close(store.get(), seconds); }));
  }

  void leave() const {
    without_gil([&] {
      holdfast_leave(store.get());
      return 0;
    });
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();  // Ctrl-C cut it short.
  }

  [[nodiscard]] std::vector<int> down_ranks() const {
    std::vector<int> ranks(holdfast_size(store.get()));
    const auto ask = [&] { return holdfast_down_ranks(store.get(), ranks.data(), ranks.size()); };
    ranks.resize(checked(without_gil(ask)).size);
    return ranks;
  }

  [[nodiscard]] py::object run(int op, py::handle key, py::handle data, py::handle number,
                               py::handle timeout) const {
    const Argument argument(op, key, data, number, timeout);
    const auto result = without_gil([&] { return holdfast_run(store.get(), &argument.call); });
    return returned(argument.answers, argument.delivered(result));
  }

  [[nodiscard]] py::list batch(const py::iterable& each, py::handle source) const {
    const Batch batch(each, source);
    std::vector<holdfast_result> raw(batch.calls.size());
    without_gil(
        [&] { return holdfast_batch(store.get(), batch.calls.data(), raw.size(), raw.data()); });
    const auto closed = [](const holdfast_result& one) { return one.status == HOLDFAST_CLOSED; };
    if (raw.size() > HOLDFAST_MAX_BATCH || (!raw.empty() && std::ranges::all_of(raw, closed))) {
      raise(raw.front());
    }
    return batch.outcomes(raw);
  }

  [[nodiscard]] Task start(const py::iterable& each, py::handle source) const {
    Task task{std::make_unique<Batch>(each, source)};
    checked(task.batch->start_slices([&](std::span<holdfast_call> slice) {
      holdfast_task* part = nullptr;
      const holdfast_result result = holdfast_start(store.get(), slice.data(), slice.size(), &part);
      if (part != nullptr) task.parts.emplace_back(part, holdfast_task_free);
      return result;
    }));
    return task;
  }

  [[nodiscard]] Task erase_prefix(py::handle prefix) const {
    return Task::of(on_prefix(holdfast_task_free, holdfast_erase_prefix, prefix));
  }

  [[nodiscard]] Task snapshot(const std::string& path) const {
    return Task::of(create(holdfast_task_free, [&](holdfast_task** out) {
      return holdfast_snapshot(store.get(), path.c_str(), out);
    }));
  }

  [[nodiscard]] Cursor scan(py::handle prefix) const {
    return {on_prefix(holdfast_cursor_free, holdfast_scan, prefix)};
  }

  [[nodiscard]] Queue queue() const {
    return {create(holdfast_queue_free,
                   [&](holdfast_queue** out) { return holdfast_queue_create(store.get(), out); })};
  }

  template <class Raw, class Begin>
  Handle<Raw> on_prefix(void (*free)(Raw*), Begin begin, py::handle prefix) const {
    const Key key(prefix);
    return create(free, [&](Raw** out) {
      return begin(store.get(), key.bytes().data(), key.bytes().size(), out);
    });
  }

  Handle<holdfast_store> store;
};

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("version") = holdfast_version();
  define_outcomes(module);
  py::class_<Options>(module, "Options")
      .def(py::init<>())
      .def_readwrite("dir", &Options::dir)
      .def_readwrite("rank", &Options::rank)
      .def_readwrite("size", &Options::size)
      .def_readwrite("node", &Options::node)
      .def_readwrite("domain", &Options::domain)
      .def_readwrite("topology", &Options::topology)
      .def_readwrite("address", &Options::address)
      .def_readwrite("ports", &Options::ports)
      .def_readwrite("copies", &Options::copies)
      .def_readwrite("memory", &Options::memory)
      .def_readwrite("links", &Options::links)
      .def_readwrite("restore", &Options::restore)
      .def_readwrite("reads", &Options::reads)
      .def_readwrite("log", &Options::log);
  py::class_<Task>(module, "Task")
      .def("done", &Task::done)
      .def("wait", &Task::wait)
      .def("results", &Task::results);
  py::class_<Queue>(module, "Queue").def("submit", &Queue::submit).def("collect", &Queue::collect);
  py::class_<Cursor>(module, "Cursor").def("next", &Cursor::next);
  py::class_<Store>(module, "Store")
      .def(py::init(&Store::open))
      .def("rank", [](const Store& self) { return holdfast_rank(self.store.get()); })
      .def("size", [](const Store& self) { return holdfast_size(self.store.get()); })
      .def("close", &Store::close)
      .def("leave", &Store::leave)
      .def("down_ranks", &Store::down_ranks)
      .def("run", &Store::run)
      .def("batch", &Store::batch)
      .def("start", &Store::start)
      .def("erase_prefix", &Store::erase_prefix)
      .def("snapshot", &Store::snapshot)
      .def("scan", &Store::scan)
      .def("queue", &Store::queue);
}

}  // namespace holdfast::python
