# Checks of release 0.6.0 that CI does not make

A model made these by hand at commit 9b02fd2b, on three cores that builds also used.

## A new user's first steps

The README's program and every command of the guide were copied from the installed manual, and run outside the checkout with an empty environment.

| Installed from | Result |
|---|---|
| The Debian package, unpacked into a prefix | Both ran as written, in 21 s. The second job resumed, and the two NetCDF files were the same |
| `pip install git+file://…`, of a slightly earlier commit | It compiled for 15 core-minutes, and the README's program ran |
| The same at 9b02fd2b, with `HOLDFAST_BUILD_DIR` | The guide gave the same files. Its Fortran member had to be linked with the Debian package |

The manual did not say that pip leaves Fortran out, and now does. A first try linked the member with another commit than the servers'. It failed with "no rank of the job answered in time", which does not name that cause.

Both were tried again at 6ea51082, from a fresh clone: the Debian package, and `pip install git+file://…`, which compiled for 16 core-minutes. Each ran the README's program and the guide in 8 s,
and all four NetCDF files were the same. With pip, the pages and the Fortran member's library again came from the Debian package.

## Earlier releases

`tests/users/earlier_releases.py` runs each release's examples as they were built, with this library, and rebuilt with these headers. It also restores a snapshot that the release saved, and compares every key, value and version.
It now includes b9d89b05. All were run with coding on and off, and again at 123d1de8, where it is the default, with the same results.

| Release | Tests that apply | Result |
|---|---|---|
| ebc0968 | 5 | The same output |
| b7aa303 | 5 | The same output |
| e3f1ec6 | 7 | The same, but `survive.f90` and `member.f90` are refused, with the message that names the `resume` calls. That is the changelog's first upgrade step, and the test now expects it |
| b9d89b05 | 7 | The same output |

A cheaper form was run after the fix of [bug 1856](bugs/1856-launch-is-killed-before-its-note.md), with the same results. Only b9d89b05 was built, and all four releases' examples were compared on that and on this code.
So only b9d89b05 saved a new snapshot. CI opens stored samples of the earlier formats.

## Do old faults still show when cases share cores?

24 of the 100 cases of bugs that were known at e3f1ec6 were drawn at random, and run against that release, built with `-O1`. Six ran at a time on three cores, which is more crowded than CI's pool.

| Cases | Result |
|---|---|
| 19 | The fault showed |
| 3 | They could not be set up with that release: `shipped_member_resumes_apart`, `rewritten_step_is_mixed` and `cpp_second_loop_drops_keys`. Two compile today's sources against its library |
| 2 | **The fault did not show:** `losing_put_ifs_fill_memory` and `idle_waits_storm`. Both showed it when run one at a time on those cores |

So a case that must overload something can miss its fault when it is starved. The pool allows those two 1.7 and 2 cores. The first showed it only narrowly, with 557 MiB against a limit of 530.

## The known losses

The 18 scripts that first reproduced this release's losses were run again. 17 passed. In the other, one wide node still shrinks the store, which is a stated limit: `open` logged 85.3 MiB, and the store was full at 81.
The demo gave a calm run's bits through its three failures.
