#include "client/recipes/checkpoint_fields.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

using FieldTableLength = uint32_t;
// The first read of a part takes so many of its last bytes, which hold about 200 fields' entries.
constexpr int64_t kUsualFieldTableBytes = 4096;
// A handle keeps so many tables, with so many fields in all. A field takes about 250 bytes.
constexpr size_t kMostKeptTables = 1024;
constexpr size_t kMostKeptFields = 4 * FieldPacker::kMostFields;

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

// How many of a part's last bytes are its table and the table's length.
size_t table_bytes_in(std::string_view tail) {
  FieldTableLength length = 0;
  if (tail.size() < sizeof length) throw_damaged_fields();
  std::memcpy(&length, &tail[tail.size() - sizeof length], sizeof length);
  return le32toh(length) + sizeof length;
}

FieldTable table_in(std::string_view tail) {
  const size_t bytes = table_bytes_in(tail);
  if (bytes > tail.size()) throw_damaged_fields();
  auto fields = decode<std::vector<PartField>>(
      tail.substr(tail.size() - bytes, bytes - sizeof(FieldTableLength)));
  if (!fields) throw_damaged_fields();
  return FieldTable(std::move(*fields));
}

Version read_field_table(Client& client, const std::string& key, FieldTable& table) {
  std::string tail;
  const auto read_last = [&](int64_t count) {
    return read_packed(client, key, -count, INT64_MAX, [&](uint64_t bytes) {
      tail.resize(bytes);
      return tail.data();
    });
  };
  const Version version = read_last(kUsualFieldTableBytes);
  if (version == 0) return 0;
  const size_t needed = table_bytes_in(tail);
  if (needed > tail.size() && read_last(static_cast<int64_t>(needed)) == 0) return 0;
  table = table_in(tail);
  return version;
}

}  // namespace

FieldTable::FieldTable(std::vector<PartField> fields) {
  fields_.reserve(fields.size());
  for (PartField& field : fields) {
    if (field.shape.extents.size() > kMaxDimensions || field_bytes() > INT64_MAX / 2) {
      throw_damaged_fields();
    }
    add(std::move(field));
  }
}

void FieldTable::add(PartField field) {
  offsets_.push_back(field_bytes() + field.shape.bytes());
  indexes_[field.name] = static_cast<uint32_t>(fields_.size());
  fields_.push_back(std::move(field));
}

FieldTable::Place FieldTable::place_of(std::string_view name) const {
  const auto found = indexes_.find(name);
  if (found == indexes_.end()) throw_no_field(name, fields_);
  return {fields_[found->second].shape, offsets_[found->second]};
}

void FieldPacker::add(PartField field, absl::FunctionRef<void(char*)> fill) {
  const std::string& name = field.name;
  if (name.empty() || name.size() > kMostNameBytes || name.find('\0') != std::string::npos) {
    throw std::invalid_argument(
        fmt::format("a field's name has 1 to {} bytes and no NUL, unlike {:?}", kMostNameBytes,
                    name.substr(0, kMostNameBytes + 1)));
  }
  if (table_.has(name)) {
    throw std::invalid_argument(fmt::format("the part has two fields named {:?}", name));
  }
  if (table_.fields().size() == kMostFields) {
    throw std::invalid_argument(fmt::format("a part has at most {} fields", kMostFields));
  }
  buffer_.truncate(table_.field_bytes());
  fill(buffer_.extend(field.shape.bytes()));
  table_.add(std::move(field));
}

ArrayShape FieldPacker::seal() {
  if (table_.fields().empty()) {
    throw std::invalid_argument("the part has no fields; add at least one before each put");
  }
  const std::string table = encode(table_.fields());
  const FieldTableLength length = htole32(table.size());
  buffer_.truncate(table_.field_bytes());
  buffer_.append(table);
  buffer_.append({reinterpret_cast<const char*>(&length), sizeof length});
  return {std::string(kTypeOfFields), false, {buffer_.size()}};
}

Version FieldPacker::fetch(Client& client, const std::string& key) {
  PartBuffer part;
  const Version version = read_packed(client, key, 0, INT64_MAX, [&](uint64_t bytes) {
    part.truncate(0);
    return part.extend(bytes);
  });
  if (version == 0) return 0;
  FieldTable table = table_in(part.bytes());
  if (table.field_bytes() > part.size() - table_bytes_in(part.bytes())) throw_damaged_fields();
  table_ = std::move(table);
  buffer_ = std::move(part);
  return version;
}

void FieldPacker::get(std::string_view name, const ArrayRead& read) const {
  const auto [shape, offset] = table_.place_of(name);
  const Selection selection(shape, read.slices,
                            read.as_column_major.value_or(shape.is_column_major));
  char* out = read.place(selection.shape());
  if (out == nullptr || selection.shape().bytes() == 0) return;
  selection.copy(0, buffer_.bytes().substr(offset, shape.bytes()), out);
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
  const auto found = std::ranges::lower_bound(kept_, key, {}, &Table::key);
  if (found != kept_.end() && (*found)->key == key) return *found;
  lock.unlock();
  const auto table = std::make_shared<Table>(Table{key});
  table->version = read_field_table(client_, key, table->fields);
  if (table->version == 0) return nullptr;
  keep(table);
  return table;
}

// Chance decides which table goes. Were it the oldest, parts that are read by turns would all miss
// as soon as one too many is read.
void FieldReader::keep(std::shared_ptr<const Table> table) {
  const std::scoped_lock lock(mutex_);
  kept_fields_ += table->fields.fields().size();
  while (!kept_.empty() && (kept_.size() >= kMostKeptTables || kept_fields_ > kMostKeptFields)) {
    const auto leaving = kept_.begin() + static_cast<ptrdiff_t>(client_.random() % kept_.size());
    kept_fields_ -= (*leaving)->fields.fields().size();
    kept_.erase(leaving);
  }
  const auto place = std::ranges::lower_bound(kept_, table->key, {}, &Table::key);
  kept_.insert(place, std::move(table));
}

Version FieldReader::list(const std::string& key, std::vector<PartField>& fields) {
  const std::shared_ptr<const Table> table = table_of(key);
  if (!table) return 0;
  fields = table->fields.fields();
  return table->version;
}

Version FieldReader::get(const std::string& key, std::string_view name, const ArrayRead& read) {
  const std::shared_ptr<const Table> table = table_of(key);
  if (!table) return 0;
  const auto [shape, offset] = table->fields.place_of(name);
  const bool as_column_major = read.as_column_major.value_or(shape.is_column_major);
  const Selection selection(shape, read.slices, as_column_major);
  char* out = read.place(selection.shape());
  if (out == nullptr || selection.shape().bytes() == 0) return table->version;
  const bool is_as_stored = read.slices.empty() && as_column_major == shape.is_column_major;
  return read_field_at(client_, key, static_cast<int64_t>(offset), selection, is_as_stored, out);
}

}  // namespace holdfast::core
