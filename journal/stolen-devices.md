# Shutting out a stolen device

All of a member's devices, and their recovery code, hold one key. Revoking it was the only remedy for a theft, and it locked
the member out too, for good. That key does three jobs: it opens connections, it signs the deed in every version, and servers
count usage under it. Only the first has to change.

| Option | Why not, or why |
|---|---|
| A new member key, with the roster naming it the heir of the old | Every file keeps its old deed until it is next saved, so quota would have to add up a chain of keys: in the store's counters, in the audit, and in who may ask for usage. A shared file would move to whoever edited it next |
| A key for each device, signed by the member | Revokes one device and leaves the others alone. But the thief has the recovery code's contents and could sign more, unless that is kept off every device; and no existing device has such a key |
| A second pass for connecting, mapped to the first by the roster | Two passes for one person: connection limits, pins and usage would each have to pick the right one, and the second could own files |
| **A device key that the roster names, shown beside the pass** | Chosen. One optional field in the roster, in `Hello` and in the device's keys. Nothing that is stored changes, and members who have lost nothing have none |

These were compared on paper, by listing the code that reads a pass's key. Only the last was built.

The key is derived from the cooperative's key and the serial of the roster that names it. So `coop code` can print it again, and
there is no second file that a crash could leave out of step with the roster.

## What it does not do

The member's secret gives the cap of their aliases, and the thief has it. Changing the secret would not help while the files keep
their caps, and changing those means copying every file and telling everyone who shares them. The guide gives that as the
last resort. A cap works only over an admitted connection, so the new key stops a thief who has no accomplice.

## Details that the manual leaves out

A second run of `rekey --unshare` on one device skips what has fresh caps by then, and names any tree of which it cannot be sure.
