#pragma once

#include <vector>

#include "base/value.h"

namespace holdfast::core {

// Part of a log, or of a ledger's results.
struct RecordBatch {
  struct Record {
    int64_t index = 0;
    Value value;
  };

  std::vector<Record> records;  // By rising index.
  int64_t next = 0;             // The index at which to read on.
};

}  // namespace holdfast::core
