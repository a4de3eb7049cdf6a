#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>

#include "client/recipes/arrays.h"
#include "client/recipes/checkpoint_buffer.h"

// A part that has named fields is stored as one array of bytes: the fields, a table of them, and
// the table's length. So the fields are saved together or not at all, as any array is.
namespace holdfast::core {

inline constexpr std::string_view kTypeOfFields = "V1[fields]";
inline constexpr std::string_view kTypeOfBytes = "V1[bytes]";

struct PartField {
  std::string name;
  ArrayShape shape;
  HOLDFAST_FIELDS(name, shape)
};

// The names and shapes of a part's fields, and where their elements lie.
class FieldTable {
 public:
  struct Place {
    const ArrayShape& shape;
    uint64_t offset;
  };

  FieldTable() = default;
  explicit FieldTable(std::vector<PartField> fields);  // Throws if they are not valid.

  void add(PartField field);
  [[nodiscard]] bool has(std::string_view name) const { return indexes_.contains(name); }
  [[nodiscard]] Place place_of(std::string_view name) const;  // Throws if it has no such field.
  // In the order in which they were added.
  [[nodiscard]] const std::vector<PartField>& fields() const { return fields_; }
  [[nodiscard]] uint64_t field_bytes() const { return offsets_.back(); }

 private:
  std::vector<PartField> fields_;
  std::vector<uint64_t> offsets_{0};  // Of each field, and of their end.
  absl::btree_map<std::string, uint32_t, std::less<>> indexes_;
};

// Copies of a part's fields: collected for one put, or fetched by one get.
class FieldPacker {
 public:
  static constexpr size_t kMostFields = 65536;
  static constexpr size_t kMostNameBytes = 255;

  // Has `fill` write the field's elements. Changes nothing if that throws.
  void add(PartField field, absl::FunctionRef<void(char*)> fill);
  // Writes the table, and returns the shape of the array in buffer(). More may be added later.
  ArrayShape seal();
  [[nodiscard]] PartBuffer& buffer() { return buffer_; }

  // Takes the fields of the part at `key` in place of its own. Returns 0 if the key is absent.
  // Then, or if it throws, it changes nothing.
  Version fetch(Client& client, const std::string& key);
  void get(std::string_view name, const ArrayRead& read) const;
  [[nodiscard]] const FieldTable& table() const { return table_; }

 private:
  FieldTable table_;
  PartBuffer buffer_;
};

// Like get_array, but it refuses a part that has fields.
Version get_unnamed_array(Client& client, const std::string& key, const ArrayRead& read);

// Reads the fields of whole steps' parts. The key of such a part is never written again, so the
// tables that were read are kept. Thread-safe. Calls return 0 if the key is absent.
class FieldReader {
 public:
  explicit FieldReader(Client& client) : client_(client) {}

  Version get(const std::string& key, std::string_view name, const ArrayRead& read);
  // In the order in which they were added.
  Version list(const std::string& key, std::vector<PartField>& fields);

 private:
  struct Table {
    std::string key;
    Version version = 0;
    FieldTable fields;
  };

  std::shared_ptr<const Table> table_of(const std::string& key);
  void keep(std::shared_ptr<const Table> table);

  Client& client_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<const Table>> kept_;  // In the order of their keys.
  size_t kept_fields_ = 0;
};

}  // namespace holdfast::core
