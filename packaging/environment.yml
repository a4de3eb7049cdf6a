# What building needs, from conda-forge, for machines without root or Debian. See docs/install.md.
name: holdfast
channels:
  - conda-forge
  - nodefaults
dependencies:
  - c-compiler
  - cxx-compiler
  - fortran-compiler
  - binutils
  - cmake >=3.24
  - ninja
  - pkg-config
  - cli11
  - fmt >=9
  - libabseil
  - libsodium
  - libutf8proc
  - nlohmann_json
  - pybind11
  - xxhash
  - yaml
  - python >=3.9
  - numpy
  - pip
