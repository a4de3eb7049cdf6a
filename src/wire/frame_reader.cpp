#include <cstring>

#include "base/checksum.h"
#include "wire/frame.h"

namespace holdfast::core {
namespace {

FrameHeader header_of(std::string_view frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  return header;
}

// The length of header and body, as far as `start` reveals it.
size_t known_length(std::string_view start) {
  if (start.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  return sizeof(FrameHeader) + header_of(start).body_bytes;
}

std::string_view take(std::string_view& bytes, size_t most) {
  const std::string_view taken = bytes.substr(0, most);
  bytes.remove_prefix(taken.size());
  return taken;
}

}  // namespace

struct FrameSplitter::Filling {
  std::vector<Value> values;
  size_t index = 0;
  size_t filled = 0;
  RunningHash hash;

  [[nodiscard]] bool skips() const { return values[index].is_refused(); }
  std::span<char> room() { return values[index].writable().subspan(filled); }
};

FrameSplitter::FrameSplitter(size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}
FrameSplitter::FrameSplitter(FrameSplitter&&) noexcept = default;
FrameSplitter& FrameSplitter::operator=(FrameSplitter&&) noexcept = default;
FrameSplitter::~FrameSplitter() = default;

std::span<char> FrameSplitter::next_buffer(std::span<char> scratch) {
  if (!filling_ || broken_ || filling_->skips()) return scratch;
  const std::span<char> room = filling_->room();
  return room.first(std::min(room.size(), kCacheStepBytes));
}

bool FrameSplitter::received(std::string_view bytes, Decode decode,
                             absl::FunctionRef<void()> deliver) {
  while (!broken_ && !bytes.empty()) {
    broken_ = !(filling_ ? take_attachment(bytes) : take_body(bytes, decode));
    if (!broken_ && !mid_frame()) deliver();
  }
  return !broken_;
}

bool FrameSplitter::take_body(std::string_view& bytes, Decode decode) {
  if (leftover_.empty() && known_length(bytes) <= bytes.size()) {
    return open(take(bytes, known_length(bytes)), decode);
  }
  leftover_ += take(bytes, known_length(leftover_) - leftover_.size());
  const size_t length = known_length(leftover_);
  if (leftover_.size() < length) return length - sizeof(FrameHeader) <= max_frame_bytes_;
  std::string frame;
  frame.swap(leftover_);
  return open(frame, decode);
}

bool FrameSplitter::open(std::string_view frame, Decode decode) {
  const std::string_view body = frame.substr(sizeof(FrameHeader));
  if (body.size() > max_frame_bytes_ || checksum_of(body) != header_of(frame).body_checksum) {
    return false;
  }
  std::vector<Value> attachments;
  Decoder decoder(body, attachments, max_frame_bytes_ - body.size());
  if (!decode(decoder, attachments)) return false;
  if (attachments.empty()) return true;
  filling_ = std::make_unique<Filling>();
  filling_->values = std::move(attachments);
  return true;
}

bool FrameSplitter::take_attachment(std::string_view& bytes) {
  Filling& filling = *filling_;
  const Value& value = filling.values[filling.index];
  const std::string_view taken = take(bytes, value.size() - filling.filled);
  if (!filling.skips()) {
    char* const room = filling.room().data();
    if (taken.data() != room) std::memcpy(room, taken.data(), taken.size());
    if (value.has_checksum()) filling.hash.add(taken);
  }
  filling.filled += taken.size();
  attached_bytes_ += taken.size();
  if (filling.filled < value.size()) return true;

  const auto checksum = static_cast<uint32_t>(filling.hash.result());
  if (!filling.skips() && value.has_checksum() && checksum != value.checksum()) return false;
  if (++filling.index == filling.values.size()) {
    filling_.reset();
  } else {
    filling.filled = 0;
    filling.hash.reset();
  }
  return true;
}

}  // namespace holdfast::core
