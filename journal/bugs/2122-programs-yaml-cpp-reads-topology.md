# A program's own yaml-cpp would read topology files for the library

Rank: 3. Status: fixed. Tests: `cases.languages.programs_functions_replace_the_librarys`.

**Found by** a model listing the library's undefined symbols. No wrong answer was shown.

**Cause.** Debian's yaml-cpp is shared, and its names have no version. The library has parts of it inlined, so another release's functions would meet this one's layouts.

**Fix.** LibYAML, from its archive ([symbols](../symbols.md)). A repeated key and a second document, of which yaml-cpp took the first in silence, are now refused.

**Cost.** Building needs `libyaml-dev`.
