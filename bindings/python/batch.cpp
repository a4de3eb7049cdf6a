#include "batch.h"

#include <algorithm>

#include "gil.h"
#include "outcomes.h"

namespace holdfast::python {
namespace {

using namespace std::chrono_literals;

// The library's clock starts after the conversion, which so has to fit in what the library leaves
// of the 2 s: a fixed margin, and 4 us for each call of a batch, of which the results need half.
constexpr auto kConversionMargin = 200ms;
constexpr auto kConversionPerCall = 2us;
// What starts together expires together, in one turn that holds up every thread. So each slice has
// a deadline of its own, and a thread that has been kept from running for this long starts no more.
constexpr auto kLongestStall = 200ms;
// The first is never skipped: so few are slow only for the size of their values.
constexpr size_t kSliceCalls = 4096;
// More goes to the library whole, which limits the time for copying and may refuse it all.
constexpr size_t kMostSlicedBytes = size_t{256} << 20;

// A clock that runs only while this thread does not.
std::chrono::nanoseconds stalled() { return rough_now() - time_on(CLOCK_THREAD_CPUTIME_ID); }

// Only a plain container is sure not to change a value as it makes the next. The time that any
// other takes may be the user's own, as when a generator reads files.
bool is_plain(py::handle source) {
  return PyList_Check(source.ptr()) || PyTuple_Check(source.ptr()) || PyDict_Check(source.ptr());
}

// A settle that ended Unavailable would say that its write never happened.
bool has_settle(py::handle calls) {
  const py::int_ settle(static_cast<int>(HOLDFAST_SETTLE));
  return std::any_of(calls.begin(), calls.end(), [&](py::handle call) {
    return PyTuple_Check(call.ptr()) && PyTuple_GET_SIZE(call.ptr()) > 0 &&
           settle.equal(py::handle(PyTuple_GET_ITEM(call.ptr(), 0)));
  });
}

}  // namespace

Batch::Batch(const py::iterable& each, py::handle source) {
  const bool plain = is_plain(source);
  const size_t size = plain ? py::len(source) : 0;
  if (size > HOLDFAST_MAX_BATCH) {
    calls.resize(HOLDFAST_MAX_BATCH + 1);  // The library refuses so many without reading them.
    return;
  }
  if (size > kSliceCalls) stalled_before = stalled();
  calls.reserve(size);
  bool may_skip = plain;
  Pace pace;
  for (const py::handle call : each) {
    const auto allowed = kConversionMargin + kConversionPerCall * std::ssize(calls);
    if (pace.step() > allowed && may_skip && calls.size() >= kSliceCalls && calls.size() < size) {
      may_skip = !each.is(source) || !has_settle(source);
      if (may_skip) {
        skipped = size - calls.size();
        break;
      }
    }
    const Argument* before = arguments.empty() ? nullptr : &arguments.back();
    Argument& argument = arguments.emplace_back(call.cast<py::tuple>());
    if (!plain) argument.keep_value(before);
    calls.push_back(argument.call);
    if (calls.size() > HOLDFAST_MAX_BATCH) break;  // It will be refused, however long it is.
  }
}

holdfast_result Batch::start_slices(
    const std::function<holdfast_result(std::span<holdfast_call>)>& start) {
  if (!stalled_before && calls.size() > kSliceCalls) stalled_before = stalled();
  return without_gil([&] {
    size_t bytes = 0;
    bool whole = calls.size() > HOLDFAST_MAX_BATCH;
    for (const holdfast_call& call : calls) {
      bytes += call.value_size;
      whole = whole || bytes > kMostSlicedBytes || call.op == HOLDFAST_SETTLE;
    }
    size_t started = whole ? calls.size() : std::min(calls.size(), kSliceCalls);
    const holdfast_result result = start(std::span(calls).first(started));
    if (result.status != HOLDFAST_OK) return result;
    while (started < calls.size() && stalled() - stalled_before.value_or(0ns) < kLongestStall) {
      const size_t count = std::min(calls.size() - started, kSliceCalls);
      if (start(std::span(calls).subspan(started, count)).status != HOLDFAST_OK) break;
      started += count;
    }
    skipped += calls.size() - started;
    calls.resize(started);
    return result;
  });
}

Batch::~Batch() {
  for (Pace pace; !arguments.empty(); pace.step()) arguments.pop_back();
}

py::list Batch::outcomes(std::vector<holdfast_result>& results) const {
  if (PyErr_Occurred() != nullptr) {
    for (holdfast_result& result : results) holdfast_release(&result);
    throw py::error_already_set();
  }
  py::list list;
  Pace pace;
  for (size_t index = 0; index < results.size(); ++index) {
    pace.step();
    // Making an exception is slow, and an outage fails many calls alike.
    const bool again = index > 0 && results[index].status == HOLDFAST_UNAVAILABLE &&
                       results[index].message == results[index - 1].message;
    const Argument& argument = arguments[index];
    list.append(again ? py::object(list[index - 1])
                      : outcome_of(argument.answers, argument.delivered(results[index])));
  }
  if (skipped > 0) {
    const py::object error = skipped_outcome();
    for (size_t index = 0; index < skipped; ++index) list.append(error);
  }
  return list;
}

py::object skipped_outcome() {
  return outcome_of(HOLDFAST_GET, {.status = HOLDFAST_UNAVAILABLE,
                                   .message = "the batch ran out of time in Python, so this call "
                                              "never started; repeat it, and use smaller batches"});
}

}  // namespace holdfast::python
