#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/secret_hash.h"
#include "base/types.h"

namespace holdfast::core {

// What a writer knows of its upload of a large array.
struct UploadProgress {
  struct Chunk {
    Version version = 0;               // 0 unless its last put was acknowledged.
    std::optional<uint32_t> checksum;  // Once it has been sent.
    std::optional<SecretHash> hash;    // Taken when the call that stored it fails.
  };

  std::string array;
  uint64_t upload = 0;
  std::vector<Chunk> chunks;
  uint64_t forgotten_writes = 0;  // The client's, when the upload began.
};

// The uploads that this process has left open, so that a repeated put goes on with them. One that
// is forgotten here is freed by an UploadSweep. Thread-safe.
class UnfinishedUploads {
 public:
  void add(UploadProgress progress) {
    const std::scoped_lock lock(mutex_);
    uploads_.push_back(std::move(progress));
    if (uploads_.size() > kMostKept) uploads_.pop_front();
  }

  // No two calls get the same one.
  std::optional<UploadProgress> take(const std::string& array) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(uploads_, array, &UploadProgress::array);
    if (found == uploads_.end()) return std::nullopt;
    UploadProgress progress = std::move(*found);
    uploads_.erase(found);
    return progress;
  }

  std::deque<UploadProgress> take_all() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(uploads_, {});
  }

 private:
  static constexpr size_t kMostKept = 256;

  std::mutex mutex_;
  std::deque<UploadProgress> uploads_;  // Oldest first.
};

}  // namespace holdfast::core
