#pragma once

#include <optional>

#include "base/user_input.h"
#include "client/api/scope.h"
#include "holdfast/holdfast.h"
#include "wire/call.h"

// Ends the message for memory that the Fortran module could not describe. A macro, as such messages
// are literals.
#define HOLDFAST_OR_UNCLEAR_IN_FORTRAN                                                             \
  "; or it is a Fortran array whose layout the compiler does not tell: of assumed size, an empty " \
  "expression, polymorphic, a pointer to components, a transpose() of components, "                \
  "or allocated by `a = pack(...)` or the like. Copy it to a plain array, and allocate that first"

// Between the public calls and results, and the rank's own.
namespace holdfast::core {

constexpr bool is_wait(holdfast_op op) {
  return op == HOLDFAST_WAIT || op == HOLDFAST_WAIT_VERSION;
}
constexpr bool reads_range(holdfast_op op) {
  return op == HOLDFAST_GET_RANGE || op == HOLDFAST_GET_RANGE_INTO;
}
constexpr bool is_get(holdfast_op op) {
  return op == HOLDFAST_GET || op == HOLDFAST_GET_INTO || reads_range(op);
}

// What is remembered of a public call until its outcome arrives.
struct Shape {
  explicit Shape(const holdfast_call& call)
      : op(call.op),
        buffer(call.buffer),
        capacity(call.capacity),
        offset(call.amount),
        ticket(call.ticket),
        tag(call.tag) {}

  holdfast_op op;
  void* buffer;
  size_t capacity;
  int64_t offset;
  uint64_t ticket;
  uint64_t tag;
};

// The same, but throws Failure.
Duration checked_timeout(double seconds);

// Throws Failure.
void check_batch_size(size_t calls);
// Why the call is invalid, as a literal; null if it is valid.
const char* fault_in(const holdfast_call& call, const Scope& scope);
size_t charge_of(const holdfast_call& call, const Scope& scope);  // Of a valid call.
// Copies a valid call. A value that there is no memory for is left refused. One that equals
// `earlier` shares its bytes.
Call translate(const holdfast_call& call, const Scope& scope, const Value& earlier = {});
holdfast_status translate(Status status);
// Copies the value to the caller's buffer, or makes the result own it.
holdfast_result translate(const Shape& shape, Outcome&& outcome, bool knows_lost = true);
holdfast_result lost_result(bool knows_lost);
// The result as that call reports it. A settle that found nothing out leaves its write unknown:
// "unavailable" would say that the write never happened, and the caller would repeat it.
holdfast_result reported(const Shape& shape, holdfast_result result);
void release(holdfast_result& result);

inline holdfast_result tagged(holdfast_result result, uint64_t tag) {
  result.tag = tag;
  return result;
}

}  // namespace holdfast::core
