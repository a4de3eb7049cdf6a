#pragma once

#include <cstring>

#include "base/checksum.h"
#include "wire/frame.h"
#include "wire/message.h"
#include "wire/stats.h"

// What must hold for any bytes at all. The fuzzer and the mutation test both check it.
namespace holdfast::core {

// Takes up to `most` queued bytes.
inline std::string drain(FrameWriter& writer, size_t most = SIZE_MAX) {
  std::string stream;
  std::array<iovec, 3> pieces{};
  while (!writer.empty() && stream.size() < most) {
    const size_t before = stream.size();
    for (const iovec& piece : std::span(pieces).first(writer.gather(pieces))) {
      stream.append(static_cast<char*>(piece.iov_base),
                    std::min(piece.iov_len, most - stream.size()));
    }
    writer.consume(stream.size() - before);
  }
  return stream;
}

// Feeds a reader as a socket would, at most `step` bytes at a time.
template <class T>
bool feed(FrameReader<T>& reader, std::string_view stream, size_t step, std::vector<T>& items) {
  std::string scratch(step, '\0');
  while (!stream.empty()) {
    const std::span<char> buffer = reader.next_buffer(scratch);
    const size_t count = stream.copy(buffer.data(), std::min(buffer.size(), step));
    stream.remove_prefix(count);
    if (!reader.received(buffer.first(count),
                         [&](T&& item) { items.push_back(std::move(item)); })) {
      return false;
    }
  }
  return true;
}

template <class... T>
bool accepts_only_exact_encodings(std::string_view input) {
  const auto exact = [&](const auto& item) { return !item || encode(*item) == input; };
  return (exact(decode<T>(input)) && ...);
}

// What is delivered is a prefix of the stream, wherever the stream is cut into pieces.
inline bool frames_hold(std::string_view stream) {
  const auto delivered = [&](size_t step) {
    FrameReader<Envelope> reader(4 * kLargeValueBytes);
    std::vector<Envelope> items;
    const bool good = feed(reader, stream, step, items);
    FrameWriter writer;
    for (const Envelope& item : items) writer.push(item);
    return std::pair(good, drain(writer));
  };
  const auto whole = delivered(stream.size());
  return stream.starts_with(whole.second) && whole == delivered(1 + stream.size() / 7);
}

inline bool wire_holds_for(std::string_view input) {
  if (!accepts_only_exact_encodings<Envelope, Call, Outcome, Page, ViewImage, Stats>(input)) {
    return false;
  }
  // Again with the first frame's checksum put right, or no changed body would reach the decoder.
  std::string resealed(input);
  if (FrameHeader header; input.size() >= sizeof header) {
    std::memcpy(&header, input.data(), sizeof header);
    header.body_checksum = checksum_of(input.substr(sizeof header, header.body_bytes));
    std::memcpy(resealed.data(), &header, sizeof header);
  }
  return frames_hold(input) && frames_hold(resealed);
}

}  // namespace holdfast::core
