#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "testing/harness/history/history_file.h"

namespace holdfast::harness {
namespace {

using Json = nlohmann::ordered_json;

// Keys are any bytes, and JSON holds only text, so each byte stands for the code point of its
// number (Latin-1).
std::string escaped_bytes(std::string_view bytes) {
  std::string text;
  for (const unsigned char byte : bytes) {
    if (byte >= 0x80) text += static_cast<char>(0xc0 | (byte >> 6));
    text += static_cast<char>(byte < 0x80 ? byte : 0x80 | (byte & 0x3f));
  }
  return text;
}

std::string to_bytes(const Json& json) {
  const auto text = json.get<std::string>();
  std::string bytes;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto lead = static_cast<unsigned char>(text[i]);
    if (lead > 0xc3) throw std::runtime_error("a key has a character beyond U+00FF");
    bytes += static_cast<char>(lead < 0x80 ? lead : (lead << 6) | (text[++i] & 0x3f));
  }
  return bytes;
}

Json json_of(Time time) {
  return time == core::kNever ? Json() : Json(time.time_since_epoch().count());
}

Duration to_duration(const Json& json) {
  const auto microseconds = json.get<uint64_t>();
  if (microseconds >> 60 != 0) throw std::runtime_error("a time is out of range");
  return Duration(microseconds);
}

Time to_time(const Json& json) { return json.is_null() ? core::kNever : Time(to_duration(json)); }

Json json_of(Fingerprint value) { return {{"size", value.size}, {"bits", value.bits}}; }

Fingerprint fingerprint_at(const Json& line, const char* name) {
  if (!line.contains(name)) return {};
  return {line[name].at("bits").get<uint64_t>(), line[name].at("size").get<uint32_t>()};
}

template <class Enum>
Enum named(const Json& json, Enum last) {
  for (int number = 0; number <= static_cast<int>(last); ++number) {
    if (name_of(static_cast<Enum>(number)) == json.get<std::string>()) {
      return static_cast<Enum>(number);
    }
  }
  throw std::runtime_error(fmt::format("{} is no known call or status", json.dump()));
}

Json line_for(std::string_view op, core::Member client, Time begin, Time end) {
  return {{"op", op},
          {"rank", client.rank.value},
          {"incarnation", client.incarnation.value},
          {"begin_us", json_of(begin)},
          {"end_us", json_of(end)}};
}

Json line_for(const Record& record, std::string_view key) {
  const auto& [index, request, response] = record;
  Json line = line_for(name_of(request.op), request.client, request.begin, response.end);
  line["key"] = escaped_bytes(key);
  if (request.audit) line["audit"] = true;
  if (request.argument != 0) line["argument"] = request.argument;
  if (request.value.size != 0) line["wrote"] = json_of(request.value);
  if (request.timeout.count() != 0) line["timeout_us"] = request.timeout.count();
  line["status"] = name_of(response.status);
  if (response.version != 0) line["version"] = response.version;
  if (response.number != 0) line["number"] = response.number;
  if (response.value.size != 0) line["read"] = json_of(response.value);
  if (response.ticket != 0) line["ticket"] = response.ticket;
  return line;
}

void add_line(const Json& line, History& history) {
  const Time begin(to_duration(line.at("begin_us")));
  const Time end = to_time(line.at("end_us"));
  if (line.at("op") == "incident") {
    Incident incident{to_bytes(line.at("label")), {}, line.at("stopped").get<bool>(), begin, end};
    for (const Json& rank : line.at("victims")) incident.victims.push_back({rank.get<uint32_t>()});
    return history.incidents.push_back(std::move(incident));
  }
  const core::Member client{{line.at("rank").get<uint32_t>()}, {line.value("incarnation", 0U)}};
  if (line.at("op") == "scan") {
    Scan scan{client, to_bytes(line.at("prefix")), {}, begin, end};
    for (const Json& key : line.at("keys")) scan.keys.push_back(to_bytes(key));
    return history.scans.push_back(std::move(scan));
  }
  const size_t record = history.begin(to_bytes(line.at("key")),
                                      {.client = client,
                                       .op = named(line.at("op"), core::Op::kSettle),
                                       .audit = line.value("audit", false),
                                       .argument = line.value("argument", uint64_t{0}),
                                       .value = fingerprint_at(line, "wrote"),
                                       .timeout = to_duration(line.value("timeout_us", Json(0))),
                                       .begin = begin});
  if (end == core::kNever) return;
  history.records[record].response = {.status = named(line.at("status"), core::Status::kLast),
                                      .version = line.value("version", uint64_t{0}),
                                      .number = line.value("number", int64_t{0}),
                                      .value = fingerprint_at(line, "read"),
                                      .ticket = line.value("ticket", uint64_t{0}),
                                      .end = end};
}

}  // namespace

void write_json_lines(const History& history, std::ostream& out) {
  for (const Record& record : history.records) {
    out << line_for(record, history.key(record.key)) << '\n';
  }
  for (const Scan& scan : history.scans) {
    Json line = line_for("scan", scan.client, scan.begin, scan.end);
    line["prefix"] = escaped_bytes(scan.prefix);
    line["keys"] = Json::array();
    for (const std::string& key : scan.keys) line["keys"].push_back(escaped_bytes(key));
    out << line << '\n';
  }
  for (const Incident& incident : history.incidents) {
    Json line = {{"op", "incident"},
                 {"label", escaped_bytes(incident.label)},
                 {"begin_us", json_of(incident.begin)},
                 {"end_us", json_of(incident.end)},
                 {"stopped", incident.stopped},
                 {"victims", Json::array()}};
    for (const core::Rank rank : incident.victims) line["victims"].push_back(rank.value);
    out << line << '\n';
  }
}

void load_json_lines(const std::filesystem::path& file, History& history) {
  std::ifstream in(file);
  tools::checked(in ? 0 : -1, fmt::format("cannot open {:?}", file.string()));
  size_t number = 0;
  for (std::string line; std::getline(in, line);) {
    ++number;
    try {
      if (!line.empty()) add_line(Json::parse(line), history);
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("{:?}: line {}: {}", file.string(), number, error.what()));
    }
  }
}

}  // namespace holdfast::harness
