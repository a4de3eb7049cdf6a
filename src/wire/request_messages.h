#pragma once

#include <absl/container/inlined_vector.h>

#include "wire/call.h"

namespace holdfast::core {

// Who asked, and the way back.
struct ReturnPath {
  Member origin;
  uint64_t number = 0;  // With the origin, this names a write for good.
  uint8_t attempt = 0;
  absl::InlinedVector<Rank, 4> hops;  // Between the origin and here.
  uint64_t share = 0;                 // Names the read, where hops may merge it with others.
  HOLDFAST_FIELDS(origin, number, attempt, hops, share)
};

// One attempt at a call, on its way through the buckets to `target`.
struct Request {
  ReturnPath path;
  Rank target;
  RangeId range;
  Generation generation;
  Op op = Op::kGet;
  std::string key;
  Value value;
  uint64_t argument = 0;
  uint64_t released = 0;  // The origin needs no result of its writes below this number.
  HOLDFAST_FIELDS(path, target, range, generation, op, key, value, argument, released)
};

enum class Verdict : uint8_t {
  kAnswered,
  kRefused,    // This attempt was not ordered, and no duplicate of it ever will be.
  kStreaming,  // The answer is large, and follows on a direct link.
  kBounced,    // A hop lost its link towards the target. This says nothing about the attempt.
  kLast = kBounced,
};

struct Reply {
  ReturnPath path;
  Verdict verdict = Verdict::kAnswered;
  Outcome outcome;
  HOLDFAST_FIELDS(path, verdict, outcome)
};

}  // namespace holdfast::core
