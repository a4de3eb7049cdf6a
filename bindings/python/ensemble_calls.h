#pragma once

#include <pybind11/pybind11.h>

namespace holdfast::python {

// Adds arrays, the barrier and the ledger. Each takes the capsule of a store.
void define_ensemble(pybind11::module_& module);
void define_checkpoints(pybind11::module_& module);
void define_log(pybind11::module_& module);

}  // namespace holdfast::python
