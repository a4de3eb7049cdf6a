#pragma once

#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace holdfast::tools {

// Returns `result`, or throws std::system_error for errno if it is negative.
long checked(long result, const std::string& what);

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(long number = -1) : number_(static_cast<int>(number)) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

// These throw std::system_error. create_file refuses a file that exists.
Descriptor create_file(const std::filesystem::path& path);
void write_all(const Descriptor& file, std::string_view bytes);

std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view bytes);    // Replaces it.
void replace_file(const std::filesystem::path& path, std::string_view bytes);  // In one step.

// Gets past an NFS client's memory of a name that was missing. False after any failure.
bool exists_afresh(const std::filesystem::path& path);

// The user ID, without following a link. Nothing if there is no such file.
std::optional<uint32_t> owner_of(const std::filesystem::path& path);

// The files with one of these extensions, at any depth, sorted.
std::vector<std::filesystem::path> files_below(const std::filesystem::path& directory,
                                               std::initializer_list<std::string_view> extensions);

// A new private directory, which is removed with all that it holds.
class ScratchDirectory {
 public:
  ScratchDirectory();
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace holdfast::tools
