#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace holdfast::core {

// From this size on a value travels on the bulk lane, and is shared instead of copied.
inline constexpr size_t kLargeValueBytes = size_t{32} << 10;
// A value up to this size is written whole, in the log. A larger one is a block, which is pulled.
inline constexpr size_t kMostLoggedBytes = size_t{128} << 10;
inline constexpr size_t kMostHeadBytes = 2048;

// Immutable bytes with their end-to-end checksum. Copies share the bytes, across threads too.
class Value {
 public:
  Value() = default;
  Value(const Value& other) noexcept;
  Value(Value&& other) noexcept;
  Value& operator=(Value other) noexcept;
  ~Value();

  // Copies the bytes, and `tail` after them, and computes their checksum.
  // `between_steps` is called after each few hundred KiB.
  static Value copy_of(std::string_view bytes, std::string_view tail = "",
                       void (*between_steps)() = nullptr);
  // Has `write` fill `size` bytes in place, and computes their checksum.
  static Value written_by(size_t size, absl::FunctionRef<void(char*)> write);
  // Room for bytes whose checksum is known. Fill writable() before sharing the value.
  static Value uninitialized(size_t size, uint32_t checksum);
  // The same for a value that keeps only `kept` bytes; see hollow.
  static Value uninitialized(size_t size, uint32_t checksum, size_t kept);
  // Counts as `size` bytes but keeps only `head`, which bytes() returns. It lets a model of a job
  // move terabytes. Such a value cannot be encoded.
  static Value hollow(std::string_view head, size_t size);
  // Stands for `size` bytes that the system had no memory for. It is never stored or sent.
  static Value refused(size_t size);
  // What `make` returns, which has `size` bytes, or else a refused value.
  static Value or_refused(size_t size, absl::FunctionRef<Value()> make);

  // Shares some of the bytes. It has no checksum, as that of the whole covers them.
  [[nodiscard]] Value slice(size_t offset, size_t size) const;
  // This value, or a copy if it is a slice, so that storing it keeps no other bytes alive.
  [[nodiscard]] Value compact() const;

  // A forked child cannot use the store, but would keep each old value alive once the parent has
  // replaced it. So it drops the bytes of large values that were stored and never lent to the user.
  void note_stored() const;
  void note_lent() const;
  [[nodiscard]] bool was_stored() const;
  void note_offered() const;  // To another process, which may so have pieces of it.
  [[nodiscard]] bool was_offered() const;
  [[nodiscard]] bool is_shared() const;  // Another copy or a slice of it exists.
  // A socket may still read the pages of this large value after it has been freed.
  void never_reuse_pages() const;

  [[nodiscard]] std::span<char> writable();
  [[nodiscard]] std::string_view bytes() const;
  [[nodiscard]] size_t size() const;
  [[nodiscard]] uint32_t checksum() const;
  // Names a large value's bytes: see base/digest.h. 0 if it is not known.
  // A hollow value has only the checksum, and only if it has been set.
  [[nodiscard]] uint64_t digest() const;
  void set_digest(uint64_t digest);  // And so the checksum. Call it before sharing the value.
  [[nodiscard]] bool has_checksum() const { return checksum() != 0; }
  [[nodiscard]] bool intact() const;
  // Gives a block whose bytes are known to be right a checksum for each small piece.
  void sum_pieces() const;
  // Like intact(), for the bytes from `begin` to `end`. After sum_pieces it reads only the pieces
  // of them whose own begin and end `matters` accepts.
  [[nodiscard]] bool intact(size_t begin, size_t end,
                            absl::FunctionRef<bool(size_t, size_t)> matters) const;
  [[nodiscard]] bool is_refused() const;
  // A head stands for a coded block; see wire/head.h. Mark it before sharing it.
  void mark_as_head();
  [[nodiscard]] bool is_head() const;
  [[nodiscard]] bool large() const { return size() >= kLargeValueBytes; }
  [[nodiscard]] bool is_block() const { return size() > kMostLoggedBytes; }

 private:
  struct Block;
  Block* block_ = nullptr;
};

// The bytes that sending the value copies.
inline size_t inline_size(const Value& value) { return value.large() ? 0 : value.size(); }

}  // namespace holdfast::core
