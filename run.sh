#!/usr/bin/env bash
# Installs what is missing, builds into build/, and runs the demo or the tests.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"

usage="usage: ./run.sh [demo [OPTION...] | test [CTEST OPTION...] | build]"
action=${1:-demo}
shift || true
case $action in
  demo | build) lists=(packaging/build-packages.txt) ;;
  test) lists=(packaging/build-packages.txt packaging/test-packages.txt) ;;
  -h | --help) echo "$usage" && exit 0 ;;
  *) echo "$usage" >&2 && exit 2 ;;
esac
packaging/install-packages "${lists[@]}"

# The demo needs no test programs, and they take longer to compile than all the rest.
if [[ $action == test ]]; then
  cmake --preset release -DHOLDFAST_TESTS=ON --log-level=WARNING
elif [[ ! -f build/CMakeCache.txt ]]; then
  cmake --preset release -DHOLDFAST_TESTS=OFF --log-level=WARNING
fi
cmake --build build

case $action in
  demo) exec build/bin/holdfast demo "$@" ;;
  test) exec ctest --preset release --parallel "$(nproc)" "$@" ;;
esac
