# The built command, library and Python module load libraries from the working directory

Rank: 2. Status: fixed. Tests: `cases.guards.libraries_come_from_working_directory`, `users.install`.

**Found by** a model testing the guards against other users, at 1a94ae0c.

**How it showed.** A job that runs in a shared scratch folder so runs whatever file there has a library's name, in the process that has the job's secret and data. Here those files are plain copies of the system's own. It is the tree in build/, which the quick start and the manual's examples use. By its install script, an installed tree has no such entry.
Promise: docs/startup.md (only the job's user is trusted), and README.md.
With --control the copies lie in a folder below the working directory.

**Cause** (shown by readelf -d): their RPATH has empty entries, which the loader takes for the working directory. CMake pads it with colons to leave room for the INSTALL_RPATH that cmake/Install.cmake and bindings/python/CMakeLists.txt set.

**Fix.** `cmake/LibraryPaths.cmake` links with paths of our own, in which a run of slashes after `$ORIGIN` makes the room, and rewrites them when it installs. The case and its control exit with 0. `users.install` reads every program and library of the build, the prefix, the `.deb` and the wheel.

Building with the installed paths was the first idea. The Python module's is `$ORIGIN/../../..`, which in a build is the folder above it, so `/tmp` for a build in `/tmp/build`.

**Cost.** None.
