#pragma once

#include <filesystem>

#include "node/runtime/endpoint.h"
#include "wire/view_image.h"

// A resume takes the highest number. So a new snapshot's number is above every number that its
// series has had, also those of snapshots that have been moved away and may be put back.
//
// The claim keeps the highest, and each store takes it over from the one before. Where there is no
// claim, as in a detached series, the store's primaries remember it.
namespace holdfast::core {

class SeriesNumbers {
 public:
  SeriesNumbers(Endpoint& endpoint, const ViewImage& view, std::filesystem::path series)
      : endpoint_(endpoint), view_(view), series_(std::move(series)) {}

  [[nodiscard]] uint64_t next() const;  // Throws SnapshotError.
  // For a number that a program has chosen. Throws std::invalid_argument if it is too low.
  void refuse_if_passed(uint64_t number) const;
  // Throws std::invalid_argument if a snapshot has that number, however it is spelt.
  void refuse_if_taken(uint64_t number) const;
  void note(uint64_t number) const;  // It has been published.

 private:
  [[nodiscard]] uint64_t highest() const;

  Endpoint& endpoint_;
  const ViewImage& view_;
  std::filesystem::path series_;
};

}  // namespace holdfast::core
