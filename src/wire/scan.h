#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/user_name.h"
#include "wire/codec.h"

namespace holdfast::core {

// What a scan lists of the keys that have its prefix.
enum class Listed : uint8_t {
  kAll,
  kUsersKeys,  // None that is behind a name; see kHiddenMark.
  // As kUsersKeys, but a key with a '/' after the prefix is listed as its folder: up to that '/',
  // and with version 0. Several pages may have the same folder.
  kOneLevel,
  kLast = kOneLevel,
};

// The `next_key` of a page of Op::kScan or kUsage, and so the `value` of the next call. The first
// call has only a Listed as its `argument`, as a rank that is out of memory refuses any value.
//
// A range has two orders: its table's, and that of the keys' bytes, which needs an index. The keys
// still to be listed are those that are past this place in both. So each page may advance in
// either order, and a primary with no index can go on from one that had it.
struct ScanPlace {
  Listed listed = Listed::kAll;
  uint64_t position = 0;
  std::string table_key;  // Any number of keys may share a position.
  std::string least_key;
  HOLDFAST_FIELDS(listed, position, table_key, least_key)

  static std::optional<ScanPlace> in(uint64_t argument, const Value& value) {
    if (value.size() > 0) return decode_value<ScanPlace>(value);
    if (argument > static_cast<uint64_t>(Listed::kLast)) return std::nullopt;
    return ScanPlace{static_cast<Listed>(argument)};
  }
};

// How a scan treats one key that has its prefix.
struct ListedKey {
  enum class Kind : uint8_t { kKey, kFolder, kHidden };

  ListedKey(std::string_view key, std::string_view prefix, Listed listed) : name(key) {
    if (listed == Listed::kAll) return;
    if (const size_t mark = key.find(kHiddenMark); mark != std::string_view::npos) {
      kind = Kind::kHidden;
      name = key.substr(0, mark + kHiddenMark.size());
    } else if (listed == Listed::kOneLevel) {
      const size_t slash = key.find('/', prefix.size());
      if (slash == std::string_view::npos) return;
      kind = Kind::kFolder;
      name = key.substr(0, slash + 1);
    }
  }

  // Unless it is a kKey: the least key after all those that are treated alike.
  [[nodiscard]] std::string end() const {
    static_assert(kHiddenMark.ends_with('/'));
    return std::string(name.substr(0, name.size() - 1)) + static_cast<char>('/' + 1);
  }

  Kind kind = Kind::kKey;
  std::string_view name;  // The start of the key.
};

}  // namespace holdfast::core
