# One invitation on two computers

Each device makes the member's secret when it joins, and their list of aliases follows from that. A used invitation was known only by the member's usage. So two computers that joined within the same second both saw none, and never saw each other's files. An app that was killed just after writing its keys showed a recovery code that opened nothing, if another computer had joined meanwhile. It warned only when a folder was added.

| Option | Why not |
|---|---|
| Compare the usage after the first saves with what they should cost | A guess: charges arrive late, and both devices would give way |
| Derive the secret from the invitation | The keeper could then read the member's files |
| Keep a file for ever that names the first device | Every member is charged for it, and it shows in their usage |

The app now makes a small file whose cap follows from the invitation, and reads it back. Only one device can give it its first version. The winner deletes it after its first saves, and a deleted one also means that the invitation is used. Until the servers have answered, no recovery code is shown, and a device that came second shows nothing but the warning.

`tenfold join` at first made no such file, so two commands in the same second could still split a member. Both now share one function. A command that comes second removes the keys that it has just made, which would keep the recovery code out.
