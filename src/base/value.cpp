#include "base/value.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <new>
#include <utility>

#include "base/block_pool.h"
#include "base/checksum.h"
#include "base/digest.h"
#include "base/memory_reserve.h"

namespace holdfast::core {
namespace {

constexpr size_t kSummedPieceBytes = size_t{8} << 10;

constexpr size_t summed_pieces_in(size_t bytes) {
  return bytes > kMostLoggedBytes ? (bytes + kSummedPieceBytes - 1) / kSummedPieceBytes : 0;
}

uint32_t sum_of_piece(std::string_view bytes, size_t piece) {
  return checksum_of(bytes.substr(piece * kSummedPieceBytes, kSummedPieceBytes));
}

// Follows the block of a large value. Those that are stored form a ring, which a forked child
// walks.
struct StoredLink {
  std::span<char> bytes;
  uint64_t digest = 0;
  StoredLink* previous = nullptr;
  StoredLink* next = nullptr;
  std::atomic<bool> is_stored = false;
  std::atomic<bool> is_lent = false;
  std::atomic<bool> is_offered = false;
  std::atomic<bool> may_reuse_pages = true;
  std::once_flag summing;
  std::atomic<bool> has_sums = false;

  uint32_t* sums() { return reinterpret_cast<uint32_t*>(this + 1); }  // Of a block's pieces.
};

class StoredValues {
 public:
  static StoredValues& all() {
    static StoredValues values;  // It has no destructor to run, so values may outlive main.
    [[maybe_unused]] static const int registered =
        pthread_atfork([] { values.mutex_.lock(); }, [] { values.mutex_.unlock(); },
                       [] { values.drop_in_child(); });
    return values;
  }

  void add(StoredLink& link) {
    const std::scoped_lock lock(mutex_);
    link.previous = &ring_;
    link.next = std::exchange(ring_.next, &link);
    link.next->previous = &link;
  }

  void remove(StoredLink& link) {
    const std::scoped_lock lock(mutex_);
    link.previous->next = link.next;
    link.next->previous = link.previous;
  }

 private:
  void drop_in_child() {
    for (const StoredLink* link = ring_.next; link != &ring_; link = link->next) {
      if (!link->is_lent) BlockPool::discard(link->bytes.data(), link->bytes.size());
    }
    mutex_.unlock();
  }

  std::mutex mutex_;
  StoredLink ring_{.previous = &ring_, .next = &ring_};
};

}  // namespace

// Small bytes follow the block. Large ones lie apart, so that a power of two packs exactly.
struct Value::Block {
  enum class Kind : uint8_t { kOwner, kHollowWithDigest, kSlice, kRefused, kHead };

  std::atomic<uint32_t> owners;
  uint32_t checksum;
  size_t size;
  uint32_t kept;  // Less than `size` in a hollow value.
  Kind kind;
  char* data;

  // A slice is followed by the value that owns its bytes.
  Value* whole() { return reinterpret_cast<Value*>(this + 1); }

  StoredLink* link() {
    const bool has_link = kind == Kind::kOwner && kept >= kLargeValueBytes;
    return has_link ? reinterpret_cast<StoredLink*>(this + 1) : nullptr;
  }

  StoredLink* owner_link() {
    Block* block = this;
    while (block->kind == Kind::kSlice && block->whole()->block_ != nullptr) {
      block = block->whole()->block_;
    }
    return block->link();
  }

  static BlockPool& pool() { return BlockPool::shared(BlockPool::Use::kDense); }

  static Value make(size_t size, size_t kept, uint32_t checksum) {
    const bool apart = kept >= BlockPool::kLeastBlockBytes;
    const size_t rest =
        apart ? sizeof(StoredLink) + summed_pieces_in(kept) * sizeof(uint32_t) : kept;
    auto* memory = static_cast<char*>(::operator new(sizeof(Block) + rest));
    Value value;
    value.block_ = new (memory) Block{1, checksum, size, 0, Kind::kOwner, memory + sizeof(Block)};
    if (apart) value.block_->data = pool().allocate(kept);
    value.block_->kept = static_cast<uint32_t>(kept);
    if (void* link = value.block_->link()) new (link) StoredLink{value.writable()};
    return value;
  }
};

Value::Value(const Value& other) noexcept : block_(other.block_) {
  if (block_ != nullptr) block_->owners.fetch_add(1, std::memory_order_relaxed);
}

Value::Value(Value&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}

Value& Value::operator=(Value other) noexcept {
  std::swap(block_, other.block_);
  return *this;
}

Value::~Value() {
  if (block_ == nullptr || block_->owners.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (block_->kind == Block::Kind::kSlice) {
    std::destroy_at(block_->whole());
  } else if (block_->kept >= BlockPool::kLeastBlockBytes) {
    StoredLink* link = block_->link();
    if (link != nullptr && link->is_stored) StoredValues::all().remove(*link);
    // Pages that a socket may still read, and that cannot be replaced, are never handed out again.
    if (link == nullptr || link->may_reuse_pages ||
        BlockPool::replace_pages(block_->data, block_->kept)) {
      Block::pool().free(block_->data, block_->kept);
    }
  }
  ::operator delete(block_);
}

Value Value::copy_of(std::string_view bytes, std::string_view tail, void (*between_steps)()) {
  if (bytes.size() <= kCacheStepBytes) {
    return written_by(bytes.size() + tail.size(), [&](char* out) {
      tail.copy(out + bytes.copy(out, bytes.size()), tail.size());
    });
  }
  Value value = uninitialized(bytes.size() + tail.size(), 0);
  RunningHash hash;
  // Hash the copy, as another thread may be changing the source.
  const auto take = [&](std::string_view part, size_t offset) {
    char* const copy = value.block_->data + offset;
    hash.add({copy, part.copy(copy, part.size())});
  };
  for (size_t done = 0; done < bytes.size(); done += kCacheStepBytes) {
    if (done > 0 && between_steps != nullptr) between_steps();
    const std::string_view step = bytes.substr(done, kCacheStepBytes);
    take(step, done);
  }
  take(tail, bytes.size());
  value.set_digest(draw_digest(static_cast<uint32_t>(hash.result())));
  return value;
}

Value Value::written_by(size_t size, absl::FunctionRef<void(char*)> write) {
  Value value = uninitialized(size, 0);
  if (size == 0) return value;
  write(value.block_->data);
  const uint32_t checksum = checksum_of(value.bytes());
  value.set_digest(value.large() ? draw_digest(checksum) : checksum);
  return value;
}

Value Value::uninitialized(size_t size, uint32_t checksum) {
  return size == 0 && checksum == 0 ? Value() : Block::make(size, size, checksum);
}

Value Value::uninitialized(size_t size, uint32_t checksum, size_t kept) {
  return Block::make(size, kept, checksum);
}

Value Value::slice(size_t offset, size_t size) const {
  const std::string_view part = bytes().substr(std::min(offset, bytes().size()), size);
  Value value;
  value.block_ =
      new (::operator new(sizeof(Block) + sizeof(Value))) Block{1,
                                                                0,
                                                                size,
                                                                static_cast<uint32_t>(part.size()),
                                                                Block::Kind::kSlice,
                                                                const_cast<char*>(part.data())};
  std::construct_at(value.block_->whole(), *this);
  return value;
}

Value Value::compact() const {
  const bool is_slice = block_ != nullptr && block_->kind == Block::Kind::kSlice;
  return is_slice ? hollow(bytes(), size()) : *this;
}

Value Value::hollow(std::string_view head, size_t size) {
  if (size <= head.size()) return copy_of(head);
  Value value = Block::make(size, head.size(), checksum_of(head));
  head.copy(value.block_->data, head.size());
  return value;
}

Value Value::refused(size_t size) {
  Value value = hollow({}, size);
  if (size > 0) value.block_->kind = Block::Kind::kRefused;
  return value;
}

Value Value::or_refused(size_t size, absl::FunctionRef<Value()> make) {
  try {
    const ReserveAccess access(Need::kOptional);
    return make();
  } catch (const std::bad_alloc&) {
    return refused(size);
  }
}

void Value::note_stored() const {
  StoredLink* link = block_ != nullptr ? block_->link() : nullptr;
  if (link != nullptr && !link->is_stored.exchange(true)) StoredValues::all().add(*link);
}

bool Value::was_stored() const {
  const StoredLink* link = block_ != nullptr ? block_->link() : nullptr;
  return link != nullptr && link->is_stored;
}

void Value::note_offered() const {
  if (StoredLink* link = block_ != nullptr ? block_->owner_link() : nullptr)
    link->is_offered = true;
}

bool Value::was_offered() const {
  const StoredLink* link = block_ != nullptr ? block_->link() : nullptr;
  return link != nullptr && link->is_offered;
}

bool Value::is_shared() const {
  return block_ != nullptr && block_->owners.load(std::memory_order_relaxed) > 1;
}

void Value::note_lent() const {
  if (StoredLink* link = block_ != nullptr ? block_->owner_link() : nullptr) link->is_lent = true;
}

void Value::never_reuse_pages() const {
  StoredLink* link = block_ != nullptr ? block_->owner_link() : nullptr;
  if (link != nullptr) link->may_reuse_pages = false;
}

std::span<char> Value::writable() {
  return block_ == nullptr ? std::span<char>() : std::span(block_->data, block_->kept);
}

std::string_view Value::bytes() const {
  return block_ == nullptr ? std::string_view("") : std::string_view(block_->data, block_->kept);
}

size_t Value::size() const { return block_ == nullptr ? 0 : block_->size; }
uint32_t Value::checksum() const { return block_ == nullptr ? 0 : block_->checksum; }
uint64_t Value::digest() const {
  if (block_ == nullptr) return 0;
  if (block_->kind == Block::Kind::kHollowWithDigest) return checksum();
  const StoredLink* link = block_->link();
  return link != nullptr ? link->digest : 0;
}

void Value::set_digest(uint64_t digest) {
  block_->checksum = static_cast<uint32_t>(digest);
  if (StoredLink* link = block_->link()) link->digest = digest;
  if (large() && block_->kept < kLargeValueBytes) block_->kind = Block::Kind::kHollowWithDigest;
}

bool Value::is_refused() const {
  return block_ != nullptr && block_->kind == Block::Kind::kRefused;
}
void Value::mark_as_head() { block_->kind = Block::Kind::kHead; }
bool Value::is_head() const { return block_ != nullptr && block_->kind == Block::Kind::kHead; }
bool Value::intact() const { return !has_checksum() || checksum_of(bytes()) == checksum(); }

void Value::sum_pieces() const {
  const size_t pieces = summed_pieces_in(bytes().size());
  StoredLink* link = pieces > 0 ? block_->link() : nullptr;
  if (link == nullptr) return;
  std::call_once(link->summing, [&] {
    for (size_t piece = 0; piece < pieces; ++piece)
      link->sums()[piece] = sum_of_piece(bytes(), piece);
    link->has_sums = true;
  });
}

bool Value::intact(size_t begin, size_t end,
                   absl::FunctionRef<bool(size_t, size_t)> matters) const {
  StoredLink* link = block_ != nullptr ? block_->link() : nullptr;
  if (link == nullptr || !link->has_sums) return intact();
  // The stride doubles over pieces that do not matter, so a small excerpt takes few steps.
  for (size_t stride = 1; begin < end;) {
    const size_t piece = begin / kSummedPieceBytes;
    const size_t next = std::min((piece + stride) * kSummedPieceBytes, end);
    if (!matters(begin, next)) {
      stride *= 2;
    } else if (std::exchange(stride, 1) > 1) {
      continue;
    } else if (sum_of_piece(bytes(), piece) != link->sums()[piece]) {
      return false;
    }
    begin = next;
  }
  return true;
}

}  // namespace holdfast::core
