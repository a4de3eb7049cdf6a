"""Keys that all have one position in the table."""

import struct

from jobs import JobTest

# The first word cancels the hash's secret and seed, which makes it ignore the second.
HEAD = struct.pack("<Q", (0xBE4BA423396CFEB8 + 0x706F736974696F6E) % 2**64)


class CollidingKeys(JobTest):
    size = 3

    def test_more_than_fit_a_message_are_scanned_saved_and_erased(self):
        store = self.open()
        keys = [HEAD + struct.pack("<QQQ", number, 0, 0) for number in range(15_000)]
        value = bytes(30_000)
        for first in range(0, len(keys), 250):
            results = store.put_many((key, value) for key in keys[first : first + 250])
            self.assertEqual({type(result) for result in results}, {int})
        self.assertEqual(sorted(store.scan(HEAD)), sorted(keys))
        self.assertEqual(store.snapshot(self.scratch / "saved").wait(), len(keys))
        self.assertEqual(store.erase_prefix(HEAD).wait(), len(keys))
