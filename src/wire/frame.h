#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wire/codec.h"

// Items on a byte stream. A frame is a header, an encoded body, and then the bytes of the body's
// large values in order, which neither side copies.
namespace holdfast::core {

struct FrameHeader {
  uint32_t body_bytes = 0;
  uint32_t body_checksum = 0;
};

// Room for a page of a range that ends in the largest value.
inline constexpr size_t kMaxFrameBytes = 2 * kMaxValueBytes;

// The frames that wait to be sent on one link. It holds under 1 KiB once drained.
class FrameWriter {
 public:
  // Returns false, and queues nothing, if the frame would exceed kMaxFrameBytes.
  template <class T>
  bool push(const T& item) {
    Measurer measurer;
    put(measurer, item);
    if (measurer.total > kMaxFrameBytes) return false;
    const std::span<char> body = begin_frame(measurer.total - measurer.large);
    std::vector<Value> attachments;
    Writer writer{body.data(), &attachments};
    put(writer, item);
    end_frame(body, attachments);
    return true;
  }

  // The same, but it passes the frames that were queued by push, unless their piece is under way.
  template <class T>
  bool push_ahead(const T& item) {
    FrameWriter alone;
    if (!alone.push(item)) return false;
    insert_ahead(std::move(alone));
    return true;
  }

  // Points `pieces` at the next bytes to send, and returns how many it used. They stay valid until
  // the next push or consume.
  size_t gather(std::span<iovec> pieces) const;
  // The large value that the piece at this index of `gather` is of, if any.
  [[nodiscard]] const Value& attachment(size_t index) const {
    return pieces_[first_ + index].attachment;
  }
  void consume(size_t sent_bytes);

  [[nodiscard]] size_t queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool empty() const { return queued_bytes_ == 0; }

 private:
  // Either encoded frames or one attachment.
  struct Piece {
    std::string frames;
    Value attachment;
    bool is_ahead = false;
    [[nodiscard]] std::string_view bytes() const {
      return attachment.large() ? attachment.bytes() : frames;
    }
  };

  std::span<char> begin_frame(size_t body_bytes);
  void insert_ahead(FrameWriter&& other);
  void end_frame(std::span<char> body, std::vector<Value>& attachments);

  std::vector<Piece> pieces_;
  size_t first_ = 0;   // The first piece with unsent bytes,
  size_t offset_ = 0;  // and how much of it has gone.
  size_t queued_bytes_ = 0;
};

// The part of FrameReader that does not depend on the item's type.
class FrameSplitter {
 public:
  explicit FrameSplitter(size_t max_frame_bytes);
  FrameSplitter(FrameSplitter&& other) noexcept;
  FrameSplitter& operator=(FrameSplitter&& other) noexcept;
  ~FrameSplitter();

  std::span<char> next_buffer(std::span<char> scratch);
  // It may replace the attachments that the decoder has listed.
  using Decode = absl::FunctionRef<bool(Decoder&, std::vector<Value>& attachments)>;
  bool received(std::string_view bytes, Decode decode, absl::FunctionRef<void()> deliver);
  [[nodiscard]] uint64_t attached_bytes() const { return attached_bytes_; }
  [[nodiscard]] bool mid_frame() const { return !leftover_.empty() || filling_ != nullptr; }

 private:
  struct Filling;

  bool take_body(std::string_view& bytes, Decode decode);
  bool take_attachment(std::string_view& bytes);
  bool open(std::string_view frame, Decode decode);

  size_t max_frame_bytes_;
  std::string leftover_;  // The start of a frame whose header or body is incomplete.
  std::unique_ptr<Filling> filling_;
  uint64_t attached_bytes_ = 0;
  bool broken_ = false;
};

// Turns one link's incoming bytes into items. Between frames it holds no buffer.
//
//   std::span<char> buffer = reader.next_buffer(scratch);
//   size_t count = recv(socket, buffer.data(), buffer.size(), 0);
//   if (!reader.received(buffer.first(count), [&](T&& item) { ... })) drop_link();
template <class T>
class FrameReader {
 public:
  explicit FrameReader(size_t max_frame_bytes = kMaxFrameBytes) : splitter_(max_frame_bytes) {}

  // Where to receive next: part of a large value, or else `scratch`, which links may share.
  std::span<char> next_buffer(std::span<char> scratch) { return splitter_.next_buffer(scratch); }

  // Takes the stream's next bytes, from next_buffer or anywhere else, and delivers each item that
  // they complete. Returns false, now and from then on, if the stream is malformed, too large or
  // fails a checksum. `deliver` must not destroy this reader or overwrite the bytes. A large value
  // that there is no memory for is read past, and delivered as a refused one.
  [[nodiscard]] bool received(std::span<const char> bytes, absl::FunctionRef<void(T&&)> deliver) {
    return received(bytes, deliver, [](T&, Value&) {});
  }

  // `place` sees an item with one large value before that is filled. It may put other room of the
  // same size in both.
  [[nodiscard]] bool received(std::span<const char> bytes, absl::FunctionRef<void(T&&)> deliver,
                              absl::FunctionRef<void(T&, Value&)> place) {
    return splitter_.received(
        {bytes.data(), bytes.size()},
        [&](Decoder& decoder, std::vector<Value>& attachments) {
          if (!decoder.read_all(item_.emplace())) return false;
          if (attachments.size() == 1) place(*item_, attachments.front());
          return true;
        },
        [&] {
          deliver(std::move(*item_));
          item_.reset();
        });
  }

  // How many of all the bytes so far were those of large values.
  [[nodiscard]] uint64_t attached_bytes() const { return splitter_.attached_bytes(); }
  [[nodiscard]] bool mid_frame() const { return splitter_.mid_frame(); }

 private:
  FrameSplitter splitter_;
  std::optional<T> item_;  // Decoded, and waiting for its attachments.
};

}  // namespace holdfast::core
