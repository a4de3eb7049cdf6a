#pragma once

#include <map>
#include <optional>

#include "protocol/membership/context.h"

namespace holdfast::core {

// What one message of a view's changes or image may hold, so that none holds up a heartbeat for
// long. An image of 16,000 ranks has about 50 pages.
inline constexpr size_t kViewPageBytes = size_t{16} << 10;

// Hands out images page by page. It keeps each for as long as it is being read, or a job that
// keeps changing would never let a reader finish.
class ImageSource {
 public:
  explicit ImageSource(const Context& context) : context_(context) {}

  // Of an image that is later than `after`, and at most a moment older than this rank's view.
  ImagePage first_page(Epoch after);
  // Nothing if the image is gone.
  std::optional<ImagePage> page(Epoch epoch, uint32_t offset);
  Time tick();

 private:
  struct Image {
    std::string bytes;
    Time made;
    Time read;
  };

  const Context& context_;
  std::map<Epoch, Image> images_;
};

// Puts together one image from one source.
class ImageReader {
 public:
  // False if the page neither continues the image that is being read nor can begin one.
  bool add(Member from, const ImagePage& page);
  void stop() { *this = {}; }

  [[nodiscard]] bool is_reading() const { return !bytes_.empty(); }
  [[nodiscard]] bool is_whole() const { return bytes_.size() >= total_bytes_; }
  [[nodiscard]] uint32_t offset() const { return static_cast<uint32_t>(bytes_.size()); }
  // Nothing if the bytes are no image of the view that they claimed to be.
  std::optional<ViewImage> take();

 private:
  Member source_;
  Epoch epoch_;
  uint32_t total_bytes_ = 0;
  std::string bytes_;
};

}  // namespace holdfast::core
