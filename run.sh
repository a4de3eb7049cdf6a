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

# The demo needs no tests or benchmarks, and they take longer to compile than all the rest.
options=()
[[ -f build/CMakeCache.txt ]] || options+=(-G Ninja -DHOLDFAST_TESTS=OFF -DHOLDFAST_BENCHMARKS=OFF)
[[ $action != build ]] || options+=(-DHOLDFAST_BENCHMARKS=ON)
[[ $action != test ]] || options+=(-DHOLDFAST_TESTS=ON)
cmake -B build --log-level=WARNING "${options[@]}"
cmake --build build --parallel "$(packaging/count-compilers)"

case $action in
  demo) exec build/bin/holdfast demo "$@" ;;
  test) # Tests reserve half cores.
    exec ctest --test-dir build --output-on-failure --no-tests=error --timeout 600 \
      --parallel $((2 * $(nproc))) "$@" ;;
esac
