#include "wire/value.h"

#include <algorithm>
#include <atomic>
#include <new>
#include <utility>

#include "wire/checksum.h"

namespace holdfast::core {

struct Value::Block {
  std::atomic<uint32_t> owners;
  uint32_t checksum;
  size_t size;
  size_t kept;  // Less than `size` in a hollow value.
  char* data;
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
  ::operator delete(block_);
}

Value Value::copy_of(std::string_view bytes) {
  Value value = uninitialized(bytes.size(), checksum_of(bytes));
  std::ranges::copy(bytes, value.writable().begin());
  return value;
}

Value Value::written_by(size_t size, absl::FunctionRef<void(char*)> write) {
  Value value = uninitialized(size, 0);
  if (size == 0) return value;
  write(value.block_->data);
  value.block_->checksum = checksum_of(value.bytes());
  return value;
}

Value Value::uninitialized(size_t size, uint32_t checksum) {
  Value value;
  if (size == 0 && checksum == 0) return value;
  auto* memory = static_cast<char*>(::operator new(sizeof(Block) + size));
  value.block_ = new (memory) Block{1, checksum, size, size, memory + sizeof(Block)};
  return value;
}

Value Value::hollow(std::string_view head, size_t size) {
  if (size <= head.size()) return copy_of(head);
  auto* memory = static_cast<char*>(::operator new(sizeof(Block) + head.size()));
  Value value;
  value.block_ =
      new (memory) Block{1, checksum_of(head), size, head.size(), memory + sizeof(Block)};
  std::ranges::copy(head, value.block_->data);
  return value;
}

std::span<char> Value::writable() {
  return block_ == nullptr ? std::span<char>() : std::span(block_->data, block_->kept);
}

std::string_view Value::bytes() const {
  return block_ == nullptr ? std::string_view("") : std::string_view(block_->data, block_->kept);
}

size_t Value::size() const { return block_ == nullptr ? 0 : block_->size; }
uint32_t Value::checksum() const { return block_ == nullptr ? 0 : block_->checksum; }
bool Value::intact() const { return checksum_of(bytes()) == checksum(); }

}  // namespace holdfast::core
