# Servers in homes: a changing address, a cap, and upgrades

## The cap on what comes in

With `bandwidth` at 1 Mbit/s, a 0.2.0 server took in 65 MB in 5 s, since only repair was limited. Limiting what leaves is one more
condition in the uplink's queue. What comes in is sent by others. Three ways were weighed, and only the last was built.

| Way | Why or why not |
|---|---|
| Stop reading the stream | Small messages behind the bulk wait too. A stream that owes an echo for 2 s is replaced, and what the kernel held is sent again, over the cap |
| Delay echoes | The same two faults, and the sender would take the delay for a queue on its own line |
| Tell the sender the cap and a pause, in each echo | Echoes stay prompt, and only large messages wait. It trusts senders, but a member can flood a port in any case |

On ten local servers, all capped at 125 kB/s, a server took in 133 kB/s during a 9 MB upload and sent 122 kB/s during the download. Both
count IP headers and two small saves a second, of which the slowest took 39 ms. With one server capped, a 150 MB upload took 2.6 s, and
that server then took in 146 kB/s while it caught up.

## A new address

Taking the address that most peers see is wrong wherever a machine sends from one address and is called at another: IPv6's temporary addresses, a
second line, a tunnel. So what peers see only proposes an address, and their calls decide. In a network namespace whose address was replaced three times, the
server was up again in `tenfold status` after 11, 15 and 7 s, on a busy machine.

## Enough servers for a feature

Demanding all would let one forgotten home block 899. A share of the grid alone can leave a group with four old holders, which could not save with the feature.
So both count: nine in ten, and seven in every group. The check is made before signing, because a signed roster also spreads through invitations, past `publish`.

## Status against check

On 14 servers with 44 files, two servers were killed. For the 7 s until their fellows gave up on them, `status` said "41 with 10 shares", and `check -r` found 27 with nine and 17 with
eight. The dead had been counting three files. `status` now asks a second time, naming those that were silent.

## Details that the manual leaves out

`tenfold status` also counts files that have no name, such as the parts of a large directory. Repair is shown as put off when a server may come back.
