#include "node/directory/launch_id.h"

#include <cstring>

#include "wire/codec.h"

namespace holdfast::core {

// The ID takes the place of the first 8 bytes, which leaves 192 bits that are secret.
Secret launch_secret(const Secret& meeting, LaunchId launch) {
  Secret secret = secret_from(encode(meeting) + encode(launch));
  std::memcpy(secret.data(), &launch.value, sizeof launch.value);
  return secret;
}

LaunchId launch_of(const Secret& secret) {
  LaunchId launch;
  std::memcpy(&launch.value, secret.data(), sizeof launch.value);
  return launch;
}

}  // namespace holdfast::core
