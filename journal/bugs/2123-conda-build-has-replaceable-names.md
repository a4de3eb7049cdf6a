# In a build with conda-forge's libraries, a program's functions can replace libsodium's and utf8proc's

Rank: 3. Status: open. Tests: `cases.languages.conda_build_has_replaceable_names`.

**Found by** a model listing the library's undefined symbols. No wrong answer was shown.

**Cause.** conda-forge has no archive of either, so names such as `crypto_generichash` are bound at run time. A program with another release of the same library is safe, as both keep their results. One with an unrelated function of such a name is not.

**Not tried.** Building both from source, which needs a download, or loading them with `dlmopen` ([symbols](../symbols.md)).
