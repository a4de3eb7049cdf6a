#include "recipes/checkpoint_fields.h"

#include <endian.h>
#include <fmt/format.h>

#include <cstring>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

using FieldTableLength = uint32_t;
// The first read of a part takes so many of its last bytes, which hold about 200 fields' entries.
constexpr int64_t kUsualFieldTableBytes = 4096;

[[noreturn]] void throw_damaged_fields() {
  throw std::invalid_argument("this part has the type of named fields, but no valid table of them");
}

// Reads `start:stop` of the part's bytes, or only the `runs` in it, into the room that `place`
// gives for so many.
Version read_packed(Client& client, const std::string& key, int64_t start, int64_t stop,
                    absl::FunctionRef<char*(uint64_t)> place, const Excerpt* runs = nullptr) {
  const AxisSlice range{.start = start, .stop = stop};
  const auto place_bytes = [&](const ArrayShape& found) {
    if (found.type != kTypeOfFields) throw std::invalid_argument("another type");
    return place(found.bytes());
  };
  try {
    return get_array(client, key, {{&range, 1}, {}, place_bytes, runs});
  } catch (const std::invalid_argument&) {  // Also for an array with no axis to slice.
    throw std::invalid_argument("this part is one array, and has no fields; get it without a name");
  }
}

[[noreturn]] void throw_no_field(std::string_view name, std::span<const PartField> fields) {
  constexpr size_t kMostShown = 8;
  std::string shown;
  for (const PartField& field : fields.first(std::min(fields.size(), kMostShown))) {
    shown += fmt::format("{}{:?}", shown.empty() ? ": " : ", ", field.name);
  }
  throw std::invalid_argument(fmt::format("this part has no field {:?}; it has {}{}{}", name,
                                          fields.size(), shown,
                                          fields.size() > kMostShown ? ", ..." : ""));
}

// Reads the selected elements. They go straight to `out` if they are wanted as they lie.
Version read_field_at(Client& client, const std::string& key, int64_t offset,
                      const Selection& selection, bool is_as_stored, char* out) {
  Excerpt wanted = selection.excerpt();
  wanted.start += offset;
  PartBuffer selected;
  char* room = is_as_stored ? out : selected.extend(selection.shape().bytes());
  bool is_short = false;
  const auto place = [&](uint64_t bytes) {
    is_short = bytes != selection.shape().bytes();
    return room;
  };
  const Version version =
      read_packed(client, key, wanted.start, wanted.start + span_of(wanted), place, &wanted);
  if (version == 0) return 0;
  if (is_short) throw_damaged_fields();
  if (!is_as_stored) selection.of_excerpt().copy(0, selected.bytes(), out);
  return version;
}

Version read_field_table(Client& client, const std::string& key, std::vector<PartField>& fields) {
  std::string tail;
  const auto read_last = [&](int64_t count) {
    return read_packed(client, key, -count, INT64_MAX, [&](uint64_t bytes) {
      tail.resize(bytes);
      return tail.data();
    });
  };
  const Version version = read_last(kUsualFieldTableBytes);
  if (version == 0) return 0;
  FieldTableLength length = 0;
  if (tail.size() < sizeof length) throw_damaged_fields();
  std::memcpy(&length, &tail[tail.size() - sizeof length], sizeof length);
  const size_t needed = le32toh(length) + sizeof length;
  if (needed > tail.size() && read_last(static_cast<int64_t>(needed)) == 0) return 0;
  if (needed > tail.size()) throw_damaged_fields();
  auto table = decode<std::vector<PartField>>(
      std::string_view(tail).substr(tail.size() - needed, le32toh(length)));
  if (!table) throw_damaged_fields();
  fields = std::move(*table);
  return version;
}

}  // namespace

void FieldPacker::add(PartField field, absl::FunctionRef<void(char*)> fill) {
  const std::string& name = field.name;
  if (name.empty() || name.size() > kMostNameBytes || name.find('\0') != std::string::npos) {
    throw std::invalid_argument(
        fmt::format("a field's name has 1 to {} bytes and no NUL, unlike {:?}", kMostNameBytes,
                    name.substr(0, kMostNameBytes + 1)));
  }
  if (names_.contains(name)) {
    throw std::invalid_argument(fmt::format("the part has two fields named {:?}", name));
  }
  if (table_.size() == kMostFields) {
    throw std::invalid_argument(fmt::format("a part has at most {} fields", kMostFields));
  }
  buffer_.truncate(field_bytes_);
  fill(buffer_.extend(field.shape.bytes()));
  names_.insert(name);
  table_.push_back(std::move(field));
  field_bytes_ = buffer_.size();
}

ArrayShape FieldPacker::seal() {
  if (table_.empty()) {
    throw std::invalid_argument("the part has no fields; add at least one before each put");
  }
  const std::string table = encode(table_);
  const FieldTableLength length = htole32(table.size());
  buffer_.truncate(field_bytes_);
  buffer_.append(table);
  buffer_.append({reinterpret_cast<const char*>(&length), sizeof length});
  return {std::string(kTypeOfFields), false, {buffer_.size()}};
}

Version get_unnamed_array(Client& client, const std::string& key, const ArrayRead& read) {
  const auto place = [&](const ArrayShape& found) {
    if (found.type != kTypeOfFields) return read.place(found);
    throw std::invalid_argument(
        "this part has named fields or a file, so read it with get_field or get_file");
  };
  return get_array(client, key, {read.slices, read.as_column_major, place});
}

std::shared_ptr<const FieldReader::Table> FieldReader::table_of(const std::string& key) {
  std::unique_lock lock(mutex_);
  if (last_ && last_->key == key) return last_;
  lock.unlock();
  const auto table = std::make_shared<Table>(Table{key});
  table->version = read_field_table(client_, key, table->fields);
  if (table->version == 0) return nullptr;
  int64_t offset = 0;
  for (const auto& [name, shape] : table->fields) {
    if (shape.extents.size() > kMaxDimensions || offset > INT64_MAX / 2) throw_damaged_fields();
    table->places[name] = {&shape, offset};
    offset += static_cast<int64_t>(shape.bytes());
  }
  lock.lock();
  return last_ = table;
}

Version FieldReader::list(const std::string& key, std::vector<PartField>& fields) {
  const std::shared_ptr<const Table> table = table_of(key);
  if (!table) return 0;
  fields = table->fields;
  return table->version;
}

Version FieldReader::get(const std::string& key, std::string_view name, const ArrayRead& read) {
  const std::shared_ptr<const Table> table = table_of(key);
  if (!table) return 0;
  const auto found = table->places.find(name);
  if (found == table->places.end()) throw_no_field(name, table->fields);
  const ArrayShape& shape = *found->second.shape;
  const bool as_column_major = read.as_column_major.value_or(shape.is_column_major);
  const Selection selection(shape, read.slices, as_column_major);
  char* out = read.place(selection.shape());
  if (out == nullptr || selection.shape().bytes() == 0) return table->version;
  const bool is_as_stored = read.slices.empty() && as_column_major == shape.is_column_major;
  return read_field_at(client_, key, found->second.offset, selection, is_as_stored, out);
}

}  // namespace holdfast::core
