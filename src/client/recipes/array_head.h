#pragma once

#include <optional>
#include <string>

#include "base/value.h"
#include "client/recipes/array_shape.h"
#include "wire/call.h"

namespace holdfast::core {

// The value under an array's own key. It holds a small array, and names the chunks of a large one.
struct ArrayHead {
  static constexpr uint64_t kMostInlineBytes = uint64_t{8} << 20;
  static constexpr uint64_t kChunkBytes = uint64_t{4} << 20;
  // With the longest type, and the extents that take the most bytes, a head has about 90.
  static constexpr uint32_t kMostHeadBytes = 128;
  static constexpr size_t kChunkWindow = 4;  // So many chunks of one call are under way.

  ArrayShape shape;
  uint64_t upload = 0;       // Names the chunks. 0 if the elements follow the head.
  uint64_t chunk_bytes = 0;  // Whole elements.

  [[nodiscard]] uint64_t chunks() const { return (shape.bytes() + chunk_bytes - 1) / chunk_bytes; }
  [[nodiscard]] Value with(std::string_view elements) const;
  // Nothing if the value is not an array.
  static std::optional<ArrayHead> of(const Value& value);
  // The same from the last bytes of a value that has `size` of them, if they have all of the head.
  static std::optional<ArrayHead> at_end_of(std::string_view tail, uint64_t size);
  // The same from an answer that is whole, or ends in a tail of `tail_bytes`.
  static std::optional<ArrayHead> in_answer(const Outcome& got, size_t tail_bytes);
  // Whether a value only names chunks, and so means nothing under another key or at a later time.
  static bool names_chunks(std::string_view value) { return upload_in(value) != 0; }
  static uint64_t upload_in(std::string_view value);  // 0 for any other value.
  HOLDFAST_FIELDS(shape, upload, chunk_bytes)
};

std::string chunk_key(std::string_view array, uint64_t upload, uint64_t index);

struct ChunkName {
  uint64_t upload = 0;
  uint64_t index = 0;

  static std::optional<ChunkName> of(std::string_view key);  // Nothing for any other key.
};

}  // namespace holdfast::core
