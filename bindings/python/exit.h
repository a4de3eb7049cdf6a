#pragma once

#include "holdfast/holdfast.h"

namespace holdfast::python {

// Python's exit handlers cannot see the status that the process will exit with, but C's can. This
// has one of those close the store, or leave after an error. Returns whether it will.
//
// With `begins_early`, the store begins to close as soon as the interpreter has ended, without
// waiting. That is for programs whose end waits for the other ranks before C's handlers run.
bool end_at_exit(holdfast_store* store, bool begins_early);

}  // namespace holdfast::python
