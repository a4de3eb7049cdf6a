# ruff: noqa: F403, F405
from pathlib import Path

from spack.package import *


class Holdfast(CMakePackage):
    """A key/value store that lives in a parallel job and outlives its failing nodes."""

    # The checkout that this recipe is part of.
    git = Path(__file__).resolve().parents[4].as_uri()

    license("MIT")

    version("main", branch="main")

    variant("fortran", default=True, description="Build the Fortran module")
    variant("python", default=True, description="Build the Python package")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build", when="+fortran")
    depends_on("cmake@3.24:", type="build")

    depends_on("abseil-cpp@20220623:")
    depends_on("cli11@2.1:", type="build")
    depends_on("fmt@9:")
    depends_on("libsodium")
    depends_on("libyaml@0.2.5:")
    depends_on("nlohmann-json@3.11:", type="build")
    depends_on("utf8proc")
    depends_on("xxhash@0.8:")

    with when("+python"):
        extends("python@3.9:")
        depends_on("py-pybind11@2.10:", type="build")
        depends_on("py-numpy", type="run")

    requires("platform=linux")
    conflicts("%gcc@:11", msg="Holdfast needs the C++20 of GCC 12 or newer")

    def cmake_args(self) -> "list[str]":
        arguments = [
            self.define("HOLDFAST_TESTS", False),
            self.define("HOLDFAST_EXAMPLES", False),
            self.define_from_variant("HOLDFAST_FORTRAN", "fortran"),
            self.define_from_variant("HOLDFAST_PYTHON", "python"),
        ]
        if self.spec.satisfies("+python"):
            folder = Path(python_platlib).relative_to(self.prefix)
            arguments.append(self.define("HOLDFAST_PYTHON_DIR", str(folder)))
        return arguments
