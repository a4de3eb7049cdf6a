# What these tests need beside packaging/environment.yml. `.ci/conda` installs it and runs them.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - crc32c # For Zarr 3.1.1.
  - distributed
  - pytest
  - pytest-asyncio
  - scipy
  - xarray
  - zarr >=3.1
