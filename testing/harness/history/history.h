#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "wire/call.h"

namespace holdfast {
class Result;
}

namespace holdfast::harness {

using core::Duration;
using core::Time;  // Here, one time base that all clients share.

using KeyIndex = core::Id<struct KeyIndexTag>;

// Stands for a value in a history. An 8-byte value is kept whole, so that counters can be checked.
struct Fingerprint {
  uint64_t bits = 0;
  uint32_t size = 0;

  static Fingerprint of(std::string_view bytes);
  static Fingerprint of(const core::Value& value);  // Hollow values too.
  auto operator<=>(const Fingerprint&) const = default;
  HOLDFAST_FIELDS(bits, size)
};

// What a client sent. `client` must differ between processes, as tickets are local to one.
struct Request {
  core::Member client;
  core::Op op = core::Op::kGet;  // kGet to kAdd, or kSettle with the ticket as `argument`.
  bool audit = false;            // A get of the final audit: an old answer is a lost write.
  uint64_t argument = 0;
  Fingerprint value;
  Duration timeout{};  // Of a wait, and any retry_for.
  Time begin;          // Read before the call was made.

  static Request of(core::Member client, const core::Call& call, Time begin);
  HOLDFAST_FIELDS(client, op, audit, argument, value, timeout)  // Files add the time.
};

// What it got back.
struct Response {
  core::Status status = core::Status::kUnknown;
  core::Version version = 0;
  int64_t number = 0;
  Fingerprint value;
  uint64_t ticket = 0;
  Time end = core::kNever;  // Read after the call returned; kNever if it did not.

  static Response of(const core::Outcome& outcome, Time end);
  static Response of(const Result& result, Time end);  // Throws if a history has no such status.
  HOLDFAST_FIELDS(status, version, number, value, ticket)
};

struct Record {
  KeyIndex key;  // For a settle, that of the write.
  Request request;
  Response response;

  [[nodiscard]] bool returned() const { return response.end != core::kNever; }
};

// A scan that ran to its end without an error.
struct Scan {
  core::Member client;
  std::string prefix;
  std::vector<std::string> keys;
  Time begin;
  Time end;
  HOLDFAST_FIELDS(client, prefix, keys)
};

// A fault, as it really happened.
struct Incident {
  std::string label;
  std::vector<core::Rank> victims;  // Their calls meanwhile are not those of healthy ranks.
  bool stopped = false;             // The victims did not run, so their calls may overrun.
  Time begin;
  Time end = core::kNever;  // When it was undone or the victims were restarted.
  HOLDFAST_FIELDS(label, victims, stopped)
};

// What clients saw. For each key it must hold every write, but need not hold every read.
class History {
 public:
  // Records a call, and returns its place in `records` for end().
  size_t begin(std::string_view key, const Request& request);
  size_t begin(core::Member client, const core::Call& call, Time now) {
    return begin(call.key, Request::of(client, call, now));
  }
  void end(size_t record, const core::Outcome& outcome, Time now) {
    records[record].response = Response::of(outcome, now);
  }

  [[nodiscard]] const std::string& key(KeyIndex index) const { return keys_[index.value]; }
  [[nodiscard]] bool has_key(const std::string& key) const { return indices_.contains(key); }
  [[nodiscard]] const std::vector<std::string>& keys() const { return keys_; }

  std::vector<Record> records;  // In any order.
  std::vector<Scan> scans;
  std::vector<Incident> incidents;
  // The most by which two clients' clocks may differ. Closer calls count as concurrent.
  Duration clock_uncertainty{};

 private:
  std::vector<std::string> keys_;
  absl::flat_hash_map<std::string, KeyIndex> indices_;
};

// One line for people, such as "rank 3: put_if(7) -> conflict, version 9 [10.001, 10.002]".
std::string describe(const Record& record);
std::string_view name_of(core::Op op);
std::string_view name_of(core::Status status);

}  // namespace holdfast::harness
