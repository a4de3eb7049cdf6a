#pragma once

#include "client/recipes/array_head.h"
#include "client/recipes/client.h"

// Arrays of any size, each of which appears whole under its key or not at all.
namespace holdfast::core {

// Returns the key's new version.
Version put_array(Client& client, const std::string& key, const ArrayShape& shape,
                  const char* elements);

// Erases any value, and with an array its chunks. Returns the erase's version, or 0 if the key was
// absent.
Version erase_array(Client& client, const std::string& key);
// For keys that nobody will read again. It also gives up the puts of them that are under way.
// Returns how many of the keys there were.
size_t erase_arrays_for_good(Client& client, std::span<const std::string> keys);

struct ArrayRead {
  std::span<const AxisSlice> slices;
  std::optional<bool> as_column_major;  // Otherwise as it was put.
  // Returns room for what is selected, or null to read no elements. It is asked again if the array
  // is replaced meanwhile.
  absl::FunctionRef<char*(const ArrayShape& selected)> place;
  const Excerpt* runs = nullptr;  // See Selection::keep_only.
};

struct KeyStat {
  Version version = 0;  // 0 if there is no such key.
  uint64_t bytes = 0;   // Of the value, or of an array's elements.
  std::optional<ArrayShape> shape;
};

// Moves none of the value but its last few bytes.
KeyStat stat_of(Client& client, const std::string& key);

[[noreturn]] void throw_no_array(const std::string& key);

// Like a get, but an array in chunks comes as the value that it would be without them, if that is
// not too large for one.
Outcome get_as_one_value(Client& client, const std::string& key);

// Whether the key has an array with all its chunks. It reads them.
bool is_intact(Client& client, const std::string& key);

// Returns the array's version, or 0 if there is none. Throws if a chunk that it needs is missing.
Version get_array(Client& client, const std::string& key, const ArrayRead& read);

}  // namespace holdfast::core
