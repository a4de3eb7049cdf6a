"""A log's `trim` ends Closed, though it has erased some of the records.

A guest trims a log in one thread. Another closes the guest once the first records have gone.

Promise: docs/ensembles.md (an erase that fails after it has taken effect ends Unknown) and
docs/api.md (after any other error the write did not happen).

With --control the guest closes before the trim.
"""

from job import CONTROL, run

# With so long a name, one write erases few records.
NAME, RECORDS = "n" * 900, 5000
TRIM = f"""
log, ends = store.log(name), []
def trim():
    try:
        ends.append(log.trim({RECORDS}))
    except holdfast.Error as error:
        ends.append(type(error).__name__)
if {CONTROL}:
    store.close()
trimming = threading.Thread(target=trim)
trimming.start()
while not {CONTROL} and not ends and log.first() == 0:
    pass
store.close()
trimming.join()
ends[0]
"""


def scenario(job):
    first, *_ = job.ranks(3)
    first.must(f"for _ in range({RECORDS}): store.log(name).append(b'record')", name=NAME)
    end, erased = job.guest()(TRIM, name=NAME), first("store.log(name).first()")
    print(f"the trim ended with {end}, and {erased} records are gone")
    return end == "Closed" and erased > 0 and "a trim that ended Closed has erased records"


run(scenario)
