# A gateway's room

All guests of a rank shared one room for large values, and one line. A value may be larger than the room, so one slow reader failed everybody's calls ([bug 2099](bugs/2099-slow-guest-shuts-out-other-guests.md)).

| Option | Verdict |
|---|---|
| A room for each guest | 1,000 guests could hold 64 GiB |
| Only a cap on each guest's part | Any size must pass, so one value still fills the room |
| Take room back from a slow guest | Its call would never end |
| Count every guest at no more than the new call | The sum has no useful bound: it grows with the number of sizes |
| **A cap, and count the two largest others so** | Chosen. All stays below 2.5 rooms and two values, and a room is a third of what is free |

The guests of the gateway's own host may have half a room, or one value, beyond that ([bug 2700](bugs/2700-slow-host-shuts-out-other-guests.md)).

Only the chosen one was built. A test checks its bound over 100,000 random steps.

Calls pass one that has no room. That one does not starve: the guest with the largest part gets no discount, so it is held back first, and the oldest call is looked at first.
