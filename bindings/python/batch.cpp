#include "batch.h"

#include <algorithm>
#include <span>

#include "gil.h"
#include "outcomes.h"

namespace holdfast::python {
namespace {

// Whether a key, a pair or a call is read without running any of the user's code.
bool is_inert(PyObject* element) {
  const getiterfunc iterate = Py_TYPE(element)->tp_iter;
  return iterate == PyTuple_Type.tp_iter || iterate == PyList_Type.tp_iter ||
         PyUnicode_Check(element) || PyBytes_Check(element) || PyByteArray_CheckExact(element) ||
         PyMemoryView_Check(element);
}

// Only a plain container is sure not to change a value as it makes the next, and a subclass is not
// one. The time that any other takes may be the user's own, as when a generator reads files.
bool is_plain(py::handle source) {
  PyObject* all = source.ptr();
  if (!PyList_CheckExact(all) && !PyTuple_CheckExact(all)) return PyDict_CheckExact(all);
  const std::span elements(PySequence_Fast_ITEMS(all), py::len(source));
  return elements.size() > HOLDFAST_MAX_BATCH || std::ranges::all_of(elements, is_inert);
}

// A settle that ended Unavailable would say that its write never happened.
bool has_settle(py::handle calls) {
  const py::int_ settle(static_cast<int>(HOLDFAST_SETTLE));
  const py::object iterator = owned(PyObject_GetIter(calls.ptr()));
  while (const py::object call = owned(PyIter_Next(iterator.ptr()))) {
    if (PyTuple_Check(call.ptr()) && PyTuple_GET_SIZE(call.ptr()) > 0 &&
        settle.equal(py::handle(PyTuple_GET_ITEM(call.ptr(), 0)))) {
      return true;
    }
  }
  return false;
}

}  // namespace

Batch::Batch(py::handle each, py::handle source, bool retries) {
  const bool plain = is_plain(source);
  const size_t size = plain ? py::len(source) : 0;
  if (size > HOLDFAST_MAX_BATCH) {
    calls.resize(HOLDFAST_MAX_BATCH + 1);  // The library refuses so many without reading them.
    return;
  }
  calls.reserve(size);
  bool may_skip = plain && !retries;
  Pace pace;
  const py::object iterator = owned(PyObject_GetIter(each.ptr()));
  while (const py::object call = owned(PyIter_Next(iterator.ptr()))) {
    if (pace.step() > HOLDFAST_LONGEST_CONVERSION && may_skip && !calls.empty() &&
        calls.size() < size) {
      may_skip = !each.is(source) || !has_settle(source);
      if (may_skip) {
        conversion.skipped = size - calls.size();
        calls.resize(size);
        break;
      }
    }
    const Argument* before = arguments.empty() ? nullptr : &arguments.back();
    Argument& argument = arguments.emplace_back(call.cast<py::tuple>());
    if (!plain) argument.keep_value(before);
    calls.push_back(argument.call);
    if (calls.size() > HOLDFAST_MAX_BATCH) break;  // It will be refused, however long it is.
  }
  if (plain) conversion.seconds = pace.step();
}

Batch::~Batch() {
  for (Pace pace; !arguments.empty(); pace.step()) arguments.pop_back();
}

py::object Batch::outcome(size_t index, const holdfast_result& result) const {
  if (index >= arguments.size()) return outcome_of(HOLDFAST_GET, result);
  return outcome_of(arguments[index].answers, arguments[index].delivered(result));
}

py::list Batch::outcomes(Results& results) const {
  auto& [raw, objects, count] = results;
  if (PyErr_Occurred() != nullptr) {
    for (size_t index = count; index < raw.size(); ++index) holdfast_release(&raw[index]);
    throw py::error_already_set();
  }
  for (Pace pace; count < raw.size(); pace.step()) {
    const size_t index = count;
    // Making an exception is slow, and an outage fails many calls alike.
    const bool again = index > 0 && raw[index].status == HOLDFAST_UNAVAILABLE &&
                       raw[index].message == raw[index - 1].message;
    const py::object made = again ? py::object(objects[index - 1]) : outcome(index, raw[index]);
    // Making an exception can run the collector, which may let another thread in. An item cannot.
    if (count > index) continue;
    objects.append(made);
    ++count;
  }
  return objects;
}

}  // namespace holdfast::python
