#include "client/recipes/log.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/counter.h"
#include "base/log_keys.h"
#include "client/recipes/patient_gets.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

void check_position(int64_t position) {
  if (position >= 0) return;
  throw std::invalid_argument(fmt::format("a log's positions count from 0; {} is none", position));
}

}  // namespace

RecordLog::RecordLog(Client& client, std::string name, std::shared_ptr<GivenPositions> given)
    : client_(client),
      name_(std::move(name)),
      length_key_(length_key(name_)),
      given_(std::move(given)) {
  check_name(name_, "a log");
}

SecretHash RecordLog::hash_with(std::string_view record) const {
  return secret_hash_of({length_key_, record});
}

// Whether the log that took an append is still the one of this name. A position that was given back
// has no tag.
bool RecordLog::still_has(std::string_view record, int64_t counter) {
  try {
    const Outcome found = get(records_in(counter));
    const Length length = read_length();
    const int64_t tag = log_tag_in(counter);
    const bool has_it = (tag == 0 || tag == length.tag) && length.records > records_in(counter) &&
                        (found.status != Status::kOk || found.value.bytes() == record);
    if (has_it) given_->note(length.tag, records_in(counter) + 1);
    return has_it;
  } catch (const CallFailed& failed) {
    if (failed.outcome.is_lost || failed.outcome.status == Status::kClosed) throw;
    throw_after_write(failed);
  }
}

bool RecordLog::may_have_had(std::string_view record) {
  RecordLog reader(client_, name_);
  try {
    for (int64_t next = 0, end = reader.end(); next < end;) {
      const RecordBatch batch = reader.read(next, kMostRead, client_.now());
      if (batch.records.empty()) break;
      for (const auto& each : batch.records) {
        if (each.value.bytes() == record) return true;
      }
      next = batch.next;
    }
  } catch (const LogTrimmed&) {
    return true;
  }
  return false;
}

int64_t RecordLog::append(std::string_view record) {
  if (record.size() > kMaxRecordBytes) {
    throw std::invalid_argument(
        fmt::format("a log's record has at most {} bytes, and this one has {}; put the data under "
                    "a key, and append the key",
                    kMaxRecordBytes, record.size()));
  }
  const SecretHash hash = hash_with(record);
  WriteFate fate = client_.untold_appends().take(hash).value_or(WriteFate{});
  try {
    if (client_.has_happened(fate) && still_has(record, fate.number))
      return records_in(fate.number);
    if (fate.status == Status::kInvalid && fate.number != kTakenByReset && may_have_had(record)) {
      throw CallFailed(
          {.status = Status::kUnavailable, .is_lost = true},
          fmt::format(
              "the outcome of an earlier append of this record to the log {:?} can no longer be "
              "known, so it is not repeated; read the log to see if it has the record",
              name_));
    }
    Call call{Op::kAppend, length_key_, Value::copy_of(record), client_.random()};
    const int64_t counter = client_.run(std::move(call), &fate).number;
    given_->note(log_tag_in(counter), records_in(counter) + 1);
    return records_in(counter);
  } catch (const std::exception&) {
    if (fate.may_have_happened() || fate.status == Status::kInvalid) {
      client_.untold_appends().add(hash, fate);
    }
    throw;
  }
}

void RecordLog::give_back(std::string_view record, int64_t position) {
  client_.untold_appends().add(hash_with(record), {.status = Status::kOk, .number = position});
}

RecordLog::Length RecordLog::length_in(const Outcome& got) const {
  if (got.status != Status::kOk) return {};
  if (got.value.size() != kCounterBytes) throw_erased();
  const int64_t counter = read_counter(got.value);
  return {records_in(counter), got.version, log_tag_in(counter)};
}

Outcome RecordLog::get(int64_t position) { return client_.get(record_key(length_key_, position)); }

void RecordLog::throw_erased() const {
  throw_missing(fmt::format("the log {:?} that this handle was reading", name_));
}

// A log that is erased or lost begins again at 0, and its readers must not carry on in the new one.
void RecordLog::check_same_log(Length earlier, Length later, int64_t from) {
  if (from == 0 || earlier.records == 0) return;
  if (later.tag != earlier.tag || later.records < earlier.records) throw_erased();
  // Two logs may have one tag. Each append raises the version, so a new log of this length would
  // have raised it further.
  if (std::cmp_less(later.version - earlier.version, later.records)) return;
  if (get(earlier.records - 1).version > earlier.version) throw_erased();
}

RecordLog::Length RecordLog::last_seen() {
  const std::scoped_lock lock(mutex_);
  return last_read_.records > 0 ? last_read_ : last_end_;
}

RecordLog::Length RecordLog::await_record(int64_t position, Time deadline) {
  Length earlier = last_seen();
  bool may_wait = !client_.is_snapshot() && client_.now() < deadline;
  // A wait begins with a look at the key, so a reader that has caught up needs no get.
  Length length = may_wait && earlier.records == position ? earlier : read_length();
  while (true) {
    check_same_log(earlier, length, position);
    if (length.records > position || !may_wait) break;
    if (length.records > 0) earlier = length;
    const Client::Watch watch{length_key_, length.version};
    const auto newer = client_.await({&watch, 1}, deadline, [] { return false; });
    may_wait = newer.has_value();
    length = newer ? length_in(newer->second) : read_length();
  }
  const std::scoped_lock lock(mutex_);
  last_end_ = {};
  return last_read_ = length;
}

int64_t RecordLog::end() {
  const Length length = read_length();
  const std::scoped_lock lock(mutex_);
  last_end_ = length;
  given_->note(length.tag, length.records);
  return length.records;
}

RecordBatch RecordLog::read(int64_t from, int64_t most, Time deadline) {
  check_position(from);
  if (most < 1) {
    throw std::invalid_argument(fmt::format("a read asks for 1 record or more, not {}", most));
  }
  const Length length = await_record(from, deadline);
  std::vector<Outcome> got(
      std::clamp<int64_t>(length.records - from, 0, std::min(most, kMostRead)));
  get_patiently(
      client_, got.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, record_key(length_key_, from + index)};
      },
      [&](size_t index, Outcome&& outcome) { got[index] = std::move(outcome); });

  RecordBatch batch{.next = from};
  for (Outcome& record : got) {
    if (record.status != Status::kOk) break;
    if (record.version > length.version) throw_erased();
    batch.records.push_back({batch.next++, std::move(record.value)});
  }
  if (batch.records.empty() && !got.empty()) {
    throw LogTrimmed(fmt::format("record {} of the log {:?} has been trimmed; it now begins at {}",
                                 from, name_, first()));
  }
  given_->note(length.tag, batch.next, from);
  return batch;
}

// The first record that is left, or `limit` if none below that is.
int64_t RecordLog::first_below(int64_t limit) {
  int64_t low = 0;
  while (low < limit) {
    const int64_t middle = low + (limit - low) / 2;
    if (get(middle).status == Status::kOk) {
      limit = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

void RecordLog::trim(int64_t before) {
  check_position(before);
  const Length earlier = last_seen();
  const Length length = read_length();
  check_same_log(earlier, length, before);
  if (!given_->may_trim(length.tag, before)) {
    throw CallFailed(
        {.status = Status::kUnavailable, .is_lost = true},
        fmt::format("the log {:?} has been erased or lost since this handle first used it, so "
                    "nothing was trimmed; open it again to trim the new one",
                    name_));
  }
  if (before > length.records) {
    throw std::invalid_argument(fmt::format(
        "the log {:?} ends at {}, so it cannot be trimmed to {}", name_, length.records, before));
  }
  const int64_t first = first_below(before);
  erase_records(
      before - first, [&](int64_t index) { return record_key(length_key_, first + index); },
      length.version);
}

// Each write begins once all records before its own are gone. It spares those that are newer, so a
// process that wakes from a pause cannot touch a later log.
void RecordLog::erase_records(int64_t count, absl::FunctionRef<std::string(int64_t)> key_at,
                              Version newest) {
  constexpr size_t kMostBytesBesideKey = kPositionBytes + 4;
  const size_t keys_per_write = kLargeValueBytes / (length_key_.size() + kMostBytesBesideKey) - 1;
  for (int64_t next = 0; next < count;) {
    const bool is_first = next == 0;
    std::vector<Fingerprint> keys;
    for (; next < count && keys.size() < keys_per_write; ++next) {
      keys.push_back({key_at(next), Fingerprint::kAnyVersion});
    }
    try {
      client_.run({Op::kEraseIf, keys.front().key, encode_value(keys), newest});
    } catch (const CallFailed& failed) {
      if (is_first) throw;
      throw_after_write(failed);
    }
  }
}

}  // namespace holdfast::core
