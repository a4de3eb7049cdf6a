#include "protocol/replication/copy_source.h"

namespace holdfast::core {
namespace {

constexpr size_t kCopyPageRows = 4096;
// Small values travel in the frame itself, which neither end can refuse memory for.
constexpr size_t kPageInlineBytes = size_t{1} << 20;

}  // namespace

// Keeps a page within its limits.
class CopySource::PageBuilder {
 public:
  PageBuilder(CopyPage& filled, size_t byte_limit) : page(filled), byte_limit_(byte_limit) {}

  // Whether one more row may be looked at. The first always may.
  bool has_room() {
    return rows_++ < kCopyPageRows && bytes_ < byte_limit_ && inline_bytes_ < kPageInlineBytes;
  }
  void add(const Row& row) {
    bytes_ += row.key().size() + row.value_size();
    page.items.push_back({std::string(row.key()), row.version(), row.value()});
    inline_bytes_ += row.key().size() + inline_size(page.items.back().value);
  }
  void add_erased(std::string_view key) {
    bytes_ += key.size();
    inline_bytes_ += key.size();
    page.drop.push_back({std::string(key), Fingerprint::kAnyVersion});
  }
  void add(const OriginImage& record) {
    const size_t bytes = encoded_size(page.records.emplace_back(record));
    bytes_ += bytes;
    inline_bytes_ += bytes;
  }

  CopyPage& page;

 private:
  size_t byte_limit_;
  size_t rows_ = 0;
  size_t bytes_ = 0;
  size_t inline_bytes_ = 0;
};

void CopySource::on_commit(const Entry& entry) {
  if (!follows_log()) for_each_key(entry, [&](const std::string& key) { note(key); });
}

void CopySource::note(const std::string& key) {
  if (walk_ended_ || Cursor::at(key) < Cursor::at(walked_to_)) written_.insert(key);
}

void CopySource::follow_log(Version base, bool needs_records) {
  followed_from_ = base + replica_.committed();
  changes_.assign(written_.begin(), written_.end());
  written_.clear();
  sends_recent_keys_ = first_ != kWholeLog && first_ <= replica_.committed();
  if (needs_records) records_ = replica_.records.image();
}

bool CopySource::relies_on_log(Version base) const {
  return followed_from_ && base + replica_.committed() > *followed_from_;
}

bool CopySource::comes_by_log(const Row& row) const {
  return followed_from_ && row.version() > *followed_from_;
}

CopyPage CopySource::page_for(const CopyAsk& ask, size_t byte_limit) {
  CopyPage page{.term = ask.term, .copy = ask.copy, .step = ask.step};
  PageBuilder builder(page, byte_limit);
  ask.step == CopyStep::kRows ? add_rows(builder, ask) : add_changes(builder, ask);
  return page;
}

void CopySource::add_rows(PageBuilder& builder, const CopyAsk& ask) {
  CopyPage& page = builder.page;
  page.from = ask.from;
  page.to = ask.to;
  auto known = ask.manifest.begin();
  // What the learner has before `key`, or before the end, and has not been matched, is gone.
  const auto drop_before = [&](std::string_view key) {
    for (; known != ask.manifest.end() && known->key != key; ++known) {
      if (!key.empty() && Cursor::at(known->key) > Cursor::at(key)) return;
      page.drop.push_back({known->key, known->version});
    }
  };
  const Cursor end = Cursor::at(ask.to);
  replica_.table.walk(Cursor::at(ask.from), [&](uint64_t position, const Row& row) {
    if (!ask.to.empty() && Cursor{position, row.key()} >= end) return false;
    if (!builder.has_room()) {
      page.to = row.key();
      return false;
    }
    drop_before(row.key());
    if (known != ask.manifest.end() && known->key == row.key()) {
      const ManifestRow& same_key = *known++;
      if (same_key.version == row.version() && same_key.stripe == row.stripe()) return true;
      page.drop.push_back({same_key.key, same_key.version});
    }
    if (!comes_by_log(row)) builder.add(row);
    return true;
  });
  drop_before(page.to);
  walk_ended_ = walk_ended_ || page.to.empty();
  if (Cursor::at(page.to) > Cursor::at(walked_to_)) walked_to_ = page.to;
}

void CopySource::add_change(PageBuilder& builder, std::string_view key) const {
  const std::optional<Row> row = replica_.table.find(key);
  if (!row) return builder.add_erased(key);
  if (!comes_by_log(*row)) builder.add(*row);
}

// A key that becomes recent behind this walk comes by the log.
void CopySource::add_recent_keys(PageBuilder& builder, const RecentKeys& recent) const {
  recent.walk(Cursor::at(builder.page.from), [&](std::string_view key, Sequence place) {
    if (!builder.has_room()) {
      builder.page.to = key;
      return false;
    }
    if (place >= first_) add_change(builder, key);
    return true;
  });
}

void CopySource::add_changes(PageBuilder& builder, const CopyAsk& ask) const {
  const size_t count = changes_.size() + records_.size();
  size_t place = builder.page.first = ask.first;
  for (; place < count && builder.has_room(); ++place) {
    if (place >= changes_.size()) {
      builder.add(records_[place - changes_.size()]);
    } else {
      add_change(builder, changes_[place]);
    }
  }
  builder.page.from = ask.from;
  if (place >= count && sends_recent_keys_) {
    if (replica_.thin_log && replica_.thin_log->first <= first_) {
      add_recent_keys(builder, replica_.thin_log->keys);
    } else if (replica_.recent) {
      add_recent_keys(builder, *replica_.recent);
    }
  }
  builder.page.next = place < count || !builder.page.to.empty() ? place : 0;
}

}  // namespace holdfast::core
