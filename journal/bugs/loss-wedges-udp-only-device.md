# Where TCP is refused, lost packets cut a device off for good

An independent tester of the guards against lying servers found it. No edit worked after the loss had ended.

**Cause.** Each new session dialled a stream, whose refusal came before any datagram could, and ended the session.

**Fix.** A failed dial waits until the datagrams have had their time.

**Cost.** A server whose port refuses TCP and says nothing to datagrams is given up 0.4 s later, or up to 3 s if it has
been slow.

**Test.** `tests/net/test_recovery.py`.
