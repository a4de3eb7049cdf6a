# A Zarr store is its handle

Zarr repeats no call, so its calls need a `retry_for`. For a handle with none, the store used to attach a guest that had one. That guest did not end when the handle was closed or its rank replaced,
and needed a directory (bugs 2043, 2062 and 2063).

| Way to wait on the handle itself | Verdict |
|---|---|
| Repeat and settle in Python | It repeats the library's logic, and each try still has only 2 s |
| A second handle with its own `retry_for` | It must share the first one's end. The recipes' client and the fetch of a view belong to the session, and would not see it |
| A `retry_for` of the calling thread, for stores that have none | Chosen. There is no second handle, and one function, `Session::retry_for`, serves every kind of call |

Only the last was built. It adds one `pthread_getspecific` to each call on a store with no `retry_for`.

xarray and Dask also copy a store within its process. So a pickle names the process and the handle by random IDs, and finds that handle again there.
If the program has dropped a confined handle, the copy confines the whole one anew. If it has dropped a guest, the copy attaches, as one in another process does.

`store.zarr` still imports its module late, and that module needs `attach`, which makes a `Store`. That circle of imports remains.
