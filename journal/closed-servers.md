# Servers that nobody can call

**Problem.** In 0.5.0 a server with no hand-made port forward stored nothing, behind every kind of router. On a roster of 900 with a fifth closed, 12% of groups prefer four or more
such servers and cannot start. With 6 of 20 closed, 17 of 20 saves succeeded. Published surveys, as a design study reported them, say that no one cure is enough: most homes show no UPnP,
a tenth of providers put a NAT of their own in the way, and punching works in about 70% of tries. So there are three layers: ask the router, punch, relay.

## Asking the router

PCP and NAT-PMP are one `struct` each way, and are written here, since the libraries lack PCP. UPnP is `miniupnpc`; the other library brings an HTTP stack. It has no wheel beyond Python 3.13, and
members must need no compiler, so it is left out there. The address that a router reports is never used, only its port: another router may sit above it.

To ask only after a failed check looked politer. But a restarted server would find its old lease working, not renew it, and close within the hour. So it always asks.

## Introducers

| Choice | Taken | Not taken, and why |
|---|---|---|
| How packets are passed on | Unchanged, by session id. Only the opening is wrapped | A wrapper on each adds about 27 bytes to datagrams that are already as large as tunnels allow |
| How a flow is authenticated | A secret from the two roster keys | A token from a request needs a message, and a handshake after each restart |
| Who proves the caller's address | The introducer, while the first request is on its way | The server, with a cookie for each introducer and caller. A restart of the introducer and one lost packet then let a member flood a bystander |
| How many | Two, tried by a peer every 30 minutes | Four would outlast three liars with no trial, but their flows alone cost 84 MB a month |
| Streams | Both ends dial at once, or else a relay | Dialling back to an open caller helps only symmetric servers, and reads prefer open ones anyway. Large messages as datagrams had not saved 8 MB after 45 s in the study |
| What "closed" means | No TCP | No UDP either: a cone router passes datagrams as soon as a flow exists, and would seem open |

`model/introductions.py` has eight rules, and fails without any one. Its search is abstract: one session, one liar, and sizes in units.

Release 0.5.0 passes changes of address on, drops fields that it does not know, and stops at a signature that fails. So the introducers could not go under the move's own signature. They have another, and a bit of the move's number shows that they exist.
Moves became common, and `News` sent all of them both ways. It now sends only the shelves whose digests differ.

A closed server's flows take 42 MB a month, counted in virtual time with IP headers. The old checks of its port, by eleven peers each minute, would have cost over a gigabyte by estimate. They are now by one peer, every 15 minutes.
With the introducers' trials that is an estimated 65 to 75 MB in all.

**Bugs on the way.** A packet from the detour has no cookie, and erased the one that the punch had brought. The server then refused to dial, and every stream was relayed.
And once relays obeyed `bandwidth`, a save of 4 MB through them failed: see [the lag of a line](bugs/round-trips-over-three-seconds.md).

A holder that four to six fellows could not call changed hands without end. Servers now use relays too, for a fellow that calls and does not answer.

## Placement

| Option | Outcome |
|---|---|
| One shared zone, as the study proposed | A server has one zone, so its real one would be lost |
| A second limit inside `Placement` | Changes councils, and 0.5.0 would judge certificates differently |
| The cooperative applies the limit, and signs it as groups gained and shed | Taken. Every release computes the same ten |

The price is that councils are not limited, so a poll may need closed councillors. Beyond 30% of the disks, closed ones stay emptier.
The keeper's commands now ask the servers first. A benchmark ran one outside its namespaces, so they leave private addresses alone unless the machine is in a private network.

## In the field

`python -m bench.field peak --servers 20 --households 10 --rate 30 --seconds 45 --closed 0.3`, on a shared machine, one seed. No save failed. A run with over 1% of late packets has measured the machine too.

| Closed | Late packets, at worst | A small save's median and p99, ms |
|---|---|---|
| None | 2% | 238, 494 |
| 6 of 20 | 19% | 5,111, 27,935 |
| 6 of 20 | 10% | 967, 19,199 |
| The same, with relays' echoes kept from steering the rate | 11% | 715, 20,584 |
| Likewise | 0.5% | 273, 675 |

The one quiet run gives 1.37 times the p99, where the target is 1.25. The collapse was first blamed on those echoes, but that change showed no gain by itself. Whether an open grid collapses alike on a starved machine was not tried.

The audit held all its rules with four of 14 servers closed (`python -m tests.audit run --servers 14 --closed 4`).

## Addresses

- Seven of ten renumbered at once never healed, since four peers had to agree. A server that hears three fellows or fewer now believes most of them. A first try, which believed five like answers in a row, let three liars move a healthy server.
- A server signs its inside address only if its router fails to loop a call back.
- A stream that stalls makes new ones use segments of 1,200 bytes. Always doing so would cost every line 1%.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Calling a closed server

A server is *closed* while its peers cannot dial it, or at most three can and four cannot. It then picks the two open servers that answer first, in different zones if it can, as its *introducers*.
Every 4 s it sends each a datagram from its listening port, which keeps a *flow* open through its router. It signs their keys, and the address that they see, into its
[change of address](../docs/design.md#rosters-and-addresses). Devices and servers call it alike (`introduced.py`):

```mermaid
sequenceDiagram
    participant C as Caller
    participant I as Introducer
    participant S as Closed server
    C->>I: opening and request 1
    C--xS: punch, which opens the caller's router
    I->>S: the same, and the caller's address
    S-->>C: punch, welcome and reply 1
    S-->>I: welcome and reply 1
    I-->>C: the same, in case the routers allow no straight way
    C->>S: request 2
```

So a first request takes three legs in place of two, or four on the *detour*. For a stream, both ends dial each other at once. If that fails, the closed server dials an introducer, which relays.

| The server's router, and the caller's | None, or a cone | Keeps ports | Symmetric |
|---|---|---|---|
| Cone | Straight | Straight | Streams are relayed |
| Keeps ports | Straight | Straight | All is relayed |
| Symmetric | Streams are relayed | All is relayed | All is relayed |

| What goes wrong | What happens |
|---|---|
| The way in use falls silent, or an introducer has lost the session | The caller turns to the other introducer, and is introduced again. Streams take turns too |
| An introducer stops answering | The server has another within 10 s. If both stop, it counts as away until then |
| All introducers are silent, or have moved | The caller also sends its opening to the server's signed address, which works behind a cone router |
| It answers, but passes no calls on | The server has a peer call through it after 2 s and then every 30 minutes, and replaces it if most fail |
| A caller's address is forged | The introducer sends there no more than came, until the caller returns its cookie. The server sends twice that at most |
| A punch comes from an address that the server has not signed | The caller goes over only once a random tag has come back from there |
| An introducer is offered over 500,000 B/s of datagrams, or its `bandwidth`, or half of either by one host | It drops the rest, and callers go over to streams |

`python -m model.introductions` checks these rules.

Many routers do not loop a call to their own address back in. A server behind one also signs its address inside the home. A caller tries that if servers see both at one public address, also for an introducer.
