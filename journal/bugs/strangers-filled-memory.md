# A stranger's unread echoes filled a server's memory

**Found by** an independent tester of servers under stress.

**How it showed.** 400 streams that asked for echoes and read none took a server from 46 MB to 684 MB.

**Cause.** Echoes had a limit only for each stream, waited as two objects each, and never set off the count of all unread bytes. Reading on showed that strangers also shared members' streams, new sessions and half-sent requests, and that their unread bytes were charged to whichever key they claimed.

**Fix.** Guests have streams and memory of their own, get no echoes beyond 8 KiB unread, and are the first to go when too much lies unread. Short packets are joined, and everyone's echoes count towards the total. A guest's false news no longer mutes the server whose key it claims. A session stops being a guest's once its caller is admitted.

**Cost.** Up to 512 more streams and 18 MiB more memory, and one copy of short packets.

**Test.** `tests/cluster/test_strangers.py`
