#include "node/runtime/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <string_view>

#include "base/errors.h"

namespace holdfast::core {
namespace {

constexpr std::array<uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

bool named_like(const std::string& name, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

auto preference(const Interface& interface) {
  return std::tuple(is_loopback(interface.address),
                    named_like(interface.name, {"docker", "virbr", "br-", "cni", "usb"}),
                    !is_ipv4(interface.address), !interface.is_fast(), !interface.up);
}

bool is_link_local(const Address& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

[[noreturn]] void reject_setting(const std::string& setting) {
  throw StartError(
      fmt::format("HOLDFAST_ADDRESS is {:?}, which is not an address, a known host name or an "
                  "interface that is up on {}; unset it, or choose from {}",
                  setting, host_name(), interfaces_text(host_interfaces())));
}

// Prefers an address that other hosts can reach.
std::optional<Address> resolve_host(const std::string& name, const char* port) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(name.c_str(), port, &hints, &first) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    const Address address = address_of(entry->ai_addr);
    if (!is_loopback(address) && !is_link_local(address)) return address;
  }
  return address_of(first->ai_addr);
}

}  // namespace

SocketAddress::SocketAddress(const Address& address) {
  if (is_ipv4(address)) {
    sockaddr_in four{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&four.sin_addr, &address.ip[kMappedPrefix.size()], sizeof four.sin_addr);
    length = sizeof four;
    std::memcpy(&storage, &four, length);
  } else {
    sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&six.sin6_addr, address.ip.data(), sizeof six.sin6_addr);
    length = sizeof six;
    std::memcpy(&storage, &six, length);
  }
}

Address address_of(const sockaddr* address) {
  Address result;
  if (address->sa_family == AF_INET) {
    sockaddr_in four{};
    std::memcpy(&four, address, sizeof four);
    std::ranges::copy(kMappedPrefix, result.ip.begin());
    std::memcpy(&result.ip[kMappedPrefix.size()], &four.sin_addr, sizeof four.sin_addr);
    result.port = ntohs(four.sin_port);
  } else if (address->sa_family == AF_INET6) {
    sockaddr_in6 six{};
    std::memcpy(&six, address, sizeof six);
    std::memcpy(result.ip.data(), &six.sin6_addr, sizeof six.sin6_addr);
    result.port = ntohs(six.sin6_port);
  }
  return result;
}

std::optional<Address> parse_ip(const std::string& text) {
  Address address;
  if (inet_pton(AF_INET6, text.c_str(), address.ip.data()) == 1) return address;
  std::ranges::copy(kMappedPrefix, address.ip.begin());
  if (inet_pton(AF_INET, text.c_str(), &address.ip[kMappedPrefix.size()]) == 1) return address;
  return std::nullopt;
}

std::string ip_text(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const bool four = is_ipv4(address);
  inet_ntop(four ? AF_INET : AF_INET6, &address.ip[four ? kMappedPrefix.size() : 0], text.data(),
            text.size());
  return text.data();
}

std::string address_text(const Address& address) {
  if (is_ipv4(address)) return fmt::format("{}:{}", ip_text(address), address.port);
  return fmt::format("[{}]:{}", ip_text(address), address.port);
}

bool is_ipv4(const Address& address) {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), address.ip.begin());
}

bool is_loopback(const Address& address) {
  if (is_ipv4(address)) return address.ip[kMappedPrefix.size()] == IN_LOOPBACKNET;
  return std::memcmp(address.ip.data(), &in6addr_loopback, address.ip.size()) == 0;
}

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

bool Interface::subnet_has(const Address& other) const {
  if (!has_ip(mask)) return other.ip == address.ip;
  for (size_t index = 0; index < mask.ip.size(); ++index) {
    if (((address.ip[index] ^ other.ip[index]) & mask.ip[index]) != 0) return false;
  }
  return is_ipv4(address) == is_ipv4(other);
}

bool Interface::is_fast() const { return named_like(name, {"ib", "hsn", "opa"}); }

std::string Interface::text() const {
  return name.empty() ? ip_text(address) : fmt::format("{} ({})", name, ip_text(address));
}

std::vector<Interface> host_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<Interface> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_netmask == nullptr) continue;
    const Address address = address_of(entry->ifa_addr);
    if (!has_ip(address) || is_link_local(address)) continue;
    found.push_back({entry->ifa_name, address, address_of(entry->ifa_netmask),
                     (entry->ifa_flags & IFF_UP) != 0});
  }
  std::ranges::stable_sort(found, {}, preference);
  return found;
}

Interface interface_with(const Address& address, std::span<const Interface> interfaces) {
  const auto found = std::ranges::find(interfaces, address.ip,
                                       [](const Interface& each) { return each.address.ip; });
  return found != interfaces.end() ? *found : Interface{.address = {address.ip}};
}

std::string interfaces_text(std::span<const Interface> interfaces) {
  std::string list;
  for (const Interface& interface : interfaces) {
    if (interface.up) list += (list.empty() ? "" : ", ") + interface.text();
  }
  return list;
}

Address resolve_setting(const std::string& setting) {
  if (setting.empty() || setting == "0.0.0.0") return {};
  if (const auto address = parse_ip(setting == "localhost" ? "127.0.0.1" : setting))
    return *address;
  for (const Interface& interface : host_interfaces()) {
    if (interface.up && interface.name == setting) return interface.address;
  }
  const auto address = resolve_host(setting, nullptr);
  if (!address) reject_setting(setting);
  return is_loopback(*address) || is_link_local(*address) ? Address{} : *address;
}

Address resolve_rendezvous(const std::string& setting) {
  const size_t colon = setting.rfind(':');
  std::string host = setting.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string port = setting.substr(colon + 1);
  const auto address = resolve_host(host, port.c_str());
  if (address && address->port != 0 && std::to_string(address->port) == port) return *address;
  throw StartError(fmt::format(
      "HOLDFAST_RENDEZVOUS is {:?}; give rank 0's host and a free port, as in nid001:9000",
      setting));
}

}  // namespace holdfast::core
