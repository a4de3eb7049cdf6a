"""The library calls functions that a program replaces by having its own of the same names.

The loader binds a name without a version to the program's function first. A program with another
yaml-cpp would so read topology files for the library. Abseil has its release in its names, and
Python's and the library's own are reserved. With --control a library that calls only libc is read.
"""

import glob

from place import BUILD, CONTROL, verdict
from symbols import open_names

files = [BUILD + "/lib/libholdfast.so", *glob.glob(BUILD + "/python/holdfast/*.so")]
names = [name for file in (["/bin/true"] if CONTROL else files) for name in open_names(file)]
verdict(names and f"a program can replace {names}")
