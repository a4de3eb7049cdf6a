#pragma once

#include <yaml.h>

#include <stdexcept>
#include <string>
#include <vector>

// Reads YAML by LibYAML. All functions throw YamlError.
namespace holdfast::core {

struct YamlError : std::runtime_error {
  YamlError(size_t at, const std::string& what) : std::runtime_error(what), line(at) {}
  size_t line;
};

// A value of a YamlDocument, which must outlive it. One that is missing or null is empty.
class YamlNode {
 public:
  YamlNode(yaml_document_t& document, int index);

  // What a mapping has under `key`, which must be of that kind.
  [[nodiscard]] YamlNode scalar(std::string_view key) const;
  [[nodiscard]] YamlNode mapping(std::string_view key) const;
  [[nodiscard]] std::vector<YamlNode> list(std::string_view key) const;

  [[nodiscard]] bool is_list() const { return is(YAML_SEQUENCE_NODE); }
  [[nodiscard]] std::vector<YamlNode> items() const;
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool is_true() const;
  [[nodiscard]] size_t line() const { return node_ != nullptr ? node_->start_mark.line + 1 : 1; }
  [[noreturn]] void refuse(const std::string& why) const { throw YamlError(line(), why); }

 private:
  [[nodiscard]] bool is(yaml_node_type_t type) const {
    return node_ != nullptr && node_->type == type;
  }
  [[nodiscard]] YamlNode at(std::string_view key, yaml_node_type_t type, const char* kind) const;

  yaml_document_t* document_;
  const yaml_node_t* node_;
};

// The one document of a text.
class YamlDocument {
 public:
  explicit YamlDocument(const std::string& text);
  YamlDocument(const YamlDocument&) = delete;
  YamlDocument& operator=(const YamlDocument&) = delete;
  ~YamlDocument() { yaml_document_delete(&document_); }

  YamlNode root() { return {document_, 1}; }

 private:
  yaml_document_t document_{};
};

}  // namespace holdfast::core
