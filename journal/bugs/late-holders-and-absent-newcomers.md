# Two outages around a revocation

## A holder that never renews its slot

Revoked keys lose their power over a slot when its holder joins it again in the new generation. A holder whose answers
take over 4 s cannot finish a poll, so it never did. It still answered heartbeats, which have no deadline, so nobody
replaced it. The simulated storm showed it: five minutes after the revocation, that one slot was unrenewed.

| Option | Result |
|---|---|
| Longer polls | Only moves the threshold, and slows every poll that has a dead server in it |
| Count late heartbeats as silence | Misses a holder that is quick and simply does not renew, which is what a thief's accomplice would do |
| A slot that is unrenewed 90 s after seven others counts as vacant | Chosen. It covers both |

The rule looks only at the view, which every councillor has, so the inviter and the four endorsers each judge it alone.
Seven renewed slots show that the group is sound and that its turn has come, so no clock needs to know when the roster
arrived. The cost of a wrong guess is one stand-in, which copies nothing while the holder is on the council.

## Admitted servers that never ran

Ten servers run, four more are admitted but never start, and one of the ten is revoked. Shutting the key out moves the
group to the new council of 13, of which nine cannot save: they might be three liars and six replaced holders. The
servers cannot have both, so the choice is the keeper's. `publish` now asks the councillors which council they have,
and refuses a roster under which saves that work now would fail. It names the silent servers. `--force` is for a stolen key.

Refusing every roster under which saves fail would have been wrong: revoking the dead one by one is how a broken grid is mended.
