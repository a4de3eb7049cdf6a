#pragma once

#include <map>

#include "node/guest/guest_link.h"
#include "wire/answer_part.h"

// A guest pulls a large answer from its gateway while that is still pulling it from the job, so the
// two transfers take little longer than one. The parts count only if the call's outcome says so.
namespace holdfast::core {

// At the gateway: the parts that it has offered for one call.
class OfferedParts {
 public:
  // A small block arrives in a piece or two, so there is little to overlap.
  static bool is_worth_offering(const AnswerPart& part);

  [[nodiscard]] bool has_begun() const { return size_ > 0; }
  // Lets the guest pull what has arrived. Returns a handle for the guest if the part is new.
  std::optional<BlockHandle> advance(GuestLink& link, const AnswerPart& part);
  // Takes back the parts that are unfinished. Returns whether the others make up `answer`.
  bool finish(GuestLink& link, const Value& answer);

 private:
  struct Offered {
    BlockId block;
    Value filling;  // No bytes once all have arrived.
  };

  uint32_t size_ = 0;
  uint64_t digest_ = 0;
  size_t part_size_ = 0;
  uint64_t finished_bytes_ = 0;
  std::map<uint32_t, Offered> parts_;  // By offset.
};

// At the guest: the answer that those parts are put together in.
class JoinedParts {
 public:
  explicit JoinedParts(uint32_t size) : size_(size) {}

  // Where a part can be received in place; else no bytes.
  Value place_for(uint32_t offset, uint32_t bytes);
  void add(uint32_t offset, const Value& part);  // A refused part has failed to arrive.

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] bool has_failed() const { return whole_.is_refused(); }
  [[nodiscard]] bool has_ended() const { return has_failed() || arrived_bytes_ >= size_; }
  // Once it has ended. The value is refused if it has failed.
  Value take(uint64_t digest);

 private:
  bool allocate();

  uint32_t size_;
  uint64_t arrived_bytes_ = 0;
  Value whole_;
};

}  // namespace holdfast::core
