// holdfast._native: the C API's handles as Python objects. holdfast/*.py gives them their names.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "arguments.h"
#include "batch.h"
#include "ensemble_calls.h"
#include "exit.h"
#include "handle.h"
#include "holdfast/store.h"
#include "outcomes.h"

namespace holdfast::python {
namespace {

// What the library's callbacks need.
struct Callbacks {
  unsigned long main_thread = 0;  // NOLINT(google-runtime-int): Python's type.
  py::handle all_gather;          // Only while the store opens.
  size_t ranks = 0;
};

// Lets one thread end the calls of another, as Ctrl-C ends those of the main thread.
struct Interruption {
  std::shared_ptr<std::atomic<bool>> is_requested = std::make_shared<std::atomic<bool>>(false);
};

std::optional<Interruption>& interruption_of_thread() {
  thread_local std::optional<Interruption> interruption;
  return interruption;
}

// Only the main thread runs signal handlers. Their exception stays set until the call returns.
int interrupted(void* context) {
  if (Py_IsInitialized() == 0) return 0;  // A rank that never closed does so after that.
  if (const auto& own = interruption_of_thread(); own && *own->is_requested) return 1;
  if (PyThread_get_thread_ident() != static_cast<Callbacks*>(context)->main_thread) return 0;
  const py::gil_scoped_acquire gil;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0 ? 1 : 0;
}

int all_gather(void* context, const void* mine, void* all, size_t size) {
  const auto& callbacks = *static_cast<Callbacks*>(context);
  const py::gil_scoped_acquire gil;
  try {
    callbacks.all_gather(
        py::memoryview::from_memory(mine, static_cast<py::ssize_t>(size)),
        py::memoryview::from_memory(all, static_cast<py::ssize_t>(size * callbacks.ranks)));
    return 0;
  } catch (py::error_already_set& error) {
    error.restore();
    return 1;
  }
}

struct Task {
  [[nodiscard]] bool done() const {
    return without_gil([&] { return holdfast_task_done(task.get()) != 0; });
  }

  [[nodiscard]] int64_t wait(py::handle timeout) const {
    const double seconds = seconds_of(timeout);
    return checked(without_gil([&] { return holdfast_task_wait(task.get(), seconds); })).number;
  }

  // The same list each time, so no signal's exception can lose it.
  [[nodiscard]] py::list results() const {
    std::vector<holdfast_result>& raw = taken->results.raw;
    raw.resize(batch->calls.size());
    checked(without_gil([&] {
      const std::scoped_lock lock(taken->mutex);
      if (taken->is_whole) return holdfast_result{.status = HOLDFAST_OK};
      const auto result = holdfast_task_results(task.get(), raw.data(), raw.size());
      taken->is_whole = result.status == HOLDFAST_OK;
      return result;
    }));
    return batch->outcomes(taken->results);
  }

  struct Taken {
    std::mutex mutex;  // Never held with the GIL.
    bool is_whole = false;
    Results results;
  };

  Handle<holdfast_task> task;
  std::unique_ptr<Batch> batch = std::make_unique<Batch>();
  std::unique_ptr<Taken> taken = std::make_unique<Taken>();
};

struct Queue {
  struct Submitted {
    std::shared_ptr<Batch> batch;
    size_t unfinished = 0;
  };
  static constexpr size_t kCollected = 128;

  // Returns the first call's tag, and the one after the last's.
  std::pair<uint64_t, uint64_t> submit(py::handle each) {
    const auto batch = std::make_shared<Batch>(each, each, retries);
    const size_t count = batch->calls.size();
    const uint64_t first = next_tag;
    for (holdfast_call& call : batch->calls) call.tag = next_tag++;
    // Another thread may collect before this one is back.
    if (count > 0) in_flight[first] = {batch, count};
    const holdfast_result result = without_gil([&] {
      return holdfast_submit_converted(queue.get(), batch->calls.data(), count, batch->conversion);
    });
    if (result.status != HOLDFAST_OK && count > 0) in_flight.erase(first);
    checked(result);
    return {first, first + count};
  }

  // Appends to `finished`, as a pending signal's exception would drop a returned list.
  void collect(py::handle timeout, py::list finished) {
    const double seconds = seconds_of(timeout);
    std::array<holdfast_result, kCollected> raw{};
    const holdfast_result result =
        without_gil([&] { return holdfast_collect(queue.get(), raw.data(), raw.size(), seconds); });
    if (result.status != HOLDFAST_TIMEOUT) checked(result);
    for (const holdfast_result& one : std::span(raw).first(result.size)) {
      finished.append(py::make_tuple(one.tag, finish(one)));
    }
  }

  // Making an object can let another thread in, so this settles the books first.
  py::object finish(const holdfast_result& result) {
    const auto entry = std::prev(in_flight.upper_bound(result.tag));
    const std::shared_ptr<Batch> batch = entry->second.batch;
    const size_t index = result.tag - entry->first;
    if (--entry->second.unfinished == 0) in_flight.erase(entry);
    return batch->outcome(index, result);
  }

  Handle<holdfast_queue> queue;
  bool retries = false;
  std::map<uint64_t, Submitted> in_flight{};  // By the first call's tag.
  uint64_t next_tag = 0;
};

struct Cursor {
  // A key, or None after the last.
  py::object next() {
    while (rest.empty()) {
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
      if (rest.empty() && !turn_page()) return py::none();  // A handler may have turned it.
    }
    py::object key = py::bytes(rest.front().key, rest.front().key_size);
    rest = rest.subspan(1);
    return as_text ? owned(PyUnicode_FromEncodedObject(key.ptr(), "utf-8", "surrogateescape"))
                   : key;
  }

  bool turn_page() {
    if (std::exchange(busy, true)) throw py::value_error("another thread is advancing this scan");
    const holdfast_entry* entries = nullptr;
    const auto result = without_gil([&] { return holdfast_cursor_next(cursor.get(), &entries); });
    busy = false;
    if (result.status == HOLDFAST_NOT_FOUND) return false;
    rest = std::span(entries, checked(result).size);
    return true;
  }

  Handle<holdfast_cursor> cursor;
  bool as_text = false;
  std::span<const holdfast_entry> rest{};
  bool busy = false;  // Another step would free this one's entries.
};

struct Store {
  static Store open(const Options& options, py::handle timeout, bool guest, uintptr_t main_thread,
                    py::handle gather) {
    auto callbacks = std::make_unique<Callbacks>(
        Callbacks{main_thread, gather, static_cast<size_t>(options.size)});
    holdfast_options raw = options.raw();
    raw.timeout = seconds_of(timeout);
    raw.interrupted = interrupted;
    raw.all_gather = gather.is_none() ? nullptr : all_gather;
    raw.context = callbacks.get();
    Store opened{create(holdfast_free, [&](holdfast_store** out) {
      return guest ? holdfast_attach(&raw, out) : holdfast_open(&raw, out);
    })};
    std::ignore = callbacks.release();  // Tasks and ledgers may outlive this object.
    return opened;
  }

  static Store open_snapshot(const std::string& path) {
    return {create(holdfast_free, [&](holdfast_store** out) {
      return holdfast_open_snapshot(path.c_str(), out);
    })};
  }

  [[nodiscard]] Store confined(py::handle prefix, bool read_only) const {
    const auto confine = [=](holdfast_store* own, const char* text, size_t size,
                             holdfast_store** out) {
      return holdfast_confine(own, text, size, read_only ? 1 : 0, out);
    };
    return {on_prefix(holdfast_free, confine, prefix)};
  }

  [[nodiscard]] py::object status(py::handle interval) const {
    const double seconds = seconds_of(interval);
    return returned(HOLDFAST_GET,
                    without_gil([&] { return holdfast_status_json(store.get(), seconds); }));
  }

  void close(py::handle timeout) const {
    const double seconds = seconds_of(timeout);
    checked(without_gil([&] { return holdfast_close(store.get(), seconds); }));
  }

  void await_background_puts() const {
    without_gil([&] { return holdfast_await_background_puts(store.get()).status; });
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  }

  void close_implicitly() const {
    without_gil([&] {
      holdfast_close_implicitly(store.get());
      return 0;
    });
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();  // Ctrl-C cut it short.
  }

  // Returns whether the store will end at exit. This object is then never freed.
  [[nodiscard]] bool close_at_exit(bool begins_early) const {
    if (!end_at_exit(store.get(), begins_early)) return false;
    py::cast(this).release();
    return true;
  }

  void leave(bool after_error) const {
    without_gil([&] {
      (after_error ? holdfast_leave_after_error : holdfast_leave)(store.get());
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

  void alive() const {
    checked(without_gil([&] { return holdfast_alive(store.get()); }));
  }

  [[nodiscard]] py::list members() const {
    std::vector<holdfast_member> all(holdfast_size(store.get()));
    const auto ask = [&] { return holdfast_members(store.get(), all.data(), all.size()); };
    all.resize(std::min(all.size(), checked(without_gil(ask)).size));
    py::list rows;
    for (const holdfast_member& each : all) {
      const py::object step = each.has_step != 0 ? py::cast(each.step) : py::none();
      rows.append(py::make_tuple(holdfast_member_state_name(each.state), each.program, each.number,
                                 step, each.age, each.restarts, each.failures));
    }
    return rows;
  }

  [[nodiscard]] py::object run(int op, py::handle key, py::handle data, py::handle number,
                               py::handle timeout) const {
    Pace pace;
    const Argument argument(op, key, data, number, timeout);
    const holdfast_conversion packing{argument.is_packed() ? pace.step() : 0, 0};
    const auto result = without_gil([&] {
      if (packing.seconds == 0) return holdfast_run(store.get(), &argument.call);
      holdfast_result only{};
      holdfast_batch_converted(store.get(), &argument.call, 1, packing, &only);
      return only;
    });
    return returned(argument.answers, argument.delivered(result));
  }

  [[nodiscard]] py::list batch(py::handle each, py::handle source) const {
    const Batch batch(each, source, retries());
    std::vector<holdfast_result> raw(batch.calls.size());
    without_gil([&] {
      return holdfast_batch_converted(store.get(), batch.calls.data(), raw.size(), batch.conversion,
                                      raw.data());
    });
    const auto closed = [](const holdfast_result& one) { return one.status == HOLDFAST_CLOSED; };
    if (raw.size() > HOLDFAST_MAX_BATCH || (!raw.empty() && std::ranges::all_of(raw, closed))) {
      raise(raw.front());
    }
    Results results{std::move(raw)};
    return batch.outcomes(results);
  }

  [[nodiscard]] Task start(py::handle each, py::handle source) const {
    auto batch = std::make_unique<Batch>(each, source, retries());
    Handle<holdfast_task> task = create(holdfast_task_free, [&](holdfast_task** out) {
      return holdfast_start_converted(store.get(), batch->calls.data(), batch->calls.size(),
                                      batch->conversion, out);
    });
    return {std::move(task), std::move(batch)};
  }

  [[nodiscard]] Task erase_prefix(py::handle prefix) const {
    return {on_prefix(holdfast_task_free, holdfast_erase_prefix, prefix)};
  }

  [[nodiscard]] Task snapshot(const std::string& path, py::handle prefix) const {
    const auto of_prefix = [&](holdfast_store* raw, auto... rest) {
      return holdfast_snapshot_prefix(raw, path.c_str(), rest...);
    };
    if (!prefix.is_none()) return {on_prefix(holdfast_task_free, of_prefix, prefix)};
    return {create(holdfast_task_free, [&](holdfast_task** out) {
      return holdfast_snapshot(store.get(), path.c_str(), out);
    })};
  }

  [[nodiscard]] Cursor scan(py::handle prefix, bool is_one_level) const {
    const auto begin = is_one_level ? holdfast_scan_level : holdfast_scan;
    return {on_prefix(holdfast_cursor_free, begin, prefix), py::isinstance<py::str>(prefix)};
  }

  [[nodiscard]] Queue queue() const {
    return {create(holdfast_queue_free,
                   [&](holdfast_queue** out) { return holdfast_queue_create(store.get(), out); }),
            retries()};
  }

  [[nodiscard]] bool retries() const { return holdfast_retries(store.get()) != 0; }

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
      .def_readwrite("log", &Options::log)
      .def_property(
          "retry_for", [](const Options& self) { return self.retry_for.count(); },
          [](Options& self, double seconds) { self.retry_for = holdfast::Seconds(seconds); });
  py::class_<Interruption>(module, "Interruption")
      .def(py::init<>())
      .def("request", [](const Interruption& self) { *self.is_requested = true; });
  module.def("set_thread_interruption", [](std::optional<Interruption> interruption) {
    interruption_of_thread() = std::move(interruption);
  });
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
      .def("confined", &Store::confined)
      .def("close", &Store::close)
      .def("await_background_puts", &Store::await_background_puts)
      .def("close_implicitly", &Store::close_implicitly)
      .def("close_at_exit", &Store::close_at_exit)
      .def("leave", &Store::leave)
      .def("down_ranks", &Store::down_ranks)
      .def("alive", &Store::alive)
      .def("members", &Store::members)
      .def("run", &Store::run)
      .def("batch", &Store::batch)
      .def("start", &Store::start)
      .def("erase_prefix", &Store::erase_prefix)
      .def("snapshot", &Store::snapshot)
      .def("scan", &Store::scan)
      .def("queue", &Store::queue)
      .def("status", &Store::status)
      .def("capsule", [](const Store& self) { return py::capsule(self.store.get()); });
  module.def("fail_at_exit", &holdfast_fail_at_exit);
  module.def("will_fail_at_exit", [] { return holdfast_will_fail_at_exit() != 0; });
  module.def("open_snapshot", &Store::open_snapshot);
  define_ensemble(module);
  define_checkpoints(module);
  define_log(module);
}

}  // namespace holdfast::python
