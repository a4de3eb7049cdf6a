#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "recipes/arrays.h"
#include "recipes/checkpoint_buffer.h"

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

// Collects copies of fields, for one put.
class FieldPacker {
 public:
  static constexpr size_t kMostFields = 65536;
  static constexpr size_t kMostNameBytes = 255;

  // Has `fill` write the field's elements. Changes nothing if that throws.
  void add(PartField field, absl::FunctionRef<void(char*)> fill);
  // Writes the table, and returns the shape of the array in buffer(). More may be added later.
  ArrayShape seal();
  [[nodiscard]] PartBuffer& buffer() { return buffer_; }

 private:
  std::vector<PartField> table_;
  std::set<std::string> names_;
  uint64_t field_bytes_ = 0;
  PartBuffer buffer_;
};

// Like get_array, but it refuses a part that has fields.
Version get_unnamed_array(Client& client, const std::string& key, const ArrayRead& read);

// Reads the fields of whole steps' parts. The key of such a part is never written again, so the
// table that was read last is kept. Thread-safe. Calls return 0 if the key is absent.
class FieldReader {
 public:
  explicit FieldReader(Client& client) : client_(client) {}

  Version get(const std::string& key, std::string_view name, const ArrayRead& read);
  // In the order in which they were added.
  Version list(const std::string& key, std::vector<PartField>& fields);

 private:
  struct Table {
    struct Place {
      const ArrayShape* shape = nullptr;
      int64_t offset = 0;
    };

    std::string key;
    Version version = 0;
    std::vector<PartField> fields;
    std::map<std::string_view, Place> places;  // They refer to `fields`.
  };

  std::shared_ptr<const Table> table_of(const std::string& key);

  Client& client_;
  std::mutex mutex_;
  std::shared_ptr<const Table> last_;
};

}  // namespace holdfast::core
