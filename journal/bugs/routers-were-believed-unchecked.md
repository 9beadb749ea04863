# Servers did not ask their routers, or believed the wrong answers

**Found by** a reviewer of release 0.6.0.

**How it showed.** A server whose name meant `127.0.1.1` on its own machine never asked for its port. A television's "404" counted as a forward. By reading, a failed renewal was repeated only as the lease ended, and once TCP had a port that UDP could not get, other ports were tried in vain.

**Cause.** The name was looked up locally. miniupnpc raises nothing for a reply without an error code. A router answers a repeated request with the mapping that it has.

**Fix.** The router is asked if peers see a public address. A UPnP forward counts only once it is read back. A failed renewal is repeated halfway to the lease's end each time. A half-made pair is deleted before the next port is tried.

**Not checked.** The text of RFC 6887 was not at hand. Deleting by PCP and NAT-PMP has not run against a real router. A router that forwards only for good still keeps the forward when the server stops.

**Cost.** One more request for each UPnP forward.

**Test.** `tests/net/test_mapping.py`
