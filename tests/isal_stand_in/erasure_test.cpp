// The codec's tests again, linked with what the static library has in place of ISA-L.
#include "tests/base/erasure_test.cpp"  // NOLINT(bugprone-suspicious-include)
