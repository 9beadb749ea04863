# A thief could block a succession by changing closed servers' keys

**Found by** an independent tester of the operator's tools.

**How it showed.** With three open servers and seven closed, the stolen key ran `coop rekey --server` for the closed ones. `take-over` then failed even with `--force`, and files stayed unavailable.
With six open it went through, and said falsely that the closed ones had lost their keys.

**Cause.** Open servers introduce only the key that their roster names, and a successor reaches closed servers only through them. It wanted four answers, whatever `--force` said.

**Fix.** After a theft fewer will do if all the others are closed, so `--force` can go on. The closed servers come back once the open ones have the new roster. The refusal says to forward ports first, and the note on silent servers says to wait.

**What is left.** Three servers cannot vouch for an enrolment, so that way every member needs `rekey`. Introducing a replaced key would let whoever stole a server's key draw its callers away, and would not help against a thief who revokes the server.

**Tests.** The last two in `tests/keepers/test_simulated.py`. Both ways out were run on real processes behind routers.
