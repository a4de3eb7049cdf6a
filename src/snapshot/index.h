#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "wire/shapes.h"

// The index in a range's file. docs/snapshot-format.md gives its bytes.
//
// A range is read in the order of its keys' positions, but a scan wants the order of their bytes.
// So the rows are sorted in runs, whose size bounds the writer's memory. The manifest has the hash
// of the list of runs, and each level has the checksums of the next.
namespace holdfast::core {

struct SavedRow {
  std::string key;
  Version version = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  uint32_t pack = 0;  // Counted from 1. With 0 the value is in the range's own file.
  uint64_t offset = 0;
  uint32_t draw = 0;  // Of a block: the part of its digest that was drawn at its put.
  HOLDFAST_FIELDS(key, version, size, checksum, pack, offset, draw)
};

struct IndexPiece {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  HOLDFAST_FIELDS(offset, size, checksum)
};

struct IndexLeaf {
  std::string first_key;
  IndexPiece rows;
  HOLDFAST_FIELDS(first_key, rows)
};

struct IndexRun {
  bool has_blocks = false;  // It has either only blocks or none.
  uint64_t least_position = 0;
  uint64_t most_position = 0;
  IndexPiece leaves;
  HOLDFAST_FIELDS(has_blocks, least_position, most_position, leaves)
};

}  // namespace holdfast::core
