# What these tests need beside packaging/environment.yml. `.ci/conda` installs it and runs them.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - distributed
  - pytest
  - pytest-asyncio
  - scipy
  - xarray
  - zarr >=3.1
