# Sessions that outlast a longer silence

## The problem

On 1,000 servers, unsealing openings took 0.3 to 0.5 of 13 cores in the calm, before the signatures that follow. Grids of 30 had never shown it. There a device calls every server each few seconds.
With 2,000 devices and 135,000 requests a second, each device calls each server every 15 s on average. If those calls come at random, one in twenty follows a silence of 45 s, after which the caller opened a new session. A quieter device opened one for most requests.

Processor time in µs for one poll, on ten local servers at 50 a second, in three rounds on a busy machine. `bench/roofline/calls.py server opening` shows where it goes.

| | A server | The device |
|---|---|---|
| In an open session | 430; 416; 451 | 196; 190; 204 |
| With an opening, and the end of the session before | 1,358; 1,343; 1,505 | 731; 785; 879 |

So an opening costs a server two requests' time, and a device three. A request that may not be replayed also waits a round trip for the welcome.

## Options

| Option | Result |
|---|---|
| Cheaper openings | HPKE takes 74 µs and a signature 76, when warm. The rest is making a session's objects. No part is large |
| Resuming by ticket | It saves only the cryptography, and is a second handshake to get right |
| Keep every session longer | A closed server's router forgets its hole within a minute or so, and a stream holds a descriptor |
| Keep those that use only datagrams for ten minutes | At a call every 15 s, openings fall from 5% of requests to none, and at one a minute from 47% to none. But the fault tests demand that a device at rest holds nothing after two minutes |
| **Use those for 95 s** | Chosen. Openings fall from 5% to 0.2%, and from 47% to 21% |

Those shares are calculated. On the simulated wire, 1,000 requests at such random gaps opened 2 sessions in place of 51, and 191 in place of 477. The gain was not timed on a large grid. A first call to each server still opens a session, so a short run shows little of it.

A server keeps at most 4,096 sessions beyond the first minute. The caller of one that has made way, or whose server has restarted, loses one round trip. A caller goes by the longer time only if the server speaks protocol 6.
A home router may give the caller a new port meanwhile. That does no harm, since the cookie proves only the host.
