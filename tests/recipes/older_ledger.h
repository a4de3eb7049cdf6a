#pragma once

#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger_pages.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {

// Makes a ledger as earlier releases did: a header with no ID, and no copies of it.
inline void make_older_ledger(FakeJob& job, const std::string& name, int64_t tasks) {
  FakeProcess maker(job);
  LedgerHeader header = LedgerPages(maker, name, tasks).header().read();
  header.id = 0;
  header.has_copies = false;
  for (const std::string& key : job.keys_with(hidden_key(name, "header/"))) job.table.erase(key);
  job.apply({Op::kPut, hidden_key(name, "ledger"), encode_value(header)});
}

}  // namespace holdfast::core
