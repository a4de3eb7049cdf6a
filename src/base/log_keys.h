#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A user's log is a counter, its length, and one key for each record. They all lie in one range, so
// that one write can store a record and count it; see Op::kAppend.
namespace holdfast::core {

// Snapshots hold these keys.
inline constexpr std::string_view kLengthSuffix{"\0holdfast1/log", 14};
inline constexpr size_t kPositionBytes = 8;

// The counter's low bits are the length. The bits above are a random tag that the first append
// sets, by which a reader can tell a later log of the same name.
inline constexpr int64_t kMostLogRecords = (int64_t{1} << 44) - 1;
inline int64_t records_in(int64_t counter) { return counter & kMostLogRecords; }
inline int64_t log_tag_in(uint64_t counter) {
  return static_cast<int64_t>(counter & (INT64_MAX - kMostLogRecords));
}

inline std::string length_key(std::string_view log) {
  return std::string(log).append(kLengthSuffix);
}

inline std::string record_key(std::string_view length_key, uint64_t position) {
  std::string key(length_key);
  for (size_t byte = kPositionBytes; byte-- > 0;) key += static_cast<char>(position >> 8 * byte);
  return key;
}

inline std::string_view length_key_of(std::string_view record_key) {
  return record_key.substr(0, record_key.size() - kPositionBytes);
}

inline bool is_length_key(std::string_view key) { return key.ends_with(kLengthSuffix); }

inline bool is_record_key(std::string_view key) {
  return key.size() > kPositionBytes && is_length_key(length_key_of(key));
}

}  // namespace holdfast::core
