#pragma once

#include <pybind11/pybind11.h>

#include "holdfast/holdfast.h"

// From the C API's results to Python's objects and exceptions.
namespace holdfast::python {

namespace py = pybind11;

void define_outcomes(py::module_& module);

// Raises the result's exception, or that of a signal handler that interrupted the call.
[[noreturn]] void raise(const holdfast_result& result);
// Returns the result if it is OK, and raises otherwise.
holdfast_result checked(const holdfast_result& result);

// What a call returns, or else its exception as an object. Takes over the result's value.
py::object outcome_of(holdfast_op op, const holdfast_result& result);
// The same, but raises the exception.
py::object returned(holdfast_op op, const holdfast_result& result);

}  // namespace holdfast::python
