#include "client/recipes/chunked_put.h"

#include "client/recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr Duration kUploadRenewal = std::chrono::seconds(1);
// An erase that is conditional on it only tells the key's version.
constexpr Version kVersionOfNoKey = UINT64_MAX;

// For work that does not decide the outcome. What it leaves is freed by an UploadSweep.
void tidy(absl::FunctionRef<void()> work) {
  try {
    work();
  } catch (const CallFailed& failed) {
    if (failed.is_interruption) throw CallFailed::interruption();
  }
}

void end_upload(Client& client, const UploadProgress& progress) {
  tidy([&] { Uploads(client, progress.array).end(progress.upload, progress.chunks.size()); });
}

class ChunkedPut {
 public:
  ChunkedPut(Client& client, const std::string& key, const ArrayShape& shape,
             std::string_view elements, std::optional<Version> expected)
      : client_(client),
        key_(key),
        elements_(elements),
        expected_(expected),
        head_{shape, 0, ArrayHead::kChunkBytes / shape.element_bytes() * shape.element_bytes()},
        uploads_(client, key) {}

  Version run() {
    std::optional<UploadProgress> earlier = client_.unfinished_uploads().take(key_);
    if (earlier && earlier->chunks.size() == head_.chunks()) {
      const auto go_on = [&] { renew_after_pause(); };
      if (const std::optional<Version> version = upload(std::move(*earlier), go_on))
        return *version;
    } else if (earlier) {
      end_upload(client_, *earlier);
    }
    tidy([&] { uploads_.sweep(); });  // What a dead writer left may be the room that this needs.
    for (bool is_first_try = true;; is_first_try = false) {
      UploadProgress fresh{key_, client_.random(), Chunks(head_.chunks()),
                           client_.forgotten_writes()};
      const auto begin = [&] { uploads_.begin(head_.upload, head_.chunks(), is_first_try); };
      if (const std::optional<Version> version = upload(std::move(fresh), begin)) return *version;
    }
  }

 private:
  using Chunks = std::vector<UploadProgress::Chunk>;
  struct ClosedByAnother : std::exception {};

  // Returns nothing if the put must begin again: the upload was closed, room has been made, or an
  // earlier call's put of a chunk may yet replace this one's.
  std::optional<Version> upload(UploadProgress progress, absl::FunctionRef<void()> open) {
    progress_ = std::move(progress);
    head_.upload = progress_.upload;
    std::optional<Version> version;
    WriteFate commit;
    const bool is_resumed = has_sent_chunks();
    try {
      open();
      store_chunks();
      if (!is_resumed || client_.forgotten_writes() == progress_.forgotten_writes) {
        version = uploads_.commit(head_, commit, expected_);
      }
    } catch (const ClosedByAnother&) {  // NOLINT(bugprone-empty-catch)
    } catch (CallFailed& failed) {
      const bool may_be_committed = commit.may_have_happened();
      if (!may_be_committed && ran_out_of_time(failed.outcome) && has_sent_chunks()) {
        hash_stored_chunks();
        client_.unfinished_uploads().add(std::move(progress_));
      } else {
        end_own_upload(/*is_last_step=*/may_be_committed);
      }
      if (failed.outcome.status == Status::kFull && end_other_uploads()) return std::nullopt;
      // Only the commit changes the array, whatever became of another write.
      if (failed.outcome.status == Status::kUnknown && !may_be_committed) {
        const bool has_job_ended = failed.outcome.number == kCutShortByEnd;
        failed.outcome = {has_job_ended ? Status::kClosed : Status::kUnavailable};
      }
      throw;
    }
    end_own_upload(/*is_last_step=*/version.has_value());
    return version;
  }

  // An interruption must not hide what became of the commit.
  void end_own_upload(bool is_last_step) {
    try {
      end_upload(client_, progress_);
    } catch (const CallFailed&) {
      if (!is_last_step) throw;
    }
  }

  // Returns whether this client had left any open.
  bool end_other_uploads() {
    const std::deque<UploadProgress> others = client_.unfinished_uploads().take_all();
    for (const UploadProgress& other : others) end_upload(client_, other);
    return !others.empty();
  }

  void renew_after_pause() {
    uploads_.refresh();
    renew();
  }

  void renew() {
    if (!uploads_.renew(head_.upload)) throw ClosedByAnother();
  }

  void renew_if_due() {
    if (client_.now() - renewed_ < kUploadRenewal) return;
    renew();
    renewed_ = client_.now();
  }

  // The chunks of earlier calls are checked last, so that only the call which commits pays for it.
  void store_chunks() {
    renewed_ = client_.now();
    const std::vector<size_t> earlier = indexes_of(kStored);
    CrewPtr crew = client_.crew();
    put_missing_chunks();
    forget_lost_chunks(earlier);
    forget_changed_chunks(earlier);
    put_missing_chunks();
    while (client_.crew()->may_have_lost_writes_since(*crew)) {
      crew = client_.crew();
      forget_lost_chunks(indexes_of(kStored));
      put_missing_chunks();
    }
  }

  void put_missing_chunks() {
    const std::vector<size_t> missing = indexes_of(kMissing);
    const auto put = [&](size_t place) {
      renew_if_due();
      const size_t index = missing[place];
      Value value = Value::copy_of(bytes_of(index));
      progress_.chunks[index] = {.checksum = value.checksum()};
      return Call{Op::kPut, chunk_key(key_, head_.upload, index), std::move(value)};
    };
    const auto note = [&](size_t place, Outcome&& outcome) {
      progress_.chunks[missing[place]].version = outcome.version;
    };
    client_.run_all(missing.size(), ArrayHead::kChunkWindow, put, note, nullptr,
                    [&] { tidy([&] { renew_if_due(); }); });
  }

  void forget_lost_chunks(const std::vector<size_t>& indexes) {
    const auto ask = [&](size_t place) {
      return Call{Op::kEraseIf, chunk_key(key_, head_.upload, indexes[place]), {}, kVersionOfNoKey};
    };
    client_.run_all(indexes.size(), kSmallCallWindow, ask, [&](size_t place, Outcome&& found) {
      UploadProgress::Chunk& chunk = progress_.chunks[indexes[place]];
      if (found.version != chunk.version) chunk = {};
    });
  }

  void forget_changed_chunks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      renew_if_due();
      UploadProgress::Chunk& chunk = progress_.chunks[index];
      if (chunk.hash != secret_hash_of({bytes_of(index)})) chunk = {};
    }
  }

  // The checksum shows if another thread has changed the elements during the call.
  void hash_stored_chunks() {
    for (const size_t index : indexes_of(kStored)) {
      UploadProgress::Chunk& chunk = progress_.chunks[index];
      if (chunk.hash) continue;
      const SecretHash hash = secret_hash_of({bytes_of(index)});
      if (chunk.checksum == checksum_of(bytes_of(index))) chunk.hash = hash;
    }
  }

  // Even if none is stored, their holders keep pieces. A new upload's chunks would have other
  // holders.
  [[nodiscard]] bool has_sent_chunks() const {
    return std::ranges::any_of(progress_.chunks,
                               [](const auto& chunk) { return chunk.checksum.has_value(); });
  }

  enum Presence : uint8_t { kMissing, kStored };

  [[nodiscard]] std::vector<size_t> indexes_of(Presence presence) const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < progress_.chunks.size(); ++index) {
      if ((progress_.chunks[index].version != 0) == (presence == kStored)) indexes.push_back(index);
    }
    return indexes;
  }

  [[nodiscard]] std::string_view bytes_of(size_t index) const {
    return elements_.substr(index * head_.chunk_bytes, head_.chunk_bytes);
  }

  Client& client_;
  const std::string& key_;
  std::string_view elements_;
  std::optional<Version> expected_;
  ArrayHead head_;
  Uploads uploads_;
  UploadProgress progress_;
  Time renewed_;
};

}  // namespace

Version put_in_chunks(Client& client, const std::string& key, const ArrayShape& shape,
                      std::string_view elements, std::optional<Version> expected) {
  return ChunkedPut(client, key, shape, elements, expected).run();
}

void end_unfinished_puts(Client& client, const std::string& key) {
  while (const std::optional<UploadProgress> left = client.unfinished_uploads().take(key)) {
    end_upload(client, *left);
  }
}

}  // namespace holdfast::core
