# Handles that are confined to a prefix, or read-only

## The rule of safety

**No call through a confined handle reads or changes a key that lacks its prefix. No call through a read-only handle sends a write. Ending either ends nothing else.**

Both limits are applied in the caller's process before a call is sent, and nothing about them is stored. So a kill, a pause, a repeat or a restore cannot widen them.
`users.confined` makes every kind of call under two prefixes with the same names, with a kill between. It then erases the prefixes, and a snapshot must have no key left, not even of the library's own.
For read-only handles it uses a job of one rank, where each write takes the next version: after every kind of refused call, the next put must get the very next one.

## The problem

A model that tried the store as a weather lab would had a guest call `erase_prefix("surge")`, which took the forecast's checkpoints. Two stores side by side do keep components apart, but `launch` runs only one.

## Options

| For the prefix | Verdict |
|---|---|
| Refuse names that lack it | A component must then know its prefix, and two copies of one cannot run unchanged |
| Rewrite each call's key at the endpoint | One place, but some calls carry keys in their values, scans carry them back, and recipes check the length of names above that level |
| Put it before each name where that enters the C API | Chosen. Every key of a recipe begins with its name, so no recipe knows of prefixes. `api/scope` has the rule |

| For read-only | Verdict |
|---|---|
| A check in each C function that writes | Over twenty places, and a new one is unguarded by default. Reads that tidy up, such as `latest`, would slip through |
| Give the handle a client that refuses every write | Chosen. Recipes can write only through their client. Plain calls are checked where all their arguments are, and `erase_prefix` by itself |

The read-only client has its own state too. With the store's, a read-only ledger could have been handed a claim that another handle had won and not yet heard of, which needs no write.

## Cost

In a job of one rank (`bench/languages/costs.py`), making and ending a handle takes 1.4 to 1.7 µs in C, C++ and Fortran, and 6.1 µs in Python.
A put of 200 B through one takes 3.6 to 3.8 µs against 3.6 to 3.9 without, and in Python 4.5 against 3.7.

## Details

- After a reset, `latest` discards steps that have lost parts. Through a read-only handle it passes over them instead, as it does in a snapshot.
- A prefix has no NUL byte. Otherwise it and a key could together spell the mark of the library's own keys.
- An empty key stays an error, and does not name the prefix itself. `erase_prefix("")` stays one too; the owner of the store erases a component.
- A snapshot would show keys outside the prefix, so it is refused. A read-only handle with no prefix may take one.
- Closing a confined handle does not close the store. Otherwise an exception in one component's `with` block would make the whole rank leave.
- There is no variable for it. The command's own tools attach as any guest does, and would inherit it in a member's shell.
