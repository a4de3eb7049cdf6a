#include "client/config/topology/yaml_document.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace holdfast::core {
namespace {

// LibYAML's time grows with the square of the depth.
constexpr size_t kMostYamlDepth = 64;

bool is_word_of(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::count(words, text) > 0;
}

struct YamlParser : yaml_parser_t {
  explicit YamlParser(const std::string& text) : yaml_parser_t{} {
    if (yaml_parser_initialize(this) == 0) throw std::bad_alloc();
    yaml_parser_set_input_string(this, reinterpret_cast<const yaml_char_t*>(text.data()),
                                 text.size());
  }
  YamlParser(const YamlParser&) = delete;
  YamlParser& operator=(const YamlParser&) = delete;
  ~YamlParser() { yaml_parser_delete(this); }

  void check(int result) const {
    if (result != 0) return;
    if (error == YAML_MEMORY_ERROR) throw std::bad_alloc();
    throw YamlError(problem_mark.line + 1, problem);
  }
};

void check_yaml_outline(const std::string& text) {
  YamlParser parser(text);
  size_t depth = 0;
  size_t roots = 0;
  for (yaml_event_type_t type{}; type != YAML_STREAM_END_EVENT;) {
    yaml_event_t event;
    parser.check(yaml_parser_parse(&parser, &event));
    type = event.type;
    const size_t line = event.start_mark.line + 1;
    yaml_event_delete(&event);
    if (type == YAML_SEQUENCE_END_EVENT || type == YAML_MAPPING_END_EVENT) --depth;
    if (type != YAML_SEQUENCE_START_EVENT && type != YAML_MAPPING_START_EVENT) continue;
    if (depth == 0 && ++roots > 1) throw YamlError(line, "the file has a second document");
    if (++depth > kMostYamlDepth) throw YamlError(line, "it is nested too deeply");
  }
}

}  // namespace

YamlDocument::YamlDocument(const std::string& text) {
  check_yaml_outline(text);
  YamlParser parser(text);
  parser.check(yaml_parser_load(&parser, &document_));
}

YamlNode::YamlNode(yaml_document_t& document, int index)
    : document_(&document), node_(yaml_document_get_node(&document, index)) {
  if (is(YAML_SCALAR_NODE) && node_->data.scalar.style == YAML_PLAIN_SCALAR_STYLE &&
      is_word_of(text(), {"", "~", "null", "Null", "NULL"})) {
    node_ = nullptr;
  }
}

YamlNode YamlNode::at(std::string_view key, yaml_node_type_t type, const char* kind) const {
  if (node_ == nullptr) return *this;
  if (!is(YAML_MAPPING_NODE)) refuse(fmt::format("expected a key such as {}", key));
  int found = 0;
  const auto& pairs = node_->data.mapping.pairs;
  for (const yaml_node_pair_t& pair : std::span(pairs.start, pairs.top)) {
    const YamlNode name(*document_, pair.key);
    if (name.text() != key) continue;
    if (found != 0) name.refuse(fmt::format("{} is given twice", key));
    found = pair.value;
  }
  const YamlNode value(*document_, found);
  if (value.node_ != nullptr && !value.is(type))
    value.refuse(fmt::format("{} must be {}", key, kind));
  return value;
}

YamlNode YamlNode::scalar(std::string_view key) const {
  return at(key, YAML_SCALAR_NODE, "one value");
}

YamlNode YamlNode::mapping(std::string_view key) const {
  return at(key, YAML_MAPPING_NODE, "a mapping");
}

std::vector<YamlNode> YamlNode::list(std::string_view key) const {
  return at(key, YAML_SEQUENCE_NODE, "a list").items();
}

std::vector<YamlNode> YamlNode::items() const {
  std::vector<YamlNode> nodes;
  if (!is_list()) return nodes;
  const auto& indexes = node_->data.sequence.items;
  for (const int index : std::span(indexes.start, indexes.top))
    nodes.emplace_back(*document_, index);
  return nodes;
}

std::string YamlNode::text() const {
  if (!is(YAML_SCALAR_NODE)) return {};
  return {reinterpret_cast<const char*>(node_->data.scalar.value), node_->data.scalar.length};
}

bool YamlNode::is_true() const {
  const std::string word = absl::AsciiStrToLower(text());
  if (is_word_of(word, {"true", "yes", "y", "on"})) return true;
  if (!is_word_of(word, {"false", "no", "n", "off", ""})) refuse("expected true or false");
  return false;
}

}  // namespace holdfast::core
