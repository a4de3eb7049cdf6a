# Where the manual and the headers disagreed

A model that listed the promises of e3f1ec6 found 19 places where two documents said different things. The stronger one was kept wherever the code can keep it.

| About | Settled |
|---|---|
| Destroying a task | It cancels the task's waits, and nothing else |
| Calls within 2 s | Calls on keys. `leave`, exit and ensemble calls move any amount of data, so no bound is possible |
| Where overload breaks the 2 s | In small jobs too: [bug 114](bugs/114-far-above-capacity.md) |
| Versions never repeat | The stronger. The code was changed: [versions of an era](versions-of-an-era.md) |
| What a snapshot holds | The stronger: one instant |
| Whom `close` awaits | The stronger: also a silent rank, for 30 s |
| What an error exit awaits | The stronger for the job: its seat as well as a last copy |
| An interrupted `leave` | It goes on leaving |
| What restarts a model | The rule was replaced: [checkpoint lives](checkpoint-lives.md) |
| When a lease ends | For each task by itself |
| What `retry_for` waits out | `Unavailable` and `Unknown`. Waiting cannot cure the other errors |
| Keys of any bytes | A scan lists every key that a put accepts, as a put now refuses the library's marker ([bug 12](bugs/012-marker-in-key.md)) |
| Which C++ loops throw | A cursor's and a ledger's |
| Refused memory | `Full` for a value, else `Failed` |
| What `submit` waits for | Room, which overload also takes. The wait no longer makes a result late |
| `HOLDFAST_DIR`, and the default node | Ranks write there. On one host each rank is a node |
| A killed process is noticed at once | The weaker. Linux frees a process's memory before it closes its sockets, so nothing shows the death sooner, and silence acts first |
| The timeout, and the launchers | 300 s, and 5 s for `attach`. The header now points to the one list of launchers |
| Whom Python's barrier awaits | Not ranks that have closed |
