#include <cstring>

#include "base/checksum.h"
#include "wire/frame.h"

namespace holdfast::core {
namespace {

// Frames share a piece up to this size, so a long queue is freed as it drains.
constexpr size_t kPieceBytes = size_t{32} << 10;
constexpr size_t kIdleBytes = 512;
constexpr size_t kIdlePieces = 4;

}  // namespace

std::span<char> FrameWriter::begin_frame(size_t body_bytes) {
  if (pieces_.empty() || pieces_.back().attachment.large() || pieces_.back().is_ahead ||
      pieces_.back().frames.size() >= kPieceBytes) {
    pieces_.emplace_back();
  }
  std::string& frames = pieces_.back().frames;
  const size_t start = frames.size() + sizeof(FrameHeader);
  frames.resize(start + body_bytes);
  return {frames.data() + start, body_bytes};
}

void FrameWriter::end_frame(std::span<char> body, std::vector<Value>& attachments) {
  const FrameHeader header{static_cast<uint32_t>(body.size()),
                           checksum_of({body.data(), body.size()})};
  std::memcpy(body.data() - sizeof header, &header, sizeof header);
  queued_bytes_ += sizeof header + body.size();
  for (Value& value : attachments) {
    queued_bytes_ += value.bytes().size();
    pieces_.push_back({{}, std::move(value)});
  }
}

// Nothing may come between a frame and its attachments.
void FrameWriter::insert_ahead(FrameWriter&& other) {
  const auto unbegun = pieces_.begin() + static_cast<ptrdiff_t>(first_ + (offset_ > 0 ? 1 : 0));
  const auto place = std::find_if(unbegun, pieces_.end(), [](const Piece& piece) {
    return !piece.is_ahead && !piece.attachment.large();
  });
  for (Piece& piece : other.pieces_) piece.is_ahead = true;
  pieces_.insert(place, std::make_move_iterator(other.pieces_.begin()),
                 std::make_move_iterator(other.pieces_.end()));
  queued_bytes_ += other.queued_bytes_;
}

size_t FrameWriter::gather(std::span<iovec> pieces) const {
  if (empty()) return 0;
  const size_t count = std::min(pieces.size(), pieces_.size() - first_);
  for (size_t index = 0; index < count; ++index) {
    const std::string_view bytes = pieces_[first_ + index].bytes().substr(index == 0 ? offset_ : 0);
    pieces[index] = {const_cast<char*>(bytes.data()), bytes.size()};
  }
  return count;
}

void FrameWriter::consume(size_t sent_bytes) {
  if (sent_bytes == 0) return;
  queued_bytes_ -= sent_bytes;
  if (empty()) {
    first_ = offset_ = 0;
    // A small buffer stays, so that a link with light traffic does not allocate for each frame.
    if (pieces_.size() == 1 && pieces_.capacity() <= kIdlePieces &&
        !pieces_[0].attachment.large() && pieces_[0].frames.capacity() <= kIdleBytes) {
      pieces_[0].frames.clear();
      pieces_[0].is_ahead = false;
    } else {
      pieces_ = std::vector<Piece>();
    }
    return;
  }
  offset_ += sent_bytes;
  while (offset_ >= pieces_[first_].bytes().size()) {
    const Piece sent = std::move(pieces_[first_++]);
    offset_ -= sent.bytes().size();
  }
  if (first_ > pieces_.size() / 2) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<ptrdiff_t>(first_));
    first_ = 0;
  }
}

}  // namespace holdfast::core
