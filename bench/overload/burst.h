#pragma once

#include "bench/overload/keys.h"
#include "bench/overload/outcomes.h"
#include "holdfast/holdfast.h"

namespace holdfast::bench {

// Puts or gets every key once, and repeats each call that fails, for at most `seconds`. The `way`
// is "singly", "batch" or "array". `longest` is from a value's first try until its success.
Outcomes run_burst(holdfast_store* store, const Keys& keys, const Json& order);

}  // namespace holdfast::bench
