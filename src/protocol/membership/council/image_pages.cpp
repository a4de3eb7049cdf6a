#include "protocol/membership/council/image_pages.h"

#include "protocol/flow/timing.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kImageIsFresh = seconds(1);
constexpr Duration kImageIsKept = seconds(2);
constexpr size_t kMaxImages = 4;

}  // namespace

ImagePage ImageSource::first_page(Epoch after) {
  const View& view = *context_.view;
  if (!images_.empty()) {
    const auto& [epoch, image] = *images_.rbegin();
    const bool is_fresh =
        epoch > after && epoch.era == view.epoch().era && context_.now < image.made + kImageIsFresh;
    if (epoch == view.epoch() || is_fresh) return page(epoch, 0).value_or(ImagePage{});
  }
  if (images_.size() == kMaxImages) images_.erase(images_.begin());
  ViewImage image = view.image();
  image.sites.clear();
  images_[view.epoch()] = {encode(image), context_.now, context_.now};
  return page(view.epoch(), 0).value_or(ImagePage{});
}

std::optional<ImagePage> ImageSource::page(Epoch epoch, uint32_t offset) {
  const auto found = images_.find(epoch);
  if (found == images_.end() || offset >= found->second.bytes.size()) return std::nullopt;
  Image& image = found->second;
  image.read = context_.now;
  ImagePage page{epoch, static_cast<uint32_t>(image.bytes.size()), offset,
                 image.bytes.substr(offset, kViewPageBytes),
                 context_.view->state(context_.self.rank).address};
  if (page.total_bytes <= kViewPageBytes) images_.erase(found);
  return page;
}

Time ImageSource::tick() {
  std::erase_if(images_,
                [&](const auto& each) { return context_.now >= each.second.read + kImageIsKept; });
  Time next = kNever;
  for (const auto& [epoch, image] : images_) next = std::min(next, image.read + kImageIsKept);
  return next;
}

bool ImageReader::add(Member from, const ImagePage& page) {
  if (page.offset != bytes_.size() || page.bytes.empty()) return false;
  if (!is_reading()) {
    source_ = from;
    epoch_ = page.epoch;
    total_bytes_ = page.total_bytes;
  }
  if (from != source_ || page.epoch != epoch_) return false;
  bytes_ += page.bytes;
  return true;
}

std::optional<ViewImage> ImageReader::take() {
  std::optional<ViewImage> image = decode<ViewImage>(bytes_);
  if (image && image->epoch != epoch_) image.reset();
  stop();
  return image;
}

}  // namespace holdfast::core
